//go:build !race

package lab

import (
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A start and a recovery wait for about twelve syncs in a row.
func TestP4HoldsAfterARestartOnVerySlowDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes most of a minute")
	}
	t.Parallel()
	knownbug.MayFail(t, "time-9")
	s, err := scenario.ReadFile("testdata/restart-on-slow-disks.toml")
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
