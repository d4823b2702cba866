//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
)

// TestUpgrade moves a cluster and its users from the oldest compatible build to this one, under load.
func TestUpgrade(t *testing.T) {
	earlier, err := buildEarlier(oldestCompatible, t.TempDir())
	if errors.Is(err, errNoHistory) {
		notRun(t, err)
	} else if err != nil {
		t.Fatal(err)
	}
	binary, err := build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "keelwright-audit-") // kept if the test fails
	if err != nil {
		t.Fatal(err)
	}
	sc := scenarios[slices.IndexFunc(scenarios, func(sc scenario) bool { return sc.name == "upgrade" })]
	s := sc.complete(freshSeed(), 0)
	s.Earlier = earlier
	play(binary, dir, s, sc.script)
	report, passed := judge(dir)
	if !passed {
		t.Fatal(report)
	}
	t.Log(report)
	os.RemoveAll(dir)
}

// notRun skips a test, and says so where it will be seen, since go test hides a skipped test's output.
// That is scripts/test's list, or else the terminal. With neither, the test fails.
func notRun(t *testing.T, why error) {
	line := fmt.Sprintf("NOT RUN: %s: %v.", t.Name(), why)
	for _, path := range []string{os.Getenv("KEELWRIGHT_NOT_RUN"), "/dev/tty"} {
		if f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0); err == nil {
			fmt.Fprintln(f, line)
			f.Close()
			t.Skip(line)
		}
	}
	t.Fatal(line, "Run scripts/test, which reports that and goes on.")
}
