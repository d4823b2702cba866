package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// The client sends t1 as every acceptor stops, so no service hears of it.
func TestACallIsAnsweredThoughEveryDiskThatKnewItsSeriesIsLost(t *testing.T) {
	withOpenBug(t, "old-18", "the disks are whole", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.delay("A B C", "Submit")
		r.submit("A")
		r.down("A", "B", "C")
		if r.lose(); !isControl {
			r.wipe("A", "B", "C")
		}
		r.up("A", "B", "C")
		r.run(20 * time.Second)
		if !slices.ContainsFunc(r.lines, func(line string) bool { return strings.HasPrefix(line, "client is told t1") }) {
			t.Error("after 20 s the call has no answer")
		}
	})
}
