//go:build linux

package main

import "regexp"

// A mark says that an open bug breaks one rule of one scenario. The checker knows nothing of marks. A report
// counts those violations under the bug's id, so that a run fails only for something new.
type mark struct{ scenario, rule string }

const knownLabel = "KNOWN BUG"

// A symptom keeps a mark to the violations whose words are those of its bug.
type symptom struct {
	bug    string
	detail *regexp.Regexp
}

var bareMajorityWaits = symptom{"check-10", regexp.MustCompile(withAMemberAway)}

var knownBugs = map[mark]symptom{
	{"long-absence", noNeedlessWait}:         bareMajorityWaits,
	{"long-absence-5", noNeedlessWait}:       bareMajorityWaits,
	{"sql-long-absence", noNeedlessWait}:     bareMajorityWaits,
	{"agent-long-absence", noNeedlessWait}:   bareMajorityWaits,
	{"minority-and-service", noNeedlessWait}: bareMajorityWaits,
	{"agent-unsent", noNeedlessWait}:         bareMajorityWaits,
	{"groups", answeredTypo}:                 {"open-21", regexp.MustCompile("looked-up unknown|no answer with everything mended")},
	{"mariadb-shards-kills", keepsRunning}:   {"open-34", regexp.MustCompile("to end, with")},
}

// sortOut returns the violations that no mark covers, and counts the others by bug.
func sortOut(scenario string, all []violation) (fresh []violation, known map[string]int) {
	known = map[string]int{}
	for _, x := range all {
		if s, marked := knownBugs[mark{scenario, x.promise}]; marked && s.detail.MatchString(x.detail) {
			known[s.bug]++
		} else {
			fresh = append(fresh, x)
		}
	}
	return fresh, known
}
