package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// These read what a test binary prints with -test.v.
var (
	verdictLine = regexp.MustCompile(`(?m)^( *)--- (PASS|FAIL|SKIP): ([^/\s]+)\S* \(([\d.]+)s\)$`)
	speakerLine = regexp.MustCompile(`^=== (?:RUN|PAUSE|CONT|NAME) +([^/\s]*)`)
	crashLine   = regexp.MustCompile(`^(panic: |fatal error: |WARNING: DATA RACE)`)
)

// notRunLine is how the audit says that this machine lacks something.
var notRunLine = regexp.MustCompile(`(?m)^NOT RUN: .*`)

// durations returns the seconds that each test took. Go leaves parallel subtests out of their parent's time,
// so a test counts as the largest sum of any level of its subtests.
func durations(output []byte) map[string]float64 {
	type level struct{ test, indent string }
	sums, longest := map[level]float64{}, map[string]float64{}
	for _, m := range verdictLine.FindAllStringSubmatch(string(output), -1) {
		seconds, _ := strconv.ParseFloat(m[4], 64)
		l := level{m[3], m[1]}
		sums[l] += seconds
		longest[l.test] = max(longest[l.test], sums[l])
	}
	return longest
}

// complaintLine is what a Go test, JUnit, unittest or Node's runner says of a failure, or the audit of a broken promise.
var complaintLine = regexp.MustCompile(
	`(?m)^ *(\w+_test\.go:\d+: |panic: |WARNING: DATA RACE|\[ERROR\]   |(FAIL|ERROR): |not ok |violations: ).*`)

// gist returns a failed job's last complaint, for a reader who has only the end of the run's output.
func gist(output []byte) string {
	all := complaintLine.FindAllString(failures(output), -1)
	if len(all) == 0 {
		return ""
	}
	return fmt.Sprintf("| %.300s", strings.TrimSpace(all[len(all)-1]))
}

// failures returns a job's output without that of the tests which passed or were skipped.
func failures(output []byte) string {
	fine := map[string]bool{}
	for _, m := range verdictLine.FindAllStringSubmatch(string(output), -1) {
		if m[1] == "" {
			fine[m[3]] = m[2] != "FAIL"
		}
	}
	var kept strings.Builder
	speaker := ""
	for line := range strings.Lines(string(output)) {
		if m := speakerLine.FindStringSubmatch(line); m != nil {
			speaker = m[1]
			continue
		}
		if m := verdictLine.FindStringSubmatch(line); m != nil {
			speaker = m[3]
		} else if crashLine.MatchString(line) {
			speaker = ""
		}
		if !fine[speaker] {
			kept.WriteString(line)
		}
	}
	return kept.String()
}
