//go:build linux

package main

import (
	"os"
	"regexp"
	"slices"
	"strconv"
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

// section returns the text under a page's second-level heading.
func section(t *testing.T, path, heading string) string {
	_, text, found := strings.Cut(readPage(t, path), "\n## "+heading+"\n")
	if !found {
		t.Fatalf("%s has no heading %q", path, heading)
	}
	text, _, _ = strings.Cut(text, "\n## ")
	return text
}

// bugsInState returns the ids of the ledger's bugs whose state has the given word.
func bugsInState(t *testing.T, word string) (ids []string) {
	row := regexp.MustCompile(`(?m)^\| \[([\w-]+)\]\(.*\|[^|\n]*\b` + word + `\b[^|\n]*\|$`)
	for _, bug := range row.FindAllStringSubmatch(readPage(t, "journal/bugs/README.md"), -1) {
		ids = append(ids, bug[1])
	}
	if len(ids) == 0 {
		t.Fatalf("no state in the index of bugs says %q, so this test no longer reads it", word)
	}
	return ids
}

// linkedBugs returns the ids of the bugs that a text links to.
func linkedBugs(text string) (ids []string) {
	for _, link := range regexp.MustCompile(`\[([a-z]+-\d+)\]\(`).FindAllStringSubmatch(text, -1) {
		ids = append(ids, link[1])
	}
	return ids
}

func knownIssues(t *testing.T) string { return section(t, "README.md", "Known issues") }

// wrongAnswers returns the ids in the one table of the known issues that is not folded.
func wrongAnswers(t *testing.T) []string {
	shown, _, _ := strings.Cut(knownIssues(t), "<details>")
	return linkedBugs(shown)
}

func TestTheKnownIssuesAreExactlyTheOpenBugs(t *testing.T) {
	var listed []string
	for line := range strings.Lines(knownIssues(t)) {
		for _, id := range linkedBugs(line) {
			if !strings.HasPrefix(line, "|") {
				t.Errorf("%s is outside the tables of the README's known issues", id)
			} else if slices.Contains(listed, id) {
				t.Errorf("%s is twice among the README's known issues", id)
			}
			listed = append(listed, id)
		}
	}
	open := bugsInState(t, "open")
	for _, id := range open {
		if !slices.Contains(listed, id) {
			t.Errorf("%s is open in journal/bugs/README.md, and is not among the README's known issues", id)
		}
	}
	for _, id := range listed {
		if !slices.Contains(open, id) {
			t.Errorf("%s is not open in journal/bugs/README.md, so take it out of the README's known issues", id)
		}
	}
}

func TestNoOpenWrongAnswerIsFoldedAway(t *testing.T) {
	classes, shown := readPage(t, "journal/bugs/classes.tsv"), wrongAnswers(t)
	for _, id := range bugsInState(t, "open") {
		if strings.Contains(classes, "\n"+id+"\twrong\t") && !slices.Contains(shown, id) {
			t.Errorf("%s has the class \"wrong\", so it belongs in the first table of the README's known issues", id)
		}
	}
}

func TestTheREADMECountsTheOpenBugsAndTheLimits(t *testing.T) {
	const headerRows = 2
	counts := map[string]int{
		"open bugs":     len(bugsInState(t, "open")),
		"can lose data": len(wrongAnswers(t)),
		"limits":        strings.Count(section(t, "docs/concepts/guarantees.md", "The limits"), "\n|") - headerRows,
	}
	for what, want := range counts {
		claims := regexp.MustCompile(`(\d+) `+what).FindAllStringSubmatch(readPage(t, "README.md"), -1)
		if len(claims) == 0 {
			t.Errorf("README.md does not say that there are %d %s", want, what)
		}
		for _, claim := range claims {
			if claim[1] != strconv.Itoa(want) {
				t.Errorf("README.md says %q, and there are %d", claim[0], want)
			}
		}
	}
}

func TestEveryMarkNamesAScenarioAndAKnownIssue(t *testing.T) {
	known := knownIssues(t)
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
