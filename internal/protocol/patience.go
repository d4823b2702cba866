package protocol

import "time"

// Under overload a phase can take a second, most of it in queues. Timers that suit a quiet group
// then feed the overload: requests are repeated behind originals that are still queued, and
// ballots are preempted before they could have finished. So those timers stretch with the time
// that a majority takes to answer. A slow minority does not stretch them.

const (
	maxBackOff = 320 * time.Millisecond

	// maxLag keeps a phase that spanned a partition from delaying those after it for long.
	maxLag = time.Second
)

// answered counts a member's answer in the current phase, and times the one that makes a majority.
func (a *Acceptor) answered(c *coordination, from Member) {
	m := &a.group[from]
	m.answeredAt, m.answeredUpTo = a.now, max(m.answeredUpTo, c.askedAt)
	before := a.isMajority(c.tally.heardFrom())
	a.count(&c.tally, c.epoch.series, from)
	if !before && a.isMajority(c.tally.heardFrom()) {
		a.lag = min(a.now-c.askedAt, maxLag)
	}
}

// noUseAsking is the members to whom a phase's request is not repeated. Links and disks work
// roughly in order, so one that is busy answering earlier requests has yet to come to this one.
func (a *Acceptor) noUseAsking(c *coordination) members {
	set := c.tally.heardFrom() | ^a.reachableMembers()
	for i, m := range a.group {
		if m.answeredUpTo <= c.askedAt && a.now-m.answeredAt < a.lag {
			set.add(Member(i))
		}
	}
	return set
}

// overdue is how long to wait for answers, given the wait that suits a quiet group.
func (a *Acceptor) overdue(quiet time.Duration) time.Duration { return max(quiet, a.lag*3/2) }

func (a *Acceptor) backOff(c *coordination) time.Duration {
	c.waits = min(c.waits+1, 8)
	return a.overdue(min(5*time.Millisecond<<c.waits, maxBackOff))
}

// rivalNeedsTime reports whether the highest ballot is that of a reachable member, and too young
// to have been through both its phases. That member's own word may be in a queue.
func (a *Acceptor) rivalNeedsTime(c *coordination) bool {
	return a.isAlive(c.highest.Owner) && a.now < c.outbidAt+3*a.lag
}
