package check

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// The rules for steps, results and keys.
var (
	Lease          = Rule{"P4", "lease"}               // work that is never prepared loses its locks within LeaseLimit
	Results        = Rule{"steps", "results"}          // what a service applies is the run whose result the client got
	ReadYourWrites = Rule{"steps", "read-your-writes"} // a client that asked returns only after every service has the outcome
	OncePerKey     = Rule{"steps", "once-per-key"}     // one transaction commits under a key, and every try is told of that one
	RowsMoved      = Rule{"shards", "rows-moved"}      // each row is in one shard, with all that was ever applied to it
)

// LeaseLimit is how long the guarantees let unprepared work keep its locks, whatever becomes of the client and the acceptors.
const LeaseLimit = 3 * time.Second

// workOrKey judges the events of some work, or of a key.
func (c *Checker) workOrKey(events []history.Event) {
	first := &events[0]
	switch first.Sighting {
	case history.Keyed:
		if slices.ContainsFunc(events, func(e history.Event) bool { return e.Number != first.Number }) {
			c.violate(OncePerKey, "two transactions are said to have committed under one key")
		}
	case history.Miscounted:
		c.violate(RowsMoved, "%d keys of %v are in several shards, or do not show what the ledgers say was applied", first.Number, first.Service)
	case history.Opened:
		open := Span{first.At, max(first.At, c.conditions.EndOf(first.Recording))}
		if last := &events[len(events)-1]; last.Sighting == history.Closed {
			open.End = last.At
		}
		if d := c.conditions.longestRun(first.Recording, open); d > LeaseLimit+c.run.Skew {
			c.violate(Lease, "%v kept the lock of work that was not prepared through %v in which it ran", first.Service, d)
		}
	}
}

// steps judges what a transaction's client was told beside its outcome.
func (c *Checker) steps(events []history.Event) {
	for i := range events {
		switch e := &events[i]; {
		case e.Kind != history.Step:
		case e.Sighting == history.Kept:
			for _, saw := range events {
				if saw.Kind == history.Step && saw.Sighting == history.Saw && saw.Service.Whole() == e.Service.Whole() && saw.Number != e.Number {
					c.violate(Results, "the client was given the result %x, and %v applied the run that returned %x", saw.Number, e.Service, e.Number)
				}
			}
		case e.Sighting == history.Applied:
			for _, p := range c.parts {
				if !slices.ContainsFunc(events, func(learn history.Event) bool {
					return learn.Kind == history.Learn && learn.Service == p.service && learn.Outcome == history.Committed && !c.earlier(e, &learn)
				}) {
					c.violate(ReadYourWrites, "the client was told that %v had applied its part before it had begun to", p.service)
				}
			}
		case e.Sighting == history.Worked:
			// P4 times the lease and the transaction apart, but to a user they are one hold.
			if h := slices.IndexFunc(c.verdict.Holds, func(h Hold) bool { return h.Service == e.Service }); h >= 0 {
				c.verdict.Holds[h].Start = min(c.verdict.Holds[h].Start, e.At.Add(-time.Duration(e.Number)))
			}
		}
	}
}
