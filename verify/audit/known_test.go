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
	for m, bug := range knownBugs {
		if !slices.ContainsFunc(scenarios, func(sc scenario) bool { return sc.name == m.scenario }) {
			t.Errorf("there is no scenario %s", m.scenario)
		}
		if !strings.Contains(string(readme), "["+bug+"]") {
			t.Errorf("%s is not among the known issues, so remove its mark from %s", bug, m.scenario)
		}
	}
}

func TestAMarkCoversOneRuleOfOneScenario(t *testing.T) {
	for m, bug := range knownBugs {
		all := []violation{{promise: m.rule}, {promise: exactlyOnce}, {promise: m.rule}}
		if fresh, known := sortOut(m.scenario, all); !slices.Equal(fresh, all[1:2]) || known[bug] != 2 {
			t.Errorf("%v leaves %v, and counts %v", m, fresh, known)
		}
		if fresh, _ := sortOut("slice", all); !slices.Equal(fresh, all) {
			t.Errorf("%v reaches another scenario", m)
		}
	}
}
