// Progress: a mistake in this file can only cost time.

package client

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// An acceptor rations the recoveries that lookups begin, but it must read each question to ignore it. On acceptors that
// are short of CPU, that alone can make the queue for which other clients' transactions are refused. So lookups back
// off at a much shorter queue than transactions do. From there on each answer pays for the next question, and few more
// are sent. Lookups of known ids therefore keep their speed, and the rest go at the pace at which they are decided.

type lookupPace struct {
	pacedUntil protocol.Time
	unanswered flow.Budget
	released   int // since then
}

// putsOffLookup reports whether a request is a lookup that must not be sent yet, and if so has it woken later.
func (c *Client) putsOffLookup(e *request, repeat bool) bool {
	if len(e.submit.Ops) > 0 || len(e.roster) > 0 { // it may hold locks
		return false
	}
	if c.BackedUp(e.submit.ID.Epoch.Series) { // an acceptor works in long turns, and shows no queue just after one
		c.pacedUntil, c.released = c.Now+flow.OutageAfter, 0
	}
	if c.Now >= c.pacedUntil && c.mayRelease(c.Now) {
		return false
	}
	// Those that can have no answer must leave room for new ones.
	if left := c.unanswered.Left(c.Now, lookupRate); left <= 0 || repeat && left <= lookupRate.Burst/2 {
		c.schedule.Set(e, c.Now+flow.RetryInterval)
		return true
	}
	c.unanswered.Spend(c.Now, lookupRate, 1)
	return false
}

// mayRelease ends the pacing by degrees. The queue may be gone only because thousands of lookups have been put off, and
// to send those at once would make a far longer one.
func (p *lookupPace) mayRelease(now protocol.Time) bool {
	if doublings := (now - p.pacedUntil) / flow.RetryInterval; p.pacedUntil > 0 && doublings < maxDoublings && p.released >= firstReleased<<doublings {
		return false
	}
	p.released++
	return true
}
