package reserve

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	// The store's other parts wait while a laggard is tried, so this leaves them time within P4's five seconds.
	laggardLimit = 3 * batchLimit

	// A long try that runs out of time is followed by a rehearsal, for which nobody waits. Its limit doubles each time that it runs out.
	firstRehearsal, longestRehearsal = 10 * batchLimit, 640 * batchLimit

	// After a long try has run out of time, there are only brief ones for restAfterLong times as long. Those find out
	// soon when the cause has been removed. After any that runs out of time, there is none for restAfterTry.
	briefLimit    = batchLimit / 2
	restAfterTry  = batchLimit
	restAfterLong = 4
)

// laggards are the held parts whose outcome did not fit in a batch's time limit, even alone. An outcome has to be applied
// in the end, so each is tried by itself with a longer one. One that never ends must not hold up the rest. So to tell it from one
// that needs more time still, it is rehearsed: run on another connection without the store's lock, timed, and rolled back.
type laggards struct {
	parts             map[keelwright.Part]*laggard
	nextTry, nextLong time.Time

	rehearsed  *laggard // nil unless a rehearsal is under way, or its result is waiting
	results    chan rehearsal
	rehearsing sync.WaitGroup
}

type laggard struct {
	rehearseNext bool
	patience     time.Duration // the limit of its next rehearsal
	needs        time.Duration // what its rehearsal took, if that reached the end
}

type rehearsal struct {
	took time.Duration
	err  error
}

func (l *laggards) has(part keelwright.Part) bool { return l.parts[part] != nil }

// add also drops those that another replica has finished.
func (l *laggards) add(part keelwright.Part, m *mirror) {
	if l.parts == nil {
		l.parts, l.results = map[keelwright.Part]*laggard{}, make(chan rehearsal, 1)
	}
	maps.DeleteFunc(l.parts, func(p keelwright.Part, _ *laggard) bool { return m.held[p] == nil })
	l.parts[part], l.nextTry = &laggard{patience: firstRehearsal}, time.Now().Add(restAfterTry) // the others have just waited for it
}

// try sends an outcome with the time limit that is due, or fails at once if it is the others' turn.
func (l *laggards) try(ctx context.Context, s *session, o *op) error {
	l.collect()
	g, limit := l.parts[o.part], laggardLimit
	switch now, held := time.Now(), s.mirror.held[o.part]; {
	case g == nil || held == nil: // it has been finished since it was queued
		delete(l.parts, o.part)
		_, err := s.run(ctx, []*op{o}, batchLimit)
		return err
	case now.Before(l.nextTry) || g == l.rehearsed:
		return errSlowOutcomes
	case g.needs > 0:
		limit, g.needs = g.needs*3/2+batchLimit, 0
	case g.rehearseNext && l.rehearsed == nil: // nobody waits for it, so it can use the rest after the long try
		l.rehearsed, g.rehearseNext = g, false
		rehearse, patience := s.rehearsal(o, held), g.patience
		l.rehearsing.Go(func() {
			err := rehearse(ctx, patience)
			l.results <- rehearsal{time.Since(now), err}
		})
		return errSlowOutcomes
	case now.Before(l.nextLong):
		limit = briefLimit
	}
	_, err := s.run(ctx, []*op{o}, limit)
	if err == nil {
		delete(l.parts, o.part)
	} else if errors.Is(err, errSlowOutcomes) || errors.As(err, new(*slowPartError)) {
		l.nextTry = time.Now().Add(restAfterTry)
		if limit > briefLimit {
			g.rehearseNext, l.nextLong = true, time.Now().Add(restAfterLong*limit)
		}
	}
	return err
}

// collect takes in the result of a rehearsal that has ended.
func (l *laggards) collect() {
	select {
	case r := <-l.results:
		g := l.rehearsed
		if l.rehearsed = nil; r.err == nil {
			g.needs = r.took
			return
		}
		if r.took >= g.patience {
			g.patience = min(2*g.patience, longestRehearsal)
		}
		// It may have kept rows from the others. One that ended early must not shorten the rest after the long try.
		if rested := time.Now().Add(restAfterLong * min(r.took, firstRehearsal)); rested.After(l.nextLong) {
			l.nextLong = rested
		}
	default:
	}
}
