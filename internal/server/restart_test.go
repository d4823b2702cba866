package server_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// P4's five seconds run while an acceptor starts, and a slow disk makes it pay for each sync that it waits
// for in turn. Here no sync of the archive ends, and the log's are counted until the acceptor can talk.
func TestARestartWaitsForFewSyncs(t *testing.T) {
	t.Parallel()
	const mostSyncs = 5 // the new segment, the manifest, their directory twice, and the new incarnation
	g := startGroup(t)
	h := g.book(2)
	for _, m := range g.members {
		m.stop()
	}

	var logSyncs atomic.Int64
	released := make(chan struct{})
	defer close(released)
	slow := errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData:
		case !strings.HasPrefix(op.Path, g.path(0, "log")):
			<-released
		case g.status(0).Incarnation == "":
			logSyncs.Add(1)
		}
		return nil
	})
	g.members[0].fault.Store(&slow)
	g.start(0)
	g.await("it to start", func() bool { return g.status(0).Incarnation != "" })
	if n := logSyncs.Load(); n > mostSyncs {
		t.Errorf("it waited for %d syncs of its log, want at most %d", n, mostSyncs)
	}

	g.start(2)
	g.awaitServing(0, 2)
	g.recall(h)
	g.book(2)
}
