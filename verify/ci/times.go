package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

const timesFile = "verify/ci/times.tsv"

// A usage is in seconds.
type usage struct{ wall, cpu float64 }

// times holds the usage of jobs by their names, and of slow tests by testKey.
// It only decides the order and the size of jobs, so a stale record costs time and leaves out no test.
type times map[string]usage

// briefest is the least wall time that is worth recording.
const briefest = 1.0

func testKey(suite, test string) string { return suite + ": " + test }

func readTimes(path string) (times, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := times{}
	for line := range strings.Lines(string(text)) {
		name, figures, _ := strings.Cut(line, "\t")
		var u usage
		if _, err := fmt.Sscan(figures, &u.wall, &u.cpu); err != nil {
			return nil, fmt.Errorf("%s: %q is not a name, a wall time and a CPU time: %w", path, line, err)
		}
		t[name] = u
	}
	return t, nil
}

func (t times) write(path string) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(t)) {
		if u := t[name]; u.wall >= briefest {
			fmt.Fprintf(&text, "%s\t%.0f\t%.0f\n", name, u.wall, u.cpu)
		}
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

// update takes in the jobs that passed. A job's tests share its usage in proportion to their durations,
// so that the usages of any tests add up to that of a job which runs them.
func (t times) update(jobs []*job) {
	for _, j := range jobs {
		if j.state != passed || j.suite == "" && strings.HasPrefix(j.name, buildPrefix) {
			continue
		}
		used := usage{j.wall.Seconds(), j.cpu.Seconds()}
		if j.class == background { // the rest of its time was spent waiting for other jobs
			used.wall = min(used.wall, used.cpu)
		}
		if j.suite == "" {
			t[j.name] = used
			continue
		}
		tests, total := durations(j.output), 0.0
		for _, seconds := range tests {
			total += seconds
		}
		for test, seconds := range tests {
			share := seconds / max(total, briefest)
			t[testKey(j.suite, test)] = usage{share * used.wall, share * used.cpu}
		}
	}
}
