package server_test

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
)

// docs/guides/sizing.md allows 0.5 GB for the log. An epoch in which one transaction waits cannot be
// spilled, and must not keep the log from being trimmed, since each sync takes 4 KiB of it.
func TestTheLogStaysSmallWhileOneTransactionWaits(t *testing.T) {
	// The wait is the second in the table of docs/concepts/guarantees.md: an acceptor is away, and a client
	// looks up an id whose first service is not running.
	lookUp := func(g *group) {
		id := keelwright.ID(protocol.Mint(protocol.IDFromBytes(g.beginAt(0).ID()).Epoch, [16]byte{1}, []protocol.Op{{Service: "customs"}}).Bytes())
		go g.client.Lookup(g.Context(), id)
	}
	t.Run("control: an acceptor is away", func(t *testing.T) {
		t.Parallel()
		g := startGroup(t)
		g.members[2].stop()
		wantSmallLogs(g, 0, 1)
	})
	t.Run("an acceptor is away, and one lookup waits", func(t *testing.T) {
		t.Parallel()
		g := startGroup(t)
		g.members[2].stop()
		lookUp(g)
		wantSmallLogs(g, 0, 1)
	})
}

// wantSmallLogs commits transactions, two at a time, until a log has outgrown its allowance or all
// have stayed level for 20 s.
func wantSmallLogs(g *group, members ...int) {
	const allowed, level = 500_000_000, 10_000_000
	ctx, cancel := context.WithTimeout(g.Context(), 5*time.Minute)
	var booked atomic.Int64
	var bookers sync.WaitGroup
	defer bookers.Wait()
	defer cancel()
	for range 2 {
		bookers.Go(func() {
			for ctx.Err() == nil {
				if _, err := g.client.Commit(ctx, keelwright.Op{Service: "yard"}); err == nil {
					booked.Add(1)
				}
			}
		})
	}
	var most, before int64
	var story []string
	for began := time.Now(); ctx.Err() == nil && most <= allowed && (most == 0 || most > before+level); {
		before = most
		time.Sleep(20 * time.Second)
		var sizes []int64
		for _, i := range members {
			size := sizeOfFolder(g.path(i, "log"))
			most, sizes = max(most, size), append(sizes, size/1e6)
		}
		story = append(story, fmt.Sprintf("after %2.0f s and %6d commits the logs have %v MB", time.Since(began).Seconds(), booked.Load(), sizes))
	}
	if g.Log("\n" + strings.Join(story, "\n")); most > before+level {
		g.Errorf("a log takes %d MB, and is still growing; the guide to sizing allows %d MB", most/1e6, allowed/1_000_000)
	}
}

func sizeOfFolder(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
