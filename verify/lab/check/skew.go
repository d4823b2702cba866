package check

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// On separate machines, two events that are closer than the run's skew may have happened in either
// order, unless one clock timed both. Only the rules that ask for an order allow for that: whether
// outcomes agree, and whether a vote was ever cast, takes no clock.

// skew returns by how much the time between two events may be wrong.
func (c *Checker) skew(a, b *history.Event) time.Duration {
	if c.run.Skew == 0 {
		return 0
	}
	p, q := c.conditions.process(a.Recording.Process), c.conditions.process(b.Recording.Process)
	if p != unlisted && q != unlisted && c.run.Processes[p].Clock == c.run.Processes[q].Clock {
		return 0
	}
	return c.run.Skew
}

// earlier reports whether a certainly came before b.
func (c *Checker) earlier(a, b *history.Event) bool {
	return a.At < b.At && a.At.Add(c.skew(a, b)) < b.At
}

// mayHaveVoted reports whether one of the later events is a service's vote of prepared that may
// really have come before e.
func (c *Checker) mayHaveVoted(s history.Service, e *history.Event, later []history.Event) bool {
	return slices.ContainsFunc(later, func(vote history.Event) bool {
		return vote.Kind == history.Vote && vote.Prepared && vote.Service == s && vote.At.Sub(e.At) < c.skew(e, &vote)
	})
}
