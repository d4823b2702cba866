package server_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/storage/archive"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

func (g *group) path(i int, elem ...string) string {
	return filepath.Join(g.members[i].profile.Server.Dir, filepath.Join(elem...))
}

// wipe stops a member, and brings it back as an operator would with a new disk.
func (g *group) wipe(i int) {
	g.members[i].stop()
	check(os.RemoveAll(g.path(i)))
	check(server.Rejoin(nil, g.members[i].profile))
	g.start(i)
}

// flipIDs damages a byte of every copy of a history's ids in some files.
func (g *group) flipIDs(pattern string, h history) {
	flipped := 0
	for _, path := range must(filepath.Glob(pattern)) {
		data := must(os.ReadFile(path))
		for id := range h {
			for i := bytes.Index(data, id[12:]); i >= 0; i = bytes.Index(data, id[12:]) {
				data[i] ^= 1
				flipped++
			}
		}
		check(os.WriteFile(path, data, 0o600))
	}
	if flipped == 0 {
		g.Fatalf("found nothing to damage in %s", pattern)
	}
}

// standIn has a member that has just recovered make up a majority with one other.
func (g *group) standIn(h history) {
	g.Helper()
	g.members[0].stop()
	g.recall(h)
	g.book(2)
}

func TestRejoinCopiesThePast(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	h := g.book(5)
	g.awaitLists(2, h)
	maps.Copy(h, g.book(5)) // their epochs are still open

	// Each disk in turn, so that in the end every answer has come by way of a copy.
	for _, i := range []int{2, 1, 0} {
		g.wipe(i)
		g.awaitServing(i)
		if disk := g.status(i).Disk; disk != "lost earlier state" {
			t.Errorf("acceptor %d says of its new disk: %s", i, disk)
		}
		g.recall(h)
		g.awaitLists(i, h)
	}
	g.standIn(h)
}

func TestADamagedLogIsSetAside(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*group, history){
		"flipped bits": func(g *group, h history) { g.flipIDs(g.path(2, "log", "*"), h) },
		"deleted":      func(g *group, _ history) { check(os.RemoveAll(g.path(2, "log"))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t)
			h := g.book(5)
			g.members[2].stop()
			harm(g, h)
			g.start(2)

			g.awaitLog(2, "the log is damaged")
			g.awaitServing(2)
			if disk := g.status(2).Disk; disk != "lost earlier state" {
				t.Errorf("it says of its disk: %s", disk)
			}
			if _, err := os.Stat(g.path(2, "log.set-aside")); name != "deleted" && err != nil {
				t.Errorf("the damaged log was not kept: %v", err)
			}
			g.awaitLists(2, h)
			g.standIn(h)
		})
	}
}

func TestALostArchiveIsCopiedAgain(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*group, history){
		"flipped bits":   func(g *group, h history) { g.flipIDs(g.path(2, "archive", "*.sst"), h) },
		"deleted":        func(g *group, _ history) { check(os.RemoveAll(g.path(2, "archive"))) },
		"tables deleted": func(g *group, _ history) { removeAll(g.path(2, "archive", "*.sst")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t)
			h := g.book(5)
			g.awaitLists(2, h)
			// The log has the lists too until it is trimmed, which a restart's new segment allows.
			// That takes two restarts, since a log begins by copying its last batch, which may hold a list.
			for range 2 {
				g.members[2].stop()
				g.start(2)
				g.awaitServing(2)
			}
			g.await("the lists to be in the archive alone", func() bool { return logLacks(g.path(2, "log"), h) })
			g.members[2].stop()
			harm(g, h)
			g.start(2)

			g.awaitLists(2, h)
			if name != "deleted" {
				g.awaitLog(2, "the archive is damaged")
				must(os.Stat(g.path(2, "archive.set-aside")))
			}
			g.await("it to count its disk as lost", func() bool { return g.status(2).Disk == "lost earlier state" })
			g.standIn(h)
		})
	}
}

func removeAll(pattern string) {
	for _, path := range must(filepath.Glob(pattern)) {
		check(os.Remove(path))
	}
}

// logLacks replays a copy of a log that is in use, and reports whether no record has any of the ids.
// To search its files would not do, since one that is kept for reuse holds its old records.
func logLacks(dir string, h history) bool {
	time.Sleep(250 * time.Millisecond) // a copy is megabytes, and trimming is seconds away
	fs := vfs.NewMem()
	if _, err := vfs.Clone(vfs.Default, fs, dir, "log"); err != nil {
		return false // it was trimmed meanwhile
	}
	log, err := wal.Open(fs, "log", wal.Options{}, func(_ uint64, record []byte) error {
		var m protocol.Message
		if new(wire.Decoder).Decode(record, func(decoded protocol.Message) { m = decoded }) == nil {
			if _, ok := m.(protocol.Request); ok { // a service's latest commits, from which no list can be made
				return nil
			}
		}
		for id := range h {
			if bytes.Contains(record, id[12:]) {
				return errors.New("it has one")
			}
		}
		return nil
	})
	return err == nil && log.Close() == nil
}

func TestAFailingDiskLeavesAndReturns(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		err error
		ops []errorfs.OpKind
	}{
		"failed sync": {syscall.EIO, []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}},
		"full disk":   {syscall.ENOSPC, []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t)
			h, incarnation := g.book(2), g.status(2).Incarnation
			fault := errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slices.Contains(c.ops, op.Kind) {
					return c.err
				}
				return nil
			})
			g.members[2].fault.Store(&fault)
			maps.Copy(h, g.book(2))
			g.awaitLog(2, "out of all quorums until it works again", c.err.Error())
			if st := g.status(2); st.Serving || !strings.Contains(st.Disk, c.err.Error()) {
				t.Errorf("its status is %+v", st)
			}

			g.members[0].stop()
			if id, err := g.client.Commit(g.within(time.Second), keelwright.Op{Service: "yard"}); err == nil || errors.Is(err, keelwright.ErrAborted) {
				t.Fatalf("%v was decided with one disk working: %v", id, err)
			}

			g.members[2].fault.Store(nil)
			g.awaitServing(1, 2)
			g.await("it to hear from its peers", func() bool { return g.status(2).Disk == "ok" })
			if g.status(2).Incarnation == incarnation {
				t.Error("it carried on as the same incarnation, whose last writes nobody can be sure of")
			}
			g.recall(h)
			g.book(2)
		})
	}
}

// brokenArchive has never been flushed, and fails once that has been found out.
type brokenArchive struct{ server.Archive }

func (brokenArchive) Put(uint64, uint32, []byte) error  { return syscall.EIO }
func (brokenArchive) Drop(uint64, uint32, uint32) error { return syscall.EIO }

func (brokenArchive) Get(series uint64, _ uint32) ([]byte, error) {
	if series == 0 {
		return nil, archive.ErrNotFound
	}
	return nil, syscall.EIO
}

func TestAStartThatTheArchiveInterruptsDoesNotGiveUpTheDisk(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	h := g.book(2)
	g.awaitLists(2, h)
	g.members[2].stop()

	_, err := server.OpenIncarnation(0, server.IncarnationConfig{
		Acceptor:  acceptor.Config{Self: 2, Size: 3, Layout: g.members[2].profile.Layout(), Epochs: acceptor.DefaultEpochs, Rand: rand.New(rand.NewPCG(1, 2))},
		Transport: transport.Config{TLS: &tls.Config{}},
		FS:        vfs.Default, LogDir: g.path(2, "log"), Archive: brokenArchive{},
	})
	if !errors.Is(err, syscall.EIO) {
		t.Fatalf("the start ended with %v", err)
	}

	g.start(2)
	g.awaitServing(2)
	if log := g.members[2].log.String(); strings.Contains(log, "this disk is older") {
		t.Errorf("its disk has lost nothing, and its log says:\n%s", log)
	}
	g.recall(h)
}

// garbledArchive has never been flushed. It takes writes, and returns lists that cannot be decoded.
type garbledArchive struct {
	brokenArchive
	marked bool
}

func (a *garbledArchive) Put(series uint64, _ uint32, _ []byte) error {
	a.marked = a.marked || series == 0
	return nil
}

func (*garbledArchive) Get(series uint64, _ uint32) ([]byte, error) {
	if series == 0 {
		return nil, archive.ErrNotFound
	}
	return []byte{0xff}, nil
}

func TestAFailedStartDoesNotMarkTheArchiveAsTheLogs(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.awaitLists(2, g.book(2))
	g.members[2].stop()

	lists := new(garbledArchive)
	_, err := server.OpenIncarnation(0, server.IncarnationConfig{
		Acceptor:  acceptor.Config{Self: 2, Size: 3, Layout: g.members[2].profile.Layout(), Epochs: acceptor.DefaultEpochs, Rand: rand.New(rand.NewPCG(1, 2))},
		Transport: transport.Config{TLS: &tls.Config{}},
		FS:        vfs.Default, LogDir: g.path(2, "log"), Archive: lists,
	})
	if err == nil || lists.marked {
		t.Errorf("the start ended with %v, and marked the archive: %t", err, lists.marked)
	}
}

// staleMajority commits through acceptors 0 and 2 alone, and leaves only 1 running. It returns
// the id, and a copy of acceptor 2's directory from before it.
func (g *group) staleMajority() (id keelwright.ID, backup string) {
	g.members[2].stop()
	backup = g.Join("backup")
	check(os.CopyFS(backup, os.DirFS(g.path(2))))
	g.start(2)
	g.awaitServing(2)
	g.members[1].stop()
	tx := g.beginAt(2) // so its series names this incarnation
	check(g.client.Submit(g.within(settleLimit), tx))
	g.members[0].stop()
	g.members[2].stop()
	g.start(1)
	return tx.ID(), backup
}

// beginAt makes a transaction in a member's current series. A client that prefers another member
// chooses this one only when it explores, which is rare, so it takes many tries.
func (g *group) beginAt(i int) (tx *keelwright.Transaction) {
	g.await("an id in the right series", func() bool {
		epoch := g.status(i).Epoch
		for range 1000 {
			var err error
			if tx, err = g.client.Begin(g.Context(), keelwright.Op{Service: "yard"}); err != nil {
				return false
			} else if strings.HasPrefix(epoch, tx.ID().String()[:16]) {
				return true
			}
		}
		return false
	})
	return tx
}

// A commit is on disks 0 and 2, and 0 is away. Whether 1 and 2 may answer depends on 2's disk.
func TestABareMajorityWithARestartedMember(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		disk string
		want keelwright.Outcome
	}{
		"whole disk": {"whole", keelwright.Committed},
		"old disk":   {"old", keelwright.Unknown},
		"empty disk": {"empty", keelwright.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t)
			id, backup := g.staleMajority()
			switch c.disk {
			case "empty":
				g.wipe(2)
			case "old":
				check(errors.Join(os.RemoveAll(g.path(2)), os.Rename(backup, g.path(2))))
				fallthrough
			default:
				g.start(2)
			}
			if got, err := g.client.Lookup(g.within(settleLimit), id); got != c.want {
				t.Errorf("got %v (%v), want %v", got, err, c.want)
			}
			g.book(1) // new transactions owe nothing to the old disk

			g.start(0)
			g.recall(history{id: keelwright.Committed})
		})
	}
}

// docs/guides/runbook.md: an acceptor whose disk fails "returns by itself when the disk works again". That must hold
// whichever call fails, even one whose error Pebble reports as its own.
func TestAFailedStatfsDeletesNoArchive(t *testing.T) {
	t.Parallel()
	for name, failing := range map[string]errorfs.OpKind{"control: syncs fail": errorfs.OpFileSync, "statfs fails": errorfs.OpGetDiskUsage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t)
			h := g.book(2)
			for i := range g.members {
				g.awaitLists(i, h)
			}
			g.book(100) // so that the logs move on to new segments
			for i := range g.members {
				g.await("the lists to be in the archive alone", func() bool { return logLacks(g.path(i, "log"), h) })
			}

			// The storage under all three volumes is in trouble for six seconds, and loses nothing.
			fault := errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == failing {
					return syscall.EIO
				}
				return nil
			})
			for _, m := range g.members {
				m.fault.Store(&fault)
			}
			time.Sleep(6 * time.Second)
			for _, m := range g.members {
				m.fault.Store(nil)
			}
			g.awaitServing(0, 1, 2)
			for id, want := range h {
				if got, _ := g.client.Lookup(g.within(2*settleLimit), id); got != want {
					t.Fatalf("a transaction was %v, and is now %v, with every acceptor serving; one says of its disk: %s", want, got, g.status(0).Disk)
				}
			}
		})
	}
}
