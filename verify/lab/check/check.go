// Package check holds a run's history against Keelwright's promises. It sees only what clients
// and participants saw and which faults the lab applied, and shares no logic with the protocol.
//
// Every promise is about one transaction, so each is judged alone: safety.go has P1 to P3, and
// settle.go has P4, with its condition in conditions.go and phase.go. steps.go has the promises of
// steps, results and keys.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// A Rule is one checkable consequence of a promise.
type Rule struct {
	Promise string `json:"promise"`
	Name    string `json:"rule"`
}

// The rules.
var (
	Agreement   = Rule{"P1", "agreement"}     // all that participants learn and apply is one outcome
	AllPrepared = Rule{"P1", "all-prepared"}  // every service voted prepared before anyone saw a commit
	Membership  = Rule{"P1", "membership"}    // only the services that a submit named take part
	AppliedOnce = Rule{"P1", "applied-once"}  // every service applies a commit, and only once
	ToldIsFinal = Rule{"P2", "told-is-final"} // nothing contradicts what a client was told
	Retention   = Rule{"P2", "retention"}     // an outcome expires no sooner than the retention
	Refusal     = Rule{"P3", "refusal"}       // after or before a refusal, nothing happens
	Settles     = Rule{"P4", "settles"}       // nothing is pending through SettleLimit of P4's condition
	NoFreeze    = Rule{"P4", "no-freeze"}     // with an even group, no healthy service's lock waits for another service
)

// A Violation is a broken rule.
type Violation struct {
	Rule
	Detail string `json:"detail"`
}

// A Verdict is what one transaction's events show.
type Verdict struct {
	Violations []Violation // at most one for each rule
	// Settle is the longest unbroken time that it was pending while P4's condition held.
	Settle time.Duration
	Holds  []Hold
	// Frozen counts the locks that a service under no fault held through SettleLimit in which a majority could talk to it.
	Frozen int
	// Unsettled says that it still held a lock or kept a client waiting when the run ended.
	Unsettled bool
}

// A Checker judges the transactions of one run. It is not safe for concurrent use.
type Checker struct {
	run        *history.Run
	conditions *Conditions

	// Of the transaction in hand; kept here so that judging one allocates nothing.
	verdict Verdict
	submit  *history.Event // the first
	parts   []part
}

// A part is what is known of one service's share of a transaction.
type part struct {
	service  history.Service
	prepared history.Time // its first such vote, or Never
	applied  int
	held     bool // at the end, says its store

	active bool               // it has locked or learned
	holder *history.Recording // the life in which it holds the lock, if it does
	hold   int                // its latest, as an index into Verdict.Holds
}

// New returns a checker for the run that the conditions describe.
func New(conditions *Conditions) *Checker {
	return &Checker{run: conditions.run, conditions: conditions}
}

// Transaction judges all the events of one transaction, given in order of time. The verdict is
// valid until the next call.
func (c *Checker) Transaction(events []history.Event) *Verdict {
	c.verdict = Verdict{Violations: c.verdict.Violations[:0], Holds: c.verdict.Holds[:0]}
	c.submit, c.parts = nil, c.parts[:0]
	if !history.OfTransaction(events) {
		c.workOrKey(events)
		return &c.verdict
	}
	for i := range events {
		if e := &events[i]; e.Kind == history.Submit {
			c.submit = e
			break
		}
	}
	if c.submit != nil {
		for _, s := range c.submit.Services {
			c.parts = append(c.parts, part{service: s, prepared: history.Never})
		}
	}
	c.safety(events)
	if c.submit != nil {
		c.settle(events)
		c.frozen()
	}
	c.steps(events)
	return &c.verdict
}

// part returns nil for an event that no service of the transaction made.
func (c *Checker) part(e *history.Event) *part {
	if e.Kind.OfService() {
		for i := range c.parts {
			if c.parts[i].service == e.Service {
				return &c.parts[i]
			}
		}
	}
	return nil
}

func (c *Checker) violate(rule Rule, format string, args ...any) {
	if !slices.ContainsFunc(c.verdict.Violations, func(v Violation) bool { return v.Rule == rule }) {
		c.verdict.Violations = append(c.verdict.Violations, Violation{rule, fmt.Sprintf(format, args...)})
	}
}
