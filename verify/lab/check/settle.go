package check

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// SettleLimit is P4's bound.
const SettleLimit = 5 * time.Second

// A Hold is a time for which a service held a transaction's lock. It ends with the release, with
// the death of a process that did not find it again when it restarted, or with the run.
type Hold struct {
	Service history.Service
	Span

	// Any replica of the service can finish a prepared part, so any one that can talk is enough for
	// P4's condition. But only one life can report the release of a lock that it has not prepared,
	// or that it is in the middle of releasing. That life is the witness, if there is one.
	witness     *history.Recording
	sharedUntil history.Time // when it began to release a prepared lock
}

// settle checks P4. A transaction is pending in two ways, which are timed apart because P4's
// condition does not mention the client:
//
//   - While a service holds its lock. That is held against the system whatever became of the client.
//   - While a living client awaits its answer. That counts only while the client too can talk to the
//     majority, and the lab has left it a round trip to some member that is within SettleLimit. It ends
//     when the client dies or gives up. Giving up after SettleLimit hides nothing.
func (c *Checker) settle(events []history.Event) {
	began := c.submit.At
	client := c.conditions.alone(c.submit.Recording)
	var buffer [16]talker
	talkers := buffer[:0]
	for _, p := range c.parts {
		talkers = append(talkers, c.conditions.replicas(p.service))
	}
	withClient := append(talkers, client)
	talkers = slices.Clip(talkers)

	decided := c.trackHolds(events)
	for _, h := range c.verdict.Holds {
		// A lock granted before the decision has been waiting for it since the system heard of
		// the transaction. One granted later, to a delayed prepare, waits only for itself.
		pending := h.Span
		if first := c.verdict.Holds[0].Start; h.Start <= decided {
			pending.Start = first - history.Time(c.conditions.heldBefore(c.submit.Tx, Span{began, max(began, first)}, withClient))
		}
		var shared, before time.Duration
		needed := talkers
		if h.witness != nil && len(c.conditions.replicas(h.Service)) > 1 {
			// The clock runs on when the wait for any replica becomes a wait for the witness.
			until := max(pending.Start, min(h.sharedUntil, pending.End))
			shared, before = c.conditions.stretches(c.submit.Tx, Span{pending.Start, until}, began, talkers, 0)
			pending.Start, needed = until, append(needed, c.conditions.alone(h.witness))
		}
		rest, _ := c.conditions.stretches(c.submit.Tx, pending, began, needed, before)
		if d := max(shared, rest); c.note(d) {
			c.violate(Settles, "%v was left undecided or locked through %v in which a majority and all participants could talk", h.Service, d)
		}
	}

	withClient[len(talkers)] = c.conditions.awaitingAnswer(c.submit.Recording) // only now, after the locks
	waiting := c.submit
	wait := func(until history.Time) {
		if d := c.conditions.longest(c.submit.Tx, Span{waiting.At, until}, began, withClient); c.note(d) {
			c.violate(Settles, "the client had no answer through %v in which it, a majority and all participants could talk", d)
		}
	}
	for i := range events {
		switch e := &events[i]; {
		case e.Kind == history.Submit && waiting == nil:
			waiting = e
		case e.Kind == history.Told && waiting != nil:
			wait(e.At)
			waiting = nil
		}
	}
	if waiting != nil {
		end := c.conditions.EndOf(waiting.Recording)
		c.verdict.Unsettled = c.verdict.Unsettled || end == c.run.Drained
		wait(end)
	}
}

// note reports whether the time breaks P4.
func (c *Checker) note(pending time.Duration) bool {
	c.verdict.Settle = max(c.verdict.Settle, pending)
	return pending > SettleLimit+c.run.Skew
}

// trackHolds fills in the verdict's holds, and returns when an outcome was first seen.
func (c *Checker) trackHolds(events []history.Event) (decided history.Time) {
	decided = history.Never
	for i := range events {
		e := &events[i]
		if e.Outcome == history.Committed || e.Outcome == history.Aborted {
			decided = min(decided, e.At)
		}
		p := c.part(e)
		if p == nil {
			continue
		}
		switch e.Kind {
		case history.Lock:
			if p.holder != e.Recording {
				if p.holder != nil { // the store admits one attempt at a time, so that one's is over
					c.verdict.Holds[p.hold].End = min(e.At, c.verdict.Holds[p.hold].End)
				}
				c.grant(p, e)
				c.verdict.Holds[p.hold].witness = e.Recording
			}
		case history.Vote:
			// A prepared vote implies a lock, unless it is a replay for a finished part.
			if e.Prepared && !p.active {
				c.grant(p, e)
			}
			if e.Prepared && p.holder != nil {
				c.verdict.Holds[p.hold].witness = nil
			}
		case history.Recover:
			if p.holder == nil {
				c.grant(p, e) // a crash undid its release
			}
			// Another replica may already hold it for longer.
			p.holder = e.Recording
			h := &c.verdict.Holds[p.hold]
			h.End, h.witness = max(h.End, e.At, c.conditions.EndOf(e.Recording)), nil
		case history.Learn:
			p.active = true
			if p.holder != nil {
				if h := &c.verdict.Holds[p.hold]; h.witness == nil || h.sharedUntil != 0 {
					h.witness, h.sharedUntil = e.Recording, e.At
				}
			}
		case history.Release:
			if p.holder != nil {
				c.verdict.Holds[p.hold].End = e.At
				p.holder = nil
			}
		}
	}

	// The store has the last word on what is still held.
	for i := range c.parts {
		p := &c.parts[i]
		if p.held {
			if len(c.verdict.Holds) <= p.hold || c.verdict.Holds[p.hold].Service != p.service {
				c.grant(p, c.submit)
			}
			h := &c.verdict.Holds[p.hold]
			h.End, h.witness = max(h.Start, c.run.Drained), nil
			c.verdict.Unsettled = true
		}
	}
	return decided
}

// grant starts a hold that lasts, until a later event says otherwise, as long as the process.
func (c *Checker) grant(p *part, e *history.Event) {
	p.active, p.holder, p.hold = true, e.Recording, len(c.verdict.Holds)
	c.verdict.Holds = append(c.verdict.Holds, Hold{Service: p.service, Span: Span{e.At, max(e.At, c.conditions.EndOf(e.Recording))}})
}
