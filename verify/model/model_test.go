package model

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var (
	large = flag.Bool("large", false, "also explore the models that take minutes and several GB each")
	huge  = flag.Bool("huge", false, "also explore the models that take up to 12 minutes and 12 GB each")
)

var models = []Model{
	{Acceptors: 1, Ballots: "TC", Restarts: true},
	{Acceptors: 3, Ballots: "T", Disks: Old, Restarts: true},
	{Acceptors: 3, Ballots: "T", Disks: Empty, Restarts: true},
	{Acceptors: 3, Ballots: "C", Disks: Old, Restarts: true},
	{Acceptors: 3, Ballots: "TT", Disks: Old},
	{Acceptors: 3, Ballots: "TC", Disks: Old},
	{Acceptors: 3, Ballots: "CT", Disks: Old},
	{Acceptors: 3, Ballots: "CC", Disks: Old},
	{Acceptors: 3, Ballots: "T", Disks: Resumed, Restarts: true},
	{Acceptors: 3, Ballots: "C", Disks: Resumed},
	{Acceptors: 5, Ballots: "T", Disks: Resumed},
	{Acceptors: 3, Ballots: "T", Disks: Twin},
	{Acceptors: 3, Ballots: "C", Disks: Moving},
	{Acceptors: 3, Ballots: "T", Disks: TooManyEmpty},
	{Acceptors: 3, Ballots: "C", Disks: TooManyEmpty},
	{Acceptors: 3, Ballots: "T", Disks: Replaced},
	{Acceptors: 3, Ballots: "C", Disks: Replaced},
	{Acceptors: 5, Ballots: "T", Disks: Old},
	{Acceptors: 5, Ballots: "C", Disks: Old},
	{Acceptors: 5, Ballots: "T", Disks: Empty},
	{Acceptors: 5, Ballots: "T", Disks: Twin},
	{Acceptors: 3, Ballots: "T", Restores: true, Restarts: true},
	{Acceptors: 3, Ballots: "C", Restores: true, Restarts: true},
	{Acceptors: 5, Ballots: "T", Restores: true},
	{Acceptors: 3, Ballots: "T", Lies: AtAnyTime, Restarts: true},
	{Acceptors: 5, Ballots: "T", Lies: AtAnyTime},
	{Acceptors: 3, LeftOut: 1, Ballots: "T", Disks: Resumed, Restarts: true},
	{Acceptors: 3, LeftOut: 1, Ballots: "T", Disks: Empty},
	{Acceptors: 3, LeftOut: 1, Ballots: "T", Disks: Twin},
	{Acceptors: 3, LeftOut: 1, Ballots: "T", Disks: Replaced},
	{Acceptors: 3, LeftOut: 1, Ballots: "T", Restores: true},
	{Acceptors: 3, LeftOut: 1, Ballots: "T", Lies: AtAnyTime},
	{Acceptors: 5, LeftOut: 1, Ballots: "T", Disks: Resumed},
	{Acceptors: 5, LeftOut: 2, Ballots: "T", Disks: Resumed},
}

var largeModels = []Model{
	{Acceptors: 3, Ballots: "TT", Disks: Old, Restarts: true},
	{Acceptors: 3, Ballots: "TC", Disks: Old, Restarts: true},
	{Acceptors: 3, Ballots: "CT", Disks: Empty, Restarts: true},
	{Acceptors: 3, Ballots: "TT", Disks: Resumed},
	{Acceptors: 3, Ballots: "TC", Disks: Resumed},
	{Acceptors: 3, Ballots: "CT", Disks: Resumed},
	{Acceptors: 3, Ballots: "TT", Disks: Twin},
	{Acceptors: 3, Ballots: "TC", Disks: Twin},
	{Acceptors: 3, Ballots: "CT", Disks: Twin},
	{Acceptors: 3, Ballots: "TC", Disks: Moving},
	{Acceptors: 3, Ballots: "CT", Disks: Moving},
	{Acceptors: 3, Ballots: "CC", Disks: Moving},
	{Acceptors: 3, Ballots: "TT", Disks: TooManyEmpty},
	{Acceptors: 3, Ballots: "TC", Disks: TooManyEmpty},
	{Acceptors: 3, Ballots: "CT", Disks: TooManyEmpty},
	{Acceptors: 3, Ballots: "CC", Disks: TooManyEmpty},
	{Acceptors: 5, Ballots: "T", Disks: Old, Restarts: true},
	{Acceptors: 5, Ballots: "TT", Disks: Old},
	{Acceptors: 5, Ballots: "TC", Disks: Old},
	{Acceptors: 5, Ballots: "CT", Disks: Old},
	{Acceptors: 5, Ballots: "CC", Disks: Old},
	{Acceptors: 5, Ballots: "TT", Disks: Twin, OnlyOne: true},
	{Acceptors: 5, Ballots: "C", Disks: Moving},
	{Acceptors: 5, Ballots: "T", Disks: TooManyEmpty},
	{Acceptors: 5, Ballots: "C", Disks: TooManyEmpty},
	{Acceptors: 3, Ballots: "TT", Restores: true},
	{Acceptors: 3, Ballots: "TC", Restores: true},
	{Acceptors: 3, Ballots: "CT", Restores: true},
	{Acceptors: 3, Ballots: "TT", Lies: AtAnyTime},
	{Acceptors: 3, Ballots: "TC", Lies: AtAnyTime},
	{Acceptors: 3, Ballots: "CT", Lies: AtAnyTime},
	{Acceptors: 3, LeftOut: 1, Ballots: "TT", Disks: Resumed},
	{Acceptors: 3, LeftOut: 1, Ballots: "TC", Disks: Resumed},
	{Acceptors: 3, LeftOut: 1, Ballots: "CT", Disks: Resumed},
	{Acceptors: 3, LeftOut: 1, Ballots: "TT", Restores: true},
	{Acceptors: 3, LeftOut: 1, Ballots: "TC", Restores: true},
	{Acceptors: 3, LeftOut: 1, Ballots: "CT", Restores: true},
	{Acceptors: 3, LeftOut: 1, Ballots: "TT", Lies: AtAnyTime},
	{Acceptors: 3, LeftOut: 1, Ballots: "TC", Lies: AtAnyTime},
	{Acceptors: 3, LeftOut: 1, Ballots: "CT", Lies: AtAnyTime},
}

var hugeModels = []Model{
	{Acceptors: 3, Ballots: "TTT", Disks: Old},
	{Acceptors: 3, Ballots: "TTC", Disks: Old},
	{Acceptors: 3, Ballots: "TCT", Disks: Old},
	{Acceptors: 3, Ballots: "CTT", Disks: Old},
	{Acceptors: 3, Ballots: "CTC", Disks: Old},
}

func TestRulesAreSafeAndLive(t *testing.T) {
	t.Parallel()
	all := models
	if *large {
		all = append(all, largeModels...)
	}
	if *huge {
		all = append(all, hugeModels...)
	}
	for _, m := range all {
		t.Run(name(m), func(t *testing.T) {
			t.Parallel()
			r := m.Explore()
			if r.Violation != "" {
				t.Fatal(story(r))
			}
			closes := strings.Contains(m.Ballots, "C")
			if !r.Commits || !r.Aborts || r.Closes != closes || r.Expires != closes {
				t.Fatalf("the model is safe, but does not do all that it should: %+v", r)
			}
			t.Logf("%d states", r.States)
		})
	}
}

func name(m Model) string {
	disks := [...]string{"whole", "old", "empty", "resumed", "twin", "all-old", "moving", "too-many-empty", "replaced", "replaced-since"}[m.Disks]
	if m.OnlyOne {
		disks = "one-" + disks
	}
	if m.Restarts {
		disks += "-restarts"
	}
	if m.Restores {
		disks += "-restores"
	}
	if m.Lies == AtAnyTime {
		disks += "-lies"
	}
	if m.LeftOut > 0 {
		disks += fmt.Sprint("-without-", m.LeftOut)
	}
	return fmt.Sprintf("%d-%s-%s", m.Acceptors, m.Ballots, disks)
}

func story(r Result) string { return strings.Join(append([]string{r.Violation}, r.Trace...), "\n  ") }
