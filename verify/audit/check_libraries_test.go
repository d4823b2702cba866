//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestLibraryRules changes one thing at a time in the record of a booking that went well.
func TestLibraryRules(t *testing.T) {
	const second = time.Second
	type record struct {
		faults string
		rows   []string
		answer event
		more   []event
	}
	lookup := func(result string) event {
		return event{Kind: resolved, Node: inspector, Tx: "t1", Result: result, Since: 30 * second, At: 30 * second}
	}
	slowLookup := event{Kind: resolved, Node: "c", Peer: "s", Tx: "t1", Result: committed, Since: 20 * second, At: 26 * second}
	retry := func(result, tx string) event {
		return event{Kind: called, Node: "c", Peer: "z", Booking: "b", Call: "second", Keyed: true, Repeated: true, Tx: tx, Result: result,
			Runs: []string{"7", "8"}, Since: 12 * second, At: 13 * second}
	}
	lock := event{Kind: lockSeen, Node: "s", Since: 20 * second, At: 26 * second}
	var refusals []event
	for i := range 20 {
		refusals = append(refusals, event{Kind: called, Peer: "s", Call: fmt.Sprint(i), Result: refused, Since: 27 * second, At: 27 * second})
	}
	for _, c := range []struct {
		name   string
		change func(*record)
		want   string
	}{
		{"all is well", func(r *record) { r.more = []event{lookup(committed)} }, ""},
		{"one service lacks its part", func(r *record) { r.rows, r.answer.Result = r.rows[:1], unanswered }, exactlyOnce},
		{"a part is applied twice", func(r *record) { r.rows, r.answer.Result = append(r.rows, "b first 1 2 z 9"), unanswered }, exactlyOnce},
		{"the parts are of two calls", func(r *record) { r.rows[1], r.answer.Result = "b second 1 2 z 8", unanswered }, exactlyOnce},
		{"a write that was rolled back is kept", func(r *record) { r.rows[1], r.answer.Result = "b first -1 2 z 8", unanswered }, exactlyOnce},
		{"a commit is lost", func(r *record) { r.rows = nil }, exactlyOnce},
		{"another run is applied", func(r *record) { r.answer.Runs[1] = "9" }, sawWhatCommits},
		{"a lookup says otherwise", func(r *record) { r.more = []event{lookup(aborted)} }, oneOutcome},
		{"lookups differ", func(r *record) { r.more = []event{lookup(aborted), lookup(committed)} }, oneOutcome},
		{"an abort is applied", func(r *record) { r.answer.Result = aborted }, errorIsFinal},
		{"a refusal is applied", func(r *record) { r.answer.Result = refused }, errorIsFinal},
		{"a decline is made up", func(r *record) { r.rows, r.answer.Result, r.answer.Cause = nil, aborted, "declined" }, honestAnswer},
		{"a sound request is invalid", func(r *record) { r.rows, r.answer.Result = nil, invalid }, honestAnswer},
		{"unknown, and then committed", func(r *record) { r.answer.Result, r.more = unknown, []event{lookup(committed)} }, ""},
		{"unknown with the wrong id", func(r *record) { r.answer.Result, r.more = unknown, []event{lookup(aborted)} }, exactlyOnce},
		{"unknown with no id", func(r *record) { r.answer.Result, r.answer.Tx = unknown, "" }, honestAnswer},
		{"a key is repeated", func(r *record) { r.more = []event{retry(committed, "t1")} }, ""},
		{"under another id", func(r *record) { r.more = []event{retry(committed, "t2")} }, oneCommit},
		{"a first try is called a repeat", func(r *record) { r.answer.Repeated = true }, oneCommit},
		{"a later try is refused", func(r *record) { r.more = []event{retry(refused, "")} }, errorIsFinal},
		{"no answer within the limit", func(r *record) { r.answer.At = 22 * second }, answered},
		{"from a paused agent", func(r *record) { r.answer.At, r.faults = 22*second, "10 s-agent down; 21 s-agent up" }, ""},
		{"or to a run", func(r *record) { r.answer.At, r.answer.Work = 22*second, "run" }, answered},
		{"whose function sleeps", func(r *record) {
			r.answer.At, r.answer.Work, r.answer.Sleeps = 22*second, "run", sleepsIn(scriptOf(action{"script": scriptOf(action{"ms": 1500})}))
		}, ""},
		{"or calls a paused application", func(r *record) {
			r.answer.At, r.answer.Work, r.answer.Callees, r.faults = 22*second, "run", []string{"z"}, "10 z-app down; 21 z-app up"
		}, ""},
		{"a slow lookup", func(r *record) { r.more = []event{slowLookup} }, answered},
		{"no outcome at the end", func(r *record) { r.more = []event{lookup(unknown)} }, answered},
		{"a lock is kept", func(r *record) { r.more = []event{lock} }, locksFreed},
		{"for a dead application", func(r *record) { r.more, r.faults = []event{lock}, "20 s-app down" }, locksFreed},
		{"for a dead agent", func(r *record) { r.more, r.faults = []event{lock}, "20 z-agent down" }, ""},
		{"a library never recovers", func(r *record) { r.more, r.faults = refusals, "20 s-agent down; 21 s-agent up" }, commitsAgain},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := record{
				rows: []string{"b first 0 2 s 7", "b first 1 2 z 8"},
				answer: event{Kind: called, Node: "c", Peer: "s", Work: "exec", Booking: "b", Call: "first", Tx: "t1", Result: committed,
					Runs: []string{"7", "8"}, Since: 10 * second, At: 11 * second, Wait: longWait},
			}
			c.change(&r)
			events := append(append(parse(t, "0 a0 joined; 0 a1 joined; 0 a2 joined;"+r.faults), r.answer), r.more...)
			for _, row := range r.rows {
				events = append(events, event{Kind: ran, Node: parseLibraryRun(row).service, Text: row, At: 40 * second})
			}
			slices.SortStableFunc(events, func(a, b event) int { return int(a.At - b.At) })
			v := check(events, settings{Stores: map[string]string{"s": library, "z": library}})
			var got []string
			for _, x := range v.violations {
				if x.promise != exercised {
					got = append(got, x.promise)
				}
			}
			if !slices.Equal(got, strings.Fields(c.want)) {
				t.Errorf("got %v, want %q", v.violations, c.want)
			}
		})
	}
}
