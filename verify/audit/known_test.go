//go:build linux

package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestEveryMarkNamesAScenarioAndAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	for m, s := range knownBugs {
		if !slices.ContainsFunc(scenarios, func(sc scenario) bool { return sc.name == m.scenario }) {
			t.Errorf("there is no scenario %s", m.scenario)
		}
		if !strings.Contains(string(readme), "["+s.bug+"]") {
			t.Errorf("%s is not among the known issues, so remove its mark from %s", s.bug, m.scenario)
		}
	}
}

func TestAMarkCoversOneSymptomOfOneRuleOfOneScenario(t *testing.T) {
	const slow = "took 3m to end, with 9 moves so far"
	all := []violation{{promise: keepsRunning, detail: slow}, {promise: keepsRunning, detail: "panicked"}, {promise: exactlyOnce, detail: slow}}
	if fresh, known := sortOut("mariadb-shards-kills", all); !slices.Equal(fresh, all[1:]) || known["open-34"] != 1 {
		t.Errorf("the mark leaves %v, and counts %v", fresh, known)
	}
	if fresh, _ := sortOut("slice", all); !slices.Equal(fresh, all) {
		t.Error("the mark reaches another scenario")
	}
}
