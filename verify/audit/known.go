//go:build linux

package main

// A mark says that an open bug breaks one rule of one scenario. The checker knows nothing of marks. A report
// counts those violations under the bug's id, so that a run fails only for something new.
type mark struct{ scenario, rule string }

const knownLabel = "KNOWN BUG"

var knownBugs = map[mark]string{
	{"long-absence", noNeedlessWait}:         "check-10",
	{"long-absence-5", noNeedlessWait}:       "check-10",
	{"sql-long-absence", noNeedlessWait}:     "check-10",
	{"agent-long-absence", noNeedlessWait}:   "check-10",
	{"minority-and-service", noNeedlessWait}: "check-10",
	{"agent-unsent", noNeedlessWait}:         "check-10",
	{"groups", answeredTypo}:                 "open-21",
	{"resumed-4", answered}:                  "open-24",
	{"resumed-4", locksFreed}:                "open-24",
	{"mariadb-shards-kills", keepsRunning}:   "open-34",
}

// sortOut returns the violations that no mark covers, and counts the others by bug.
func sortOut(scenario string, all []violation) (fresh []violation, known map[string]int) {
	known = map[string]int{}
	for _, x := range all {
		if bug, marked := knownBugs[mark{scenario, x.promise}]; marked {
			known[bug]++
		} else {
			fresh = append(fresh, x)
		}
	}
	return fresh, known
}
