// Package notrun reports a test that this machine cannot run, since go test hides the output of one that is skipped.
package notrun

import (
	"fmt"
	"os"
	"testing"
)

// Tell says why, in the file that scripts/test prints last, or else on the terminal. It reports whether there was either.
func Tell(t testing.TB, why any) bool {
	for _, path := range []string{os.Getenv("KEELWRIGHT_NOT_RUN"), "/dev/tty"} {
		if f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0); err == nil {
			defer f.Close()
			fmt.Fprintf(f, "NOT RUN: %s: %v\n", t.Name(), why)
			return true
		}
	}
	return false
}

// SkipIf skips a test, and tells of that, if there is an error that says what the machine lacks.
func SkipIf(t testing.TB, lack error) {
	if lack != nil {
		Tell(t, lack)
		t.Skip(lack)
	}
}
