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
// function. Other work that wants those rows would use up its retries long before they are free. But they will be,
// within the lease. So while several of a client's tries linger, work that meets a conflict waits in its caller's
// goroutine, where it holds no lock, and looks again now and then without that being counted. For
// [Turns] it is work whose holder is stuck, since no queue would hurry that.
//
// Under overload tries linger too, and more tries would only add to it. So only a try that has failed promptly may
// wait, and only a few for each that lingers. journal/a-slow-service.md has the rules that lost.

// watch counts a function of Run as lingering from when it has run for lingerAfter, until stop.
func (q *Turns) watch() (stop func()) {
	timer := time.AfterFunc(lingerAfter, func() { q.lingering.Add(1) })
	return func() {
		if !timer.Stop() {
			q.lingering.Add(-1)
		}
	}
}

// outwait follows a conflict of a try that took so long, and whose work has waited so often. It reports whether it has
// waited for lingering tries, so that the try should be made again.
func (q *Turns) outwait(ctx context.Context, took time.Duration, waits int) bool {
	lingering := q.lingering.Load()
	if deadline, ok := ctx.Deadline(); lingering < fewLingering || took >= promptTry || ok && time.Until(deadline) < flow.OutageAfter {
		return false
	}
	defer q.outwaiting.Add(-1)
	if q.outwaiting.Add(1) > waitersPerLingering*lingering {
		return false
	}
	pause := min(firstLook<<(2*min(waits, 2)), laterLooks)
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause/2 + rand.N(pause/2)):
		return true
	}
}

// outwaitLingering reports whether a try has applied nothing and met a conflict, and has waited for its rows.
func (c *Client) outwaitLingering(ctx context.Context, p *plan, last tried, err error) bool {
	aborted, _ := err.(*api.AbortedError)
	conflict := aborted != nil && (aborted.Cause == api.CauseConflict || last.conflict && last.ID == api.ID{})
	if !conflict || p.failedAtKey || c.conn.Now()-p.watch.began >= longestOutwait {
		return false
	}
	if p.outwaits++; !p.plain { // to count the wait for a turn would keep tries taking turns for good
		last.took -= p.watch.try.Stages[protocol.Queued]
	}
	return c.conn.Turns.outwait(ctx, last.took, p.outwaits-1)
}
