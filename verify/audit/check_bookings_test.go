//go:build linux

package main

import (
	"slices"
	"testing"
	"time"
)

// TestBookingRules changes one thing at a time in the record of a booking that went well.
func TestBookingRules(t *testing.T) {
	const (
		run, other = "k book b s 1", "k book b s 2"
		ms         = time.Millisecond
		tx         = "10 c begun; 10.1 s locked; 10.2 s synced; 10.3 s voted prepared; 10.4 s learned committed; 10.5 s released; 10.6 s synced;"
	)
	type record struct {
		text                 string
		begun, entry, answer event
		more                 []event
	}
	retry := func(result string, since time.Duration) event {
		return event{Kind: returned, Node: "d", Since: since, At: 12000 * ms, Booking: "b", Call: "second", Tx: "t1", Result: result, Runs: []string{run}, Repeated: true}
	}
	work := func(closedAt time.Duration) []event {
		return []event{{Kind: opened, Node: "s", Peer: "s", Work: "x", At: 20000 * ms}, {Kind: closed, Node: "s", Work: "x", At: closedAt}}
	}
	announce := func(run string, addedAt, publishedAt time.Duration) []event {
		return []event{{Kind: added, Node: "s", Text: run, At: addedAt}, {Kind: published, Node: "s", Text: run, At: publishedAt}}
	}
	// The booking's event, and one of a second booking that overtakes it.
	overtaken := func(r *record, addedAt time.Duration) {
		r.text += "10.35 c told committed"
		r.entry.At = 90000 * ms
		r.more = slices.Concat(announce(run, 9500*ms, 12000*ms), announce(other, addedAt, 11000*ms))
	}
	snooped := func(change func(*event)) func(*record) {
		e := event{Kind: returned, Node: snoop, Since: 11000 * ms, At: 11100 * ms, Booking: "b", Result: unknown}
		change(&e)
		return func(r *record) { r.more = []event{e} }
	}
	halt := func(run string) func(*record) {
		return func(r *record) { r.more = []event{{Kind: halted, Node: "s", At: 9500 * ms, Booking: "b", Text: run}} }
	}
	// The key commits again, after the retention.
	again := func(r *record) {
		r.text += "69 d begun tx=t2; 70.1 s voted prepared tx=t2; 71 s learned committed tx=t2;"
		r.begun.Runs, r.more = nil, []event{{Kind: booked, Node: "s", Booking: "b", Text: other}}
	}
	for _, c := range []struct {
		name   string
		change func(*record)
		want   string
	}{
		{"all is well", func(r *record) {}, ""},
		{"with Exec", func(r *record) { r.begun.Runs = nil }, ""},
		{"Exec returns another run", func(r *record) { r.begun.Runs, r.answer.Runs = nil, []string{other} }, sawWhatCommits},
		{"Exec returns no result", func(r *record) { r.begun.Runs, r.answer.Runs = nil, nil }, sawWhatCommits},
		{"Exec is applied twice", func(r *record) { r.begun.Runs, r.answer.Result, r.more = nil, unknown, []event{r.entry} }, sawWhatCommits},
		{"another run of a step is applied", func(r *record) { r.entry.Text, r.answer.Result = other, unknown }, sawWhatCommits},
		{"an abort is applied", func(r *record) { r.text, r.answer.Result = "10 c begun; 10.4 c told aborted", aborted }, sawWhatCommits},
		{"a key is repeated", func(r *record) { r.more = []event{retry(committed, 11000*ms)} }, ""},
		{"a key commits twice", func(r *record) {
			r.text += "11 d begun tx=t2; 11.1 s voted prepared tx=t2; 11.2 s learned committed tx=t2"
		}, oneCommit},
		{"at the retention's end", func(r *record) {
			r.text += "69 d begun tx=t2; 69.9 s voted prepared tx=t2; 71 s learned committed tx=t2"
		}, oneCommit},
		{"after it", again, ""},
		{"and is not applied", func(r *record) { again(r); r.more = nil }, sawWhatCommits},
		{"and once more", func(r *record) {
			again(r)
			r.text += "72 d begun tx=t3; 72.1 s voted prepared tx=t3; 73 s learned committed tx=t3"
		}, oneCommit},
		{"which excuses no answer from before", func(r *record) { again(r); r.answer.Result = aborted }, errorIsFinal},
		{"a result expires too soon", func(r *record) { r.answer.Result, r.answer.Cause = unapplied, expired }, resultKept},
		{"a client of another name is told unknown", snooped(func(e *event) {}), ""},
		{"or is given the result", snooped(func(e *event) { e.Runs = []string{run} }), keyIsPrivate},
		{"or the id", snooped(func(e *event) { e.Tx = "t1" }), keyIsPrivate},
		{"or the id in an error", snooped(func(e *event) { e.Text = "the key is t1's" }), keyIsPrivate},
		{"or is told that nothing has committed", snooped(func(e *event) { e.Result = aborted }), errorIsFinal},
		{"a handler of another try stopped halfway", halt(other), ""},
		{"or the one that was applied", halt(run), wholeHandler},
		{"or one that the commit relied on", func(r *record) { halt(other)(r); r.begun.Runs = []string{run, other} }, sawWhatCommits + " " + wholeHandler},
		{"another id is returned", func(r *record) { r.answer.Tx = "t2" }, oneCommit},
		{"a first try is called a repeat", func(r *record) { r.answer.Repeated = true }, oneCommit},
		{"a call that committed returns aborted", func(r *record) { r.answer.Result = aborted }, errorIsFinal},
		{"a later try is refused", func(r *record) { r.more = []event{retry(refused, 10001*ms)} }, errorIsFinal},
		{"a try that began sooner is refused", func(r *record) { r.more = []event{retry(refused, 9999*ms)} }, ""},
		{"two answers in one error", func(r *record) { r.answer.Result = unknown + unapplied }, honestAnswer},
		{"a result cannot be fetched", func(r *record) { r.answer.Node, r.answer.Result = inspector, unapplied }, resultKept},
		{"success before the part is applied", func(r *record) { r.answer.At = 10450 * ms }, readYourWrites},
		{"or synced", func(r *record) { r.answer.At = 10550 * ms }, readYourWrites},
		{"which was not asked for", func(r *record) { r.answer.At, r.answer.Readable = 10450*ms, false }, ""},
		{"a crash undoes it", func(r *record) { r.text += "12 s booted; 12.1 s restored; 12.2 s released" }, readYourWrites},
		{"a read finds nothing", func(r *record) { r.more = []event{{Kind: read}} }, readYourWrites},
		{"a lease ends", func(r *record) { r.more = work(22999 * ms) }, ""},
		{"too late", func(r *record) { r.more = work(23001 * ms) }, leaseEnds},
		{"never", func(r *record) { r.text, r.more = r.text+"30 rig noted", work(0)[:1] }, leaseEnds},
		{"with the client and the acceptors gone", func(r *record) { r.text, r.more = r.text+"21 c down; 21 a0 down; 21 a1 down", work(25000*ms) }, leaseEnds},
		{"with the service paused", func(r *record) { r.text, r.more = r.text+"21 s down; 24.9 s up", work(25000*ms) }, ""},
		{"the results come too late", func(r *record) { r.text, r.answer.At = r.text+"10.35 c told committed", 15400*ms }, resultInTime},
		{"with the service down", func(r *record) { r.text, r.answer.At = r.text+"10.35 c told committed; 11 s down; 12 s up", 15400*ms }, ""},
		{"an event is published", func(r *record) { r.entry.At, r.more = 90000*ms, announce(run, 9500*ms, 12000*ms) }, ""},
		{"it never is", func(r *record) { r.entry.At, r.more = 90000*ms, announce(run, 9500*ms, 0)[:1] }, publishedIfCommitted},
		{"a run that was not applied overtakes it", func(r *record) { overtaken(r, 10300*ms) }, publishedIfCommitted},
		{"though it began after the commit was told", func(r *record) { overtaken(r, 10400*ms) }, publishedIfCommitted + " " + inKeyOrder},
		{"a used ticket is turned away", func(r *record) { r.more = []event{{Kind: replayed, Count: 403}} }, ""},
		{"or let in", func(r *record) { r.more = []event{{Kind: replayed, Count: 200}} }, ticketOnce},
		{"a log has a secret", func(r *record) { r.more = []event{{Kind: leaked}} }, keptSecret},
		{"a sailing sells out", func(r *record) { r.more = []event{{Kind: counted, Count: slotsEach}} }, ""},
		{"it is oversold", func(r *record) { r.more = []event{{Kind: counted, Count: slotsEach + 1, Left: -1}} }, neverOversold},
		{"a slot is given back twice", func(r *record) { r.more = []event{{Kind: counted, Count: slotsEach, Left: 1}} }, neverOversold},
		{"or never", func(r *record) { r.more = []event{{Kind: counted, Count: slotsEach - 1}} }, neverOversold},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := record{
				text:   tx,
				begun:  event{Runs: []string{run}},
				entry:  event{Kind: booked, Node: "s", Booking: "b", Text: run},
				answer: event{Kind: returned, Node: "c", Since: 9000 * ms, At: 11000 * ms, Booking: "b", Call: "first", Tx: "t1", Result: committed, Runs: []string{run}, Readable: true},
			}
			c.change(&r)
			events := parse(t, "0 a0 joined; 0 a1 joined; 0 a2 joined;"+r.text)
			for i := range events {
				if e := &events[i]; e.Kind == begun {
					e.Work, e.Booking, e.Call, e.Runs, e.Callees = e.Tx, "b", "first", r.begun.Runs, []string{"s"}
				}
			}
			events = append(append(events, r.entry, r.answer), r.more...)
			slices.SortStableFunc(events, func(a, b event) int { return int(a.At - b.At) })
			expectViolations(t, events, settings{Retention: time.Minute}, c.want)
		})
	}
}
