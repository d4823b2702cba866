//go:build !race

package lab

import (
	"os"
	"testing"

	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A start and a recovery wait for seven or eight syncs in a row. Here each takes the 500 ms that the guarantees assume at most.
func TestP4HoldsAfterARestartOnVerySlowDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes most of a minute")
	}
	t.Parallel()
	text, err := os.ReadFile("testdata/restart-on-slow-disks.toml")
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), s, Options{Out: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) > 0 {
		t.Error(r.Summary())
	}
}
