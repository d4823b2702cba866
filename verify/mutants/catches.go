package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// catchesFile says where to look first. If a line is stale or missing, the bug is searched for as any other.
const catchesFile = "verify/mutants/catches.tsv"

// A catch is the check that caught a bug, and its test, case or seed that failed.
type catch struct{ check, by string }

func readCatches(root string) (map[string]catch, error) {
	text, err := os.ReadFile(filepath.Join(root, catchesFile))
	if err != nil {
		return nil, err
	}
	catches := map[string]catch{}
	for line := range strings.Lines(string(text)) {
		fields := strings.Split(strings.TrimRight(line, "\r\n"), "\t")
		if len(fields) != 3 {
			return nil, fmt.Errorf("%s: %q is not a bug, a check and a test or seed", catchesFile, line)
		}
		catches[fields[0]] = catch{fields[1], fields[2]}
	}
	return catches, nil
}

func writeCatches(root string, catches map[string]catch) error {
	var lines []string
	for _, b := range bugs {
		if c := catches[b.name]; c.by != "" {
			lines = append(lines, b.name+"\t"+c.check+"\t"+c.by+"\n")
		}
	}
	slices.Sort(lines)
	return os.WriteFile(filepath.Join(root, catchesFile), []byte(strings.Join(lines, "")), 0o644)
}

const virtual = "virtual"

// withoutDeadlines are the checks that find the same however little CPU they get. Any other could
// fail for want of it, and so seem to catch a bug.
var withoutDeadlines = []string{
	"transcripts", "the stores' record", "shortcuts", "stories", "lost zones", "changes of size", "generations", "shares",
}

// clockOf returns the half of the work to which a check belongs. No check at all counts as real.
func clockOf(check string) string {
	if slices.Contains(withoutDeadlines, check) || strings.HasPrefix(check, "simulator") || strings.HasPrefix(check, "model") {
		return virtual
	}
	return "real"
}
