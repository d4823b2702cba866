package reserve

import (
	"errors"
	"maps"
	"time"

	"github.com/keelwright/keelwright"
)

// The store's other parts wait while a laggard is tried. So the usual limit leaves them time within P4's five
// seconds, and the longest is given only to the second try of every longestEvery, in case it is enough.
const (
	laggardLimit = 3 * batchLimit
	longestLimit = 10 * batchLimit
	longestEvery = 20

	// After a long try has run out of time, there are only brief ones for restAfterLong times as long. Those find out
	// soon when the cause has been removed. After any that runs out of time, there is none for restAfterTry.
	briefLimit    = batchLimit / 2
	restAfterTry  = batchLimit
	restAfterLong = 4
)

// laggards are the held parts whose outcome did not fit in a batch's time limit, even alone. An outcome has to be applied
// in the end, so each is tried by itself with a longer one. One that never ends must leave most of the time to the rest.
type laggards struct {
	failures          map[keelwright.Part]int // of the long tries
	nextTry, nextLong time.Time
}

func (l *laggards) has(part keelwright.Part) bool {
	_, ok := l.failures[part]
	return ok
}

// add also drops those that another replica has finished.
func (l *laggards) add(part keelwright.Part, m *mirror) {
	if l.failures == nil {
		l.failures = map[keelwright.Part]int{}
	}
	maps.DeleteFunc(l.failures, func(p keelwright.Part, _ int) bool { return m.held[p] == nil })
	l.failures[part], l.nextTry = 0, time.Now().Add(restAfterTry) // the others have just waited for it
}

// try sends a part's outcome with the time limit that is due, or fails at once if it is the others' turn.
func (l *laggards) try(part keelwright.Part, send func(limit time.Duration) error) error {
	limit := laggardLimit
	switch now := time.Now(); {
	case now.Before(l.nextTry):
		return errSlowOutcomes
	case now.Before(l.nextLong):
		limit = briefLimit
	case l.failures[part]%longestEvery == 1:
		limit = longestLimit
	}
	err := send(limit)
	if err == nil {
		delete(l.failures, part)
	} else if errors.Is(err, errSlowOutcomes) || errors.As(err, new(*slowPartError)) {
		l.nextTry = time.Now().Add(restAfterTry)
		if limit > briefLimit {
			l.failures[part]++
			l.nextLong = time.Now().Add(restAfterLong * limit)
		}
	}
	return err
}
