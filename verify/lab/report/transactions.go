package report

import (
	"cmp"
	"encoding/json"
	"runtime"
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/check"
	"github.com/keelwright/keelwright/verify/lab/history"
)

// maxViolations bounds those listed. One bug can break a million transactions.
const maxViolations = 100

// A transactionTally sums up the transactions that one worker checked.
type transactionTally struct {
	checker *check.Checker

	checked, lookedUp, unsettled, violated int
	violations                             []datedViolation // the earliest, in order
	settle                                 time.Duration
	lock                                   *distribution
	ballots                                Ballots
	frozen                                 int
	ballotsTotal                           int
	begun                                  begunAt
	doubts                                 [][]edge // by second
	spans                                  []check.Span
}

type datedViolation struct {
	began history.Time
	Violation
}

// An edge is a transaction entering or leaving doubt: nanoseconds into the second, shifted left,
// with the low bit set on entering. So at one instant, leaving sorts first.
type edge uint32

// transactions checks every transaction, and works out the figures that are about locks and ballots.
func (a *analysis) transactions(h *history.History) error {
	r := a.report
	tallies := make([]*transactionTally, runtime.GOMAXPROCS(0))
	for w := range tallies {
		tallies[w] = &transactionTally{checker: check.New(a.conditions), lock: newDistribution(), begun: begunAt{}, doubts: make([][]edge, len(r.Seconds))}
	}
	err := h.Transactions(len(tallies), func(w int, events []history.Event) {
		t := tallies[w]
		verdict := t.checker.Transaction(events)
		t.addVerdict(verdict, events)
		t.addBallots(events)
		a.tallyBeginning(t.begun, events)
		a.tallyHolds(t, verdict.Holds)
	})
	if err != nil {
		return err
	}

	var violations []datedViolation
	lock, ballots := newDistribution(), 0
	for _, t := range tallies {
		r.Transactions += t.checked
		r.LookedUp += t.lookedUp
		r.Unsettled += t.unsettled
		r.ViolationsTotal += t.violated
		r.FrozenLocks += t.frozen
		r.Settle = max(r.Settle, millis(t.settle))
		r.Ballots.Max = max(r.Ballots.Max, t.ballots.Max)
		r.Ballots.Transactions += t.ballots.Transactions
		ballots += t.ballotsTotal
		violations = append(violations, t.violations...)
		lock.merge(t.lock)
	}
	r.Lock, r.Ballots.Mean = lock.percentiles(), ratio(float64(ballots), r.Ballots.Transactions)
	slices.SortStableFunc(violations, func(a, b datedViolation) int { return cmp.Compare(a.began, b.began) })
	r.Violations = []Violation{}
	for _, v := range violations[:min(len(violations), maxViolations)] {
		r.Violations = append(r.Violations, v.Violation)
	}
	a.sweepDoubts(tallies)
	a.listAcceptors(tallies)
	return nil
}

func (t *transactionTally) addVerdict(verdict *check.Verdict, events []history.Event) {
	if history.OfTransaction(events) {
		t.checked++
	}
	t.violated += len(verdict.Violations)
	t.settle = max(t.settle, verdict.Settle)
	t.frozen += verdict.Frozen
	if verdict.Unsettled {
		t.unsettled++
	}
	if slices.ContainsFunc(events, func(e history.Event) bool { return e.Kind == history.Lookup && e.Outcome != history.Unknown }) {
		t.lookedUp++
	}
	for _, v := range verdict.Violations {
		began := events[0].At
		at, _ := slices.BinarySearchFunc(t.violations, began+1, func(v datedViolation, t history.Time) int { return cmp.Compare(v.began, t) })
		if at == maxViolations {
			return
		}
		var lines []json.RawMessage
		for i := range events {
			if events[i].Kind.Public() {
				lines = append(lines, events[i].AppendJSON(nil))
			}
		}
		kept := t.violations[:min(len(t.violations), maxViolations-1)]
		t.violations = slices.Insert(kept, at, datedViolation{began, Violation{v, events[0].Tx, lines}})
	}
}

func (t *transactionTally) addBallots(events []history.Event) {
	ballots := 0
	for i := range events {
		switch e := &events[i]; {
		case e.Kind == history.Ballot:
			ballots++
		case e.Kind == history.Submit && e.Traits&history.DrawnNo != 0:
			return // a "no" is always settled by a ballot, which says nothing of duels
		}
	}
	if ballots > 0 {
		t.ballots.Max = max(t.ballots.Max, ballots)
		t.ballots.Transactions++
		t.ballotsTotal += ballots
	}
}

// tallyHolds counts a transaction as in doubt while it holds any lock in a healthy service.
func (a *analysis) tallyHolds(t *transactionTally, holds []check.Hold) {
	t.spans = t.spans[:0]
	for _, h := range holds {
		if a.conditions.UnderFault(h.Service, h.Span) {
			continue
		}
		if _, _, measured := a.second(h.Start); measured {
			t.lock.add(h.End.Sub(h.Start))
		}
		t.spans = append(t.spans, h.Span)
	}
	slices.SortFunc(t.spans, func(a, b check.Span) int { return cmp.Compare(a.Start, b.Start) })
	for i := 0; i < len(t.spans); {
		doubt := t.spans[i]
		for i++; i < len(t.spans) && t.spans[i].Start <= doubt.End; i++ {
			doubt.End = max(doubt.End, t.spans[i].End)
		}
		if doubt.Start = max(doubt.Start, a.run.Start); doubt.Start >= doubt.End {
			continue
		}
		if n, into, measured := a.second(doubt.Start); measured {
			t.doubts[n] = append(t.doubts[n], edge(into<<1|1))
		}
		if n, into, measured := a.second(doubt.End); measured {
			t.doubts[n] = append(t.doubts[n], edge(into<<1))
		}
	}
}

// sweepDoubts finds each second's peak, first relative to the second's start.
func (a *analysis) sweepDoubts(tallies []*transactionTally) {
	r := a.report
	change := make([]int, len(r.Seconds))
	a.eachSecond(func(n int) {
		var edges []edge
		for _, t := range tallies {
			edges = append(edges, t.doubts[n]...)
		}
		slices.Sort(edges)
		level, peak := 0, 0
		for _, e := range edges {
			level += 2*int(e&1) - 1
			peak = max(peak, level)
		}
		change[n], r.Seconds[n].InDoubt = level, peak
	})
	level := 0
	for n := range r.Seconds {
		r.Seconds[n].InDoubt += level
		r.PeakInDoubt = max(r.PeakInDoubt, r.Seconds[n].InDoubt)
		level += change[n]
	}
}
