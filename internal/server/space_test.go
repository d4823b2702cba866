package server_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
)

// A volume is the real file system, which a test can have say that it is nearly full.
type volume struct {
	vfs.FS
	free *atomic.Uint64
}

func (v volume) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if free := v.free.Load(); free > 0 {
		return vfs.DiskUsage{AvailBytes: free, TotalBytes: 20 << 30, UsedBytes: 20<<30 - free}, nil
	}
	return v.FS.GetDiskUsage(path)
}

// Nothing is pruned while an acceptor is away. If the others' disks filled, the group would stop with locks held.
func TestNewWorkIsRefusedBeforeADiskThatTheMajorityNeedsFills(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.awaitLinks(0, 2) // each may be serving with member 1 alone
	g.members[1].free.Store(100 << 20)
	g.awaitLog(1, "nearly full")
	h := g.book(2) // the control: the other two are a majority

	g.members[2].stop()
	g.await("a refusal as busy", func() bool {
		_, err := g.client.Commit(g.within(2*time.Second), keelwright.Op{Service: "yard"})
		refusal, refused := errors.AsType[*keelwright.RefusedError](err)
		return refused && refusal.Cause == keelwright.CauseBusy
	})
	g.recall(h)

	// A transaction that was saved elsewhere cannot be refused, and still gets its answer.
	var saved keelwright.Transaction
	check(saved.UnmarshalBinary(must(g.beginAt(0).MarshalBinary())))
	if err := g.client.Submit(g.within(settleLimit), &saved); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("a saved transaction: %v", err)
	}

	g.members[1].free.Store(10 << 30)
	g.awaitLog(1, "has room again")
	g.await("a commit", func() bool {
		_, err := g.client.Commit(g.within(settleLimit), keelwright.Op{Service: "yard"})
		return err == nil
	})
}
