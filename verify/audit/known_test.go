//go:build linux

package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func readPage(t *testing.T, path string) string {
	text, err := os.ReadFile("../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEveryOpenBugIsAKnownIssue(t *testing.T) {
	known := readPage(t, "docs/known-issues.md")
	row := regexp.MustCompile(`(?m)^\| (\[[\w-]+\])\(.*\| (?:partly )?open \|$`)
	open := row.FindAllStringSubmatch(readPage(t, "journal/bugs/README.md"), -1)
	if len(open) == 0 {
		t.Fatal("the index of bugs has no open one, so this test no longer reads it")
	}
	for _, bug := range open {
		if !strings.Contains(known, bug[1]) {
			t.Errorf("%s is open in journal/bugs/README.md, and is not in docs/known-issues.md", bug[1])
		}
	}
}

func TestEveryMarkNamesAScenarioAndAKnownIssue(t *testing.T) {
	known := readPage(t, "docs/known-issues.md")
	for _, m := range knownBugs {
		for _, name := range m.scenarios {
			if !slices.ContainsFunc(scenarios, func(sc scenario) bool { return sc.name == name }) {
				t.Errorf("there is no scenario %s", name)
			}
		}
		if !strings.Contains(known, "["+m.bug+"]") {
			t.Errorf("%s is not among the known issues, so remove its mark from %s", m.bug, m.scenarios)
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

func TestAPauseExcusesASubmitOnlyUntilAServiceIsAsked(t *testing.T) {
	const paused = "0 a0 joined; 9 c begun; 10 s stuck to=pauser; 18 s unstuck to=pauser; 18.1 c told aborted since=10.5;"
	for record, want := range map[string][2]int{
		"18 s asked":                      {0, 0},
		"10.6 s asked":                    {1, 0},
		"9.1 s asked; 9.2 d told aborted": {0, 1},
	} {
		fresh, known := sortOut("pause", check(parse(t, paused+record), settings{}).violations)
		fresh = slices.DeleteFunc(fresh, func(x violation) bool { return x.promise == exercised })
		if got := [2]int{len(fresh), known["check-4202"]}; got != want {
			t.Errorf("%s: got %v and %v, want so many of each: %v", record, fresh, known, want)
		}
	}
}
