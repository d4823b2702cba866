package main

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

const (
	// sliceSeconds is how long a slice should run. It keeps processes small too: the race detector stops a whole
	// process now and then, for about half a second a gigabyte, and a process grows with each cluster that it runs.
	sliceSeconds = 75
	// mostTestsInASlice bounds a slice whose tests have no record.
	mostTestsInASlice = 40
)

// unrecorded is the usage of a test that is new or brief.
var unrecorded = usage{wall: 0.3, cpu: 0.3}

// A slice is the tests that one process runs.
type slice struct {
	tests []string
	usage
}

// deal divides a suite's tests into slices of about equal time.
func (t times) deal(suite string, tests []string) []slice {
	usageOf := func(test string) usage { return cmp.Or(t[testKey(suite, test)], unrecorded) }
	total := 0.0
	for _, test := range tests {
		total += min(usageOf(test).wall, sliceSeconds)
	}
	count := math.Ceil(max(total/sliceSeconds, float64(len(tests))/mostTestsInASlice, 1))
	dealt := make([]slice, int(count))
	slowestFirst := func(a, b string) int { return cmp.Compare(usageOf(b).wall, usageOf(a).wall) }
	for _, test := range slices.SortedStableFunc(slices.Values(tests), slowestFirst) {
		shortest := &dealt[0]
		for i := range dealt {
			if dealt[i].wall < shortest.wall {
				shortest = &dealt[i]
			}
		}
		shortest.tests = append(shortest.tests, test)
		shortest.wall += usageOf(test).wall
		shortest.cpu += usageOf(test).cpu
	}
	return dealt
}

// exactly returns a pattern for -test.run or -test.skip.
func exactly(tests []string) string { return "^(" + strings.Join(tests, "|") + ")$" }
