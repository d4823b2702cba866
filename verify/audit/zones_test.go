//go:build linux

package main

import (
	"testing"
	"time"
)

func TestAnEvenGroupIsExcusedLess(t *testing.T) {
	const (
		three  = "0 a0 joined; 0 a1 joined; 0 a2 joined; 0.1 a0 booted; 0.1 a1 booted; 0.1 a2 booted;"
		four   = three + "0 a3 joined; 0.1 a3 booted;"
		held   = "10 c begun z=1; 10.2 s locked; 20 s released aborted;"
		frozen = held + "9 z down; 9 a0 down; 11 a1 booted;"
	)
	for _, c := range []struct{ name, record, odd, even string }{
		{"a zone is down", frozen, "", noFrozenLock},
		{"and one more acceptor", frozen + "11 a2 down", "", ""},
		{"or a majority has restarted", frozen + "11 a2 booted; 11 a3 booted", "", ""},
		{"a bad disk is needed", held + "9 a0 down; 11 a1 disk-lost", locksFreed, ""},
		{"or was lost before the transaction, in its epoch", held + "8 c begun tx=t0; 8.1 c told aborted tx=t0; 9 a0 down; 9.5 a1 disk-lost", locksFreed, locksFreed},
		{"or is not", held + "11 a1 disk-lost", locksFreed, locksFreed},
		{"a lookup has no service to ask", typoLookup + "9 a0 down", "", answeredTypo},
	} {
		t.Run(c.name, func(t *testing.T) {
			expectViolations(t, parse(t, three+c.record), settings{Retention: time.Minute}, c.odd)
			expectViolations(t, parse(t, four+c.record), settings{Retention: time.Minute}, c.even)
		})
	}
}

func TestTwoRestartsExcuseAWaitForAServiceOnlyInABareMajority(t *testing.T) {
	const frozen = "0 a0 joined; 0 a1 joined; 0 a2 joined; 0 a3 joined; 0 a4 joined; 0 a5 joined; 9 z down; 9 a0 down;" +
		"10 c begun z=1; 10.2 s locked; 20 s released aborted; 11 a1 booted;"
	for _, c := range []struct{ name, record, want string }{
		{"two of four have restarted", "11 a2 booted; 9 a3 down", ""},
		{"only one has", "9 a3 down", noFrozenLock},
		{"a fifth is in reach", "11 a2 booted", noFrozenLock},
		{"even one with an empty disk", "11 a2 booted; 11 a3 disk-lost", noFrozenLock},
	} {
		t.Run(c.name, func(t *testing.T) {
			expectViolations(t, parse(t, frozen+c.record), settings{Retention: time.Minute}, c.want)
		})
	}
}

func TestOnlyAWaitInASeriesFromBeforeALossIsPutDownToIt(t *testing.T) {
	const held = "0 a0 joined; 0 a1 joined; 0 a2 joined; 0 a3 joined; 9 a0 down; 10 c begun tx=s-2-t1; 10.2 s locked tx=s-2-t1; 20 s released aborted tx=s-2-t1;"
	for record, want := range map[string]int{
		"8 d begun tx=s-1-t0; 9.5 a1 disk-lost":     1,
		"8 d begun tx=other-1-t0; 9.5 a1 disk-lost": 0,
		"8 d begun tx=s-1-t0; 7.5 a1 disk-lost":     0,
		"8 d begun tx=s-1-t0":                       0,
	} {
		if _, known := sortOut("resumed-4", check(parse(t, held+record), settings{}).violations); known["open-24"] != want {
			t.Errorf("%s: counted %v, want %d", record, known, want)
		}
	}
}
