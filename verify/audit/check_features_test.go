//go:build linux

package main

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

func breaks(events []event, s settings, rule string) bool {
	return slices.ContainsFunc(check(events, s).violations, func(v violation) bool { return v.promise == rule })
}

func TestAPauseThatHeldHasAllOfACommitOrNone(t *testing.T) {
	const pause = "0 a0 joined; 10 c begun; 30 c told committed; 21 s copied; 21 rig stood-still since=20 "
	for _, c := range []struct {
		record         string
		inCopy, broken bool
	}{
		{pause + "confirmed; 11 s voted prepared; 12 s learned committed", true, false},
		{pause + "confirmed; 11 s voted prepared; 12 s learned committed", false, true},
		{pause + "confirmed; 11 s voted prepared; 20.5 s learned committed", true, true},
		{pause + "confirmed; 20.5 s voted prepared; 22 s learned committed", false, true},
		{pause + "confirmed; 21.5 s voted prepared; 22 s learned committed", false, false},
		{pause + "; 20.5 s voted prepared; 22 s learned committed", false, false},
	} {
		events := parse(t, c.record)
		for i := range events {
			if events[i].Callees = []string{"s"}; c.inCopy {
				events[i].Runs = []string{"t1"}
			}
		}
		if breaks(events, settings{}, booksBalance) != c.broken {
			t.Errorf("%+v was misjudged", c)
		}
	}
}

func TestACustomersChargesAreNumberedWithoutAGapInOneShard(t *testing.T) {
	for _, c := range []struct {
		numbers []int
		countAt string
		broken  bool
	}{{[]int{2, 1}, "s", false}, {[]int{2, 1}, "z", true}, {[]int{2}, "s", true}, {[]int{2, 2}, "s", true}, {[]int{1, 3}, "s", true}} {
		events := []event{{Kind: rowFound, Node: c.countAt, Left: 2}}
		for _, n := range c.numbers {
			events = append(events, event{Kind: rowFound, Node: "s", Count: n})
		}
		if breaks(events, settings{}, oneOwner) != c.broken {
			t.Errorf("%+v was misjudged", c)
		}
	}
}

// The second transaction is another booking. No word frees the key of the first.
func TestAWordExcusesOnlyThePartThatWasLost(t *testing.T) {
	s := settings{Retention: time.Minute, Stores: map[string]string{"s": "embedded", "z": "embedded"}}
	keyedAtS := func(name string) string {
		for s.booking(name).keyAt != "s" {
			name += "b"
		}
		return name
	}
	first, second := keyedAtS("b"), keyedAtS("c")
	const (
		lost  = "0 a0 joined; 10 c begun; 10.1 s asked; 10.2 s voted prepared; 10.3 c told committed; 11 s store-lost since=9; 13 s admitted;"
		again = lost + "14 d begun tx=t2; 14 s asked tx=t2; 14.1 s voted prepared tx=t2; 14.2 d told committed tx=t2;"
		kept  = again + "90 s booked text=t2;"
	)
	for record, want := range map[string]string{
		lost + "20 s awaited unapplied":       "",
		lost + "20 s awaited confirmed":       readYourWrites,
		lost + "20 e returned aborted":        errorIsFinal,
		kept + "20 s awaited confirmed tx=t2": "",
		kept + "20 e returned aborted tx=t2":  errorIsFinal,
		again:                                 sawWhatCommits,
	} {
		events := parse(t, record)
		for i, e := range events {
			name := first
			if e.Tx == "t2" || e.Kind == booked {
				name = second
			}
			if e.Work, e.Booking, e.Call, e.Callees = e.Tx, name, e.Node, []string{"s"}; e.Kind == begun {
				e.Runs = []string{"k book b s " + e.Tx}
			} else if e.Kind == booked {
				e.Text = "k book b s " + e.Text
			}
			events[i] = e
		}
		expectViolations(t, events, s, want)
	}
}

func TestAServiceMayBeCalledUnreachableFromItsLossUntilItStops(t *testing.T) {
	const refusal = "0 a0 joined; 10 c begun; 11 c told refused since=10 wait=8;"
	for rest, broken := range map[string]bool{
		"":                                      true,
		"10.2 s store-lost; 11.6 s turned-away": false,
		"10.5 s store-lost; 11.6 s turned-away": true,
		"10.2 s store-lost":                     true,
		"10.2 s store-lost; 12.3 s turned-away": true,
		"10.2 z store-lost; 11.6 z turned-away": true,
		"11.1 s store-lost; 11.6 s turned-away": true,
		"8.5 s store-lost; 9.6 s turned-away":   true,

		"10 s down; 10.5 s store-lost; 10.6 s up; 11.6 s turned-away": false,
		"10 s down; 10.1 s up; 10.5 s store-lost; 11.6 s turned-away": true,
	} {
		for _, cause := range []keelwright.Cause{keelwright.CauseUnreachable, keelwright.CauseBusy} {
			events := parse(t, refusal+rest)
			for i := range events {
				events[i].Service, events[i].Cause = "s", cause.String()
			}
			if breaks(events, settings{}, stallsCostTime) != (broken || cause == keelwright.CauseBusy) {
				t.Errorf("%q was misjudged for the cause %v", rest, cause)
			}
		}
	}
}

func TestNothingIsPreparedInAnEpochThatAWordGaveUp(t *testing.T) {
	const record = "0 a0 joined; 10 c begun tx=e-2-a; 12.9 s turned-away text=e-2-lost; 13 s admitted;"
	const after = "15 s locked tx=e-2-a;"
	for rest, broken := range map[string]bool{
		after:                             false,
		after + "11 c begun tx=e-2-lost":  true,
		after + "12.2 c begun tx=e-3-b":   true,
		after + "12.4 c begun tx=e-3-b":   false,
		after + "11 c begun tx=other-3-b": false,

		"12 s locked tx=e-2-a; 11 c begun tx=e-3-b": false,
		"15 z locked tx=e-2-a; 11 c begun tx=e-3-b": false,
	} {
		if breaks(parse(t, record+rest), settings{}, wordIsALine) != broken {
			t.Errorf("%q was misjudged", rest)
		}
	}
}
