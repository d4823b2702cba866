//go:build linux

package main

import (
	"regexp"
	"slices"
)

// A mark says that an open bug breaks some rules of some scenarios, in violations that have its own words. The checker
// knows nothing of marks. A report counts those violations under the bug's id, so that a run fails only for something new.
type mark struct {
	bug              string
	symptom          *regexp.Regexp
	rules, scenarios []string
}

const knownLabel = "KNOWN BUG"

var knownBugs = []mark{
	{"check-10", regexp.MustCompile(withAMemberAway), []string{noNeedlessWait}, []string{
		"long-absence", "long-absence-5", "sql-long-absence", "agent-long-absence", "minority-and-service", "agent-unsent",
		"chaos", "chaos-5", "forged-packets", "sql-replicas", "mysql-replicas", "reserve-replicas",
		"sql-database-outage", "joined-database-outage",
	}},
	{"check-4202", regexp.MustCompile(repeatedInAPause), []string{answered, noNeedlessWait}, []string{
		"pause", "pause-6", "steps-pause", "sql-steps-pause", "pause-operator", "steps-pause-operator",
	}},
	{"record-2201", slightlyLateBeside("vessel-server"), []string{locksFreed}, []string{"mysql-replicas"}},
	{"open-21", regexp.MustCompile("looked-up unknown|no answer with everything mended"), []string{answeredTypo}, []string{"groups"}},
	{"open-24", regexp.MustCompile(inAnOlderSeries), []string{locksFreed, answered, answeredTypo, noFrozenLock, noNeedlessWait}, []string{
		"chaos-and-bad-disks-4", "chaos-and-bad-disks-6", "resumed-4", "resumed-6",
	}},
	{"open-34", regexp.MustCompile("to end, with"), []string{keepsRunning}, []string{"mariadb-shards-kills"}},
}

// slightlyLateBeside matches a wait of under six seconds, in which a process's threads queued for over a second in each.
func slightlyLateBeside(process string) *regexp.Regexp {
	return regexp.MustCompile(`the last 5\.\d+s with a majority.* ` + process + ` queued for a processor [\d.]+s a second`)
}

// countedBugs are those that any scenario may meet. The rules count their waits, under these names.
var countedBugs = map[string]string{
	excusedVetoes: "core-14", excusedSilence: "open-28", excusedLookups: "record-8", excusedTypos: "open-21", unansweredTypos: "open-21",
}

// sortOut returns the violations that no mark covers, and counts the others by bug.
func sortOut(scenario string, all []violation) (fresh []violation, known map[string]int) {
	known = map[string]int{}
	for _, x := range all {
		if i := slices.IndexFunc(knownBugs, func(m mark) bool {
			return slices.Contains(m.scenarios, scenario) && slices.Contains(m.rules, x.promise) && m.symptom.MatchString(x.detail)
		}); i >= 0 {
			known[knownBugs[i].bug]++
		} else {
			fresh = append(fresh, x)
		}
	}
	return fresh, known
}
