package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// A try of Run keeps the locks of its earlier calls while a slow service answers the next, and nobody can reorder its
// function. Other work that wants those rows would use up its tries long before they are free. But they will be,
// within the lease. So while several of a client's tries linger, work that meets a conflict spreads its tries over
// seconds, and waits in its caller's goroutine, where it holds no lock.
//
// Such retries need no budget, since they are few for the time that they take. But under overload tries linger too.
// So only a try that has failed promptly may wait, and only a few for each that lingers.
// journal/a-slow-service.md has the rules that lost.

// watch counts a function of Run as lingering from when it has run for lingerAfter, until stop.
func (q *Turns) watch() (stop func()) {
	timer := time.AfterFunc(lingerAfter, func() { q.lingering.Add(1) })
	return func() {
		if !timer.Stop() {
			q.lingering.Add(-1)
		}
	}
}

// outwait follows a conflict of a try that took so long, after so many retries. It reports whether it has waited for
// lingering tries.
func (q *Turns) outwait(ctx context.Context, took time.Duration, retries uint8) bool {
	pause := longestOutwait
	if retries == 0 {
		pause = firstOutwait
	}
	if deadline, ok := ctx.Deadline(); ok { // the last try must have time to end, or its outcome would be unknown
		pause = min(pause, (time.Until(deadline)-flow.OutageAfter)/time.Duration(MaxTries-1-retries))
	}
	lingering := q.lingering.Load()
	if lingering < fewLingering || took >= promptTry || pause < firstOutwait {
		return false
	}
	defer q.outwaiting.Add(-1)
	if q.outwaiting.Add(1) > waitersPerLingering*lingering {
		return false
	}
	q.mu.Lock()
	q.limit.Excuse() // to take turns would only keep the quick tries behind the slow ones
	q.mu.Unlock()
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause - rand.N(pause/8)):
		return true
	}
}

// outwaitLingering reports whether a try has met a conflict, and has waited for its rows.
func (c *Client) outwaitLingering(ctx context.Context, p *plan, last tried, err error, retries uint8) bool {
	aborted, _ := err.(*api.AbortedError)
	conflict := aborted != nil && (aborted.Cause == api.CauseConflict || last.conflict && last.ID == api.ID{})
	if !p.plain { // to count the wait for a turn would keep tries taking turns for good
		last.took -= p.watch.try.Stages[protocol.Queued]
	}
	return conflict && !p.failedAtKey && c.conn.Turns.outwait(ctx, last.took, retries)
}
