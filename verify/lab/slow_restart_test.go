//go:build !race

package lab

import (
	"bytes"
	"os"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A start and a recovery wait for seven or eight syncs in a row.
func TestP4HoldsAfterARestartOnVerySlowDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes most of a minute")
	}
	t.Parallel()
	for _, sync := range []string{"500ms", "800ms"} {
		t.Run(sync, func(t *testing.T) {
			if t.Parallel(); sync == "800ms" {
				knownbug.MayFail(t, "time-9")
			}
			text, err := os.ReadFile("testdata/restart-on-slow-disks.toml")
			if err != nil {
				t.Fatal(err)
			}
			s, err := scenario.Parse(bytes.ReplaceAll(text, []byte("500ms"), []byte(sync)))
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
		})
	}
}
