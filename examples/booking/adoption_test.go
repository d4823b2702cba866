package booking_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAdoptionChangesAtMostElevenLinesInEachService(t *testing.T) {
	for _, service := range services {
		before, after := source(t, "before", service), source(t, "after", service)
		if strings.Contains(strings.ReplaceAll(strings.Join(before, ""), "keelwright/keelwright/examples", ""), "keelwright") {
			t.Errorf("%s uses Keelwright already", service)
		}
		changed := editDistance(before, after)
		t.Logf("%s: %d of %d lines", service, changed, len(after))
		if changed > 11 {
			t.Errorf("%s: %d lines are added, removed or changed", service, changed)
		}
	}
}

// source returns the lines of all of a service's files.
func source(t *testing.T, version, service string) (lines []string) {
	for _, path := range get(filepath.Glob(filepath.Join(version, service, "*"))) {
		lines = slices.AppendSeq(lines, strings.Lines(string(get(os.ReadFile(path)))))
	}
	if len(lines) == 0 {
		t.Fatalf("%s/%s has no source", version, service)
	}
	return lines
}

// editDistance counts the fewest lines that must be added, removed or changed.
func editDistance(from, to []string) int {
	row := make([]int, len(to)+1)
	for j := range row {
		row[j] = j
	}
	for i := range from {
		next := []int{i + 1}
		for j := range to {
			keep := row[j]
			if from[i] != to[j] {
				keep++
			}
			next = append(next, min(keep, row[j+1]+1, next[j]+1))
		}
		row = next
	}
	return row[len(to)]
}
