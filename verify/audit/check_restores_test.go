//go:build linux

package main

import (
	"testing"
	"time"
)

func TestAStoreThatGoesBackExcusesOnlyItsOwnPart(t *testing.T) {
	const (
		vote    = "10 c begun; 10.1 s asked; 10.2 s locked; 10.3 s synced; 10.4 s voted prepared;"
		commit  = vote + "10.5 c told committed; 10.6 s released committed;"
		word    = "12.1 s booted; 12.2 s turned-away; 12.3 s admitted; 12.3 s booted;"
		lacking = commit + "12 s store-lost since=10.35; 12.1 s booted;"
		forgot  = commit + "12 s store-lost since=10.35;" + word
		more    = "9 c begun tx=t2; 9.1 c told aborted tx=t2;"
		kept    = commit + "12 s store-lost since=10.45;"
		asking  = "11 a0 down; 21 d told unknown since=13;"
		no      = "10 c begun; 10.1 s asked; 10.2 s vetoed; 10.3 s voted aborted; 10.4 c told aborted;"
		stale   = commit + "80 s store-lost since=10.45; 80 s booted; 81 s restored;"
	)
	for _, c := range []struct{ name, record, want string }{
		{"it lacks a part from after the copy", forgot, ""},
		{"and is served all the same", lacking, lossRefused},
		{"or until it is refused", lacking + more + "12.15 s asked tx=t2;" + word, lossRefused},
		{"or is refused late", lacking + "17.1 s turned-away", lossRefused},
		{"but not with no majority", lacking + "11 a0 down; 11 a1 down; 17.1 s turned-away", ""},
		{"it goes back under a running service", commit + more + "12 s store-lost since=10.35; 13.9 s asked tx=t2; 14.2 s turned-away", ""},
		{"which goes on too long", commit + more + "12 s store-lost since=10.35; 14.1 s asked tx=t2; 14.2 s turned-away", lossRefused},
		{"it is refused again", forgot + "13 s turned-away", needsNoOperator},
		{"even for a lost part", forgot + "12.9 s lost-part; 13 s turned-away", needsNoOperator},
		{"or after a restart", forgot + more + "13 s asked tx=t2; 14 s booted; 15 s turned-away", needsNoOperator},
		{"a store that has lost nothing is refused", commit + "12 s booted; 13 s turned-away; 90 s applied", needsNoOperator},
		{"and says so", forgot + "13 s lost-part", ""},
		{"Await does not confirm it", forgot + "20 s awaited unapplied", ""},
		{"or does", forgot + "20 s awaited confirmed", readYourWrites},
		{"or does under another name", forgot + "20 s awaited unapplied; 21 s awaited confirmed", readYourWrites},
		{"Await confirms what it kept", kept + "20 s awaited confirmed; 90 s applied", ""},
		{"or does not", kept + "69.9 s awaited unapplied; 90 s applied", resultKept},
		{"after the retention", kept + "70.1 s awaited unapplied; 90 s applied", ""},
		{"or applies it anew", forgot + "90 s applied", ""},
		{"but not twice", forgot + "90 s applied; 91 s applied", exactlyOnce},
		{"it lacks a part from before the copy", kept, exactlyOnce},
		{"and calls that lost", kept + "13 s lost-part; 90 s applied", nothingLost},
		{"it lacks a part from after the restore", commit + "10.05 s store-lost since=5", exactlyOnce},
		{"another service lacks its part", commit + "12 z store-lost since=5", exactlyOnce},
		{"it applies an abort", vote + "10.6 s released aborted; 12 s store-lost since=5; 90 s applied", exactlyOnce},
		{"the outcome changes", forgot + "13 s vetoed; 14 d looked-up aborted", oneOutcome},
		{"it takes back a no that it lost", no + "12 s store-lost since=5; 13 s voted prepared", ""},
		{"or one that it kept", no + "12 s store-lost since=11; 13 s voted prepared", finalNo},
		{"its veto makes a call wait for an acceptor", forgot + asking + "13.1 s vetoed", ""},
		{"or its vote after a veto", no + "12 s store-lost since=5; 13.1 s voted prepared;" + asking, ""},
		{"but not once that is back", forgot + asking + "13.1 s vetoed; 15.9 a0 up", answered},
		{"nor if it has contradicted nothing", forgot + asking, answered},
		{"nor until it has", forgot + asking + "22 s vetoed", answered},
		{"nor if it lost nothing", vote + "10.6 s released aborted; 13.1 s vetoed;" + asking, answered},
		{"it keeps a part that is older than the retention", stale + "99 s still-held", ""},
		{"it discards that part", stale + "82 s released aborted", oneOutcome + " " + exactlyOnce},
		{"it keeps a younger part", kept + "12 s booted; 13 s restored; 14 s still-held; 14 s applied", locksFreed},
	} {
		t.Run(c.name, func(t *testing.T) {
			expectViolations(t, parse(t, "0 a0 joined; 0 a1 joined; 0 a2 joined;"+c.record), settings{Retention: time.Minute}, c.want)
		})
	}
}

func TestADatabaseThatHasGoneBackGivesNoVoteEvenToARunningService(t *testing.T) {
	const record = `0 a0 joined; 9 c begun tx=t0; 9.1 c told aborted tx=t0; 10 c begun; 10.1 s asked; 10.4 s voted prepared; 10.5 c told committed;
		12 s store-lost since=10.35; 12.1 s asked tx=t0; 12.2 s voted prepared tx=t0; 13 s turned-away`
	for store, want := range map[string]string{"postgres": lossRefused, "plain": ""} {
		expectViolations(t, parse(t, record), settings{Stores: map[string]string{"s": store}}, want)
	}
}
