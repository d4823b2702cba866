package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// Imports point one way: from the lab to the server to the SDK to the protocol.
func TestWhatIsLinked(t *testing.T) {
	const module = "github.com/keelwright/keelwright"
	for _, c := range []struct {
		pkg       string
		links     string // shows that the list is the one meant
		forbidden []string
	}{
		{module, module + "/internal/protocol", []string{
			module + "/internal/server", module + "/internal/storage/wal", module + "/internal/storage/archive", module + "/verify", module + "/store",
			"github.com/cockroachdb/pebble", "database/sql", "testing",
		}},
		{module + "/cmd/keelwright", module + "/internal/server", []string{
			module + "/verify", "github.com/cockroachdb/pebble/v2/vfs/errorfs",
		}},
	} {
		out, err := exec.Command("go", "list", "-deps", c.pkg).Output()
		if err != nil {
			t.Fatalf("go list -deps %s: %v", c.pkg, err)
		}
		deps := strings.Fields(string(out))
		if !slices.Contains(deps, c.links) {
			t.Errorf("%s does not link %s", c.pkg, c.links)
		}
		for _, dep := range deps {
			if slices.ContainsFunc(c.forbidden, func(f string) bool { return strings.HasPrefix(dep+"/", f+"/") }) {
				t.Errorf("%s links %s", c.pkg, dep)
			}
		}
	}
}
