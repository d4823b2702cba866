// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// An acceptor that starts among many service processes serves at once, and offers no epoch until they are back.
// Clients would otherwise bring it work that it can only refuse, for want of some service. After a blackout no member
// offers one, so the sessions and the recoveries have the machines to themselves.
// journal/coordinators-in-a-crowd.md has the measurements.

const (
	// Fewer processes are all back in a moment.
	leastCrowd = 48

	// They count as back once under one in stragglers has come in the last returnLooks looks. A count of
	// those that are missing would wait for the dead.
	returnLook, returnLooks, stragglers = 50 * time.Millisecond, 5, 100

	// While most services are away, such a pause must wait for mostAwayWait. No return takes over longestReturn.
	mostAwayWait, longestReturn = 2 * time.Second, 8 * time.Second
)

// returning follows the time after an acceptor has begun to serve.
type returning struct {
	over    bool
	began   protocol.Time
	lookAt  protocol.Time
	earlier []headCount // the last few looks
}

type headCount struct {
	sessions int    // that take work, counted for each of their services
	decided  uint64 // transactions
}

// awaitsCrowd reports whether an acceptor that serves should still take no new work.
func (mt *minter) awaitsCrowd() bool {
	r := &mt.returning
	if r.over || mt.now < r.lookAt {
		return !r.over
	}
	if r.earlier == nil {
		r.began = mt.now
		r.over = !mt.ledger.binder.knowsOfACrowd()
	}
	count, mostAway := mt.countHeads()
	r.lookAt, r.earlier = mt.now+returnLook, append(r.earlier, count)
	if len(r.earlier) > returnLooks {
		before, since := r.earlier[0], mt.now-r.began
		coming := (count.sessions-before.sessions)*stragglers > count.sessions || mostAway && since < mostAwayWait
		settling := count.decided > before.decided && mt.admission.coordinations.Total >= flow.LeastInFlight
		r.over, r.earlier = !coming && !settling || since >= longestReturn, r.earlier[1:]
	}
	return !r.over
}

func (mt *minter) countHeads() (count headCount, mostAway bool) {
	here := 0
	for _, svc := range mt.peers.numbered {
		before := count.sessions
		for _, s := range svc.sessions {
			if s.mayVote() {
				count.sessions++
			}
		}
		here += min(count.sessions-before, 1)
	}
	count.decided = mt.stats.Committed + mt.stats.Aborted
	return count, here < len(mt.ledger.binder.boards)/2
}

// knowsOfACrowd goes by the marks, of which each process has one.
func (bd *binder) knowsOfACrowd() bool {
	writers := map[protocol.SeriesID]bool{}
	for _, board := range bd.boards {
		for _, m := range board {
			if m.State == protocol.Serving {
				writers[m.Writer] = true
			}
		}
		if len(writers) >= leastCrowd {
			return true
		}
	}
	return false
}
