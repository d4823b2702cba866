package check

import (
	"fmt"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// safety checks P1, P2 and P3.
func (c *Checker) safety(events []history.Event) {
	var committed, aborted, refused, touched *history.Event // the first evidence of each
	for i := range events {
		e := &events[i]
		p := c.part(e)
		switch {
		case e.Kind.OfService() && (p == nil || c.earlier(e, c.submit)):
			c.violate(Membership, "%v took part, but no earlier submit names it", e.Service)
		case e.Kind == history.Vote && e.Prepared:
			// A repeated prepare may draw a second vote, even a different one. Ballot 0 carries
			// only "prepared", so one such vote is enough to allow a commit.
			p.prepared = min(p.prepared, e.At)
		case e.Kind == history.Final:
			p.applied += e.Applied
			p.held = p.held || e.Held
		}
		if touched == nil && e.Kind.OfService() && e.Kind != history.Learn {
			touched = e
		}

		switch outcome(e) {
		case history.Committed:
			if committed == nil {
				committed = e
			}
			c.allPrepared(e, events[i+1:])
			c.agree(aborted, e)
		case history.Aborted:
			if aborted == nil {
				aborted = e
			}
			c.agree(committed, e)
		case history.Refused:
			refused = e
		case history.Expired:
			// The decision came after the submit, so this errs only towards silence.
			if c.submit != nil && e.At.Sub(c.submit.At) < c.run.Retention-c.skew(e, c.submit) {
				c.violate(Retention, "%s only %v after the submit; retention is %v", describe(e), e.At.Sub(c.submit.At), c.run.Retention)
			}
		}
	}

	// A lookup may find a refused transaction aborted: that too says that nothing was applied.
	if refused != nil && touched != nil {
		c.violate(Refusal, "%s, yet %v was asked to prepare", describe(refused), touched.Service)
	}
	if refused != nil && committed != nil {
		c.violate(Refusal, "%s, yet %s", describe(refused), describe(committed))
	}
	if committed != nil {
		c.appliedOnce(committed)
	}
}

// outcome returns the outcome that an event is evidence of.
func outcome(e *history.Event) history.Outcome {
	if e.Kind == history.Final && e.Applied > 0 {
		return history.Committed
	}
	return e.Outcome
}

// agree is given evidence of opposite outcomes, of which the earlier may be missing.
func (c *Checker) agree(earlier, later *history.Event) {
	if earlier == nil {
		return
	}
	rule := ToldIsFinal
	if earlier.Kind.OfService() && later.Kind.OfService() {
		rule = Agreement
	}
	c.violate(rule, "%s, and then %s", describe(earlier), describe(later))
}

// allPrepared is called at each evidence of a commit, when only earlier votes have been seen.
func (c *Checker) allPrepared(committed *history.Event, later []history.Event) {
	if c.submit == nil {
		c.violate(AllPrepared, "%s, but it was never submitted", describe(committed))
	}
	for _, p := range c.parts {
		if p.prepared == history.Never && !c.mayHaveVoted(p.service, committed, later) {
			c.violate(AllPrepared, "%s before %v had voted prepared", describe(committed), p.service)
		}
	}
}

// appliedOnce lets a service still hold its part instead: whether it may is P4's question.
func (c *Checker) appliedOnce(committed *history.Event) {
	for _, p := range c.parts {
		switch {
		case p.applied > 1:
			c.violate(AppliedOnce, "%v applied it %d times", p.service, p.applied)
		case p.applied == 1 && p.held:
			c.violate(AppliedOnce, "%v applied it, and holds it to apply again", p.service)
		case p.applied == 0 && !p.held:
			c.violate(AppliedOnce, "%s, but %v neither applied nor holds it", describe(committed), p.service)
		}
	}
}

func describe(e *history.Event) string {
	switch e.Kind {
	case history.Learn:
		return fmt.Sprintf("%v learned %v", e.Service, e.Outcome)
	case history.Final:
		return fmt.Sprintf("%v applied it", e.Service)
	case history.Lookup:
		return fmt.Sprintf("a status query said %v", e.Outcome)
	default:
		return fmt.Sprintf("the client was told %v", e.Outcome)
	}
}
