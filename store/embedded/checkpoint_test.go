package embedded

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
)

func TestSlowTablesHoldBackNewWorkAndTheTrim(t *testing.T) {
	ctx, mem := t.Context(), vfs.NewCrashableMem()
	flushing, proceed, opened := make(chan struct{}, 100), make(chan struct{}), make(chan struct{})
	db := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		select {
		case <-opened:
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				flushing <- struct{}{}
				<-proceed
			}
		default:
		}
		return nil
	})), scripted)
	close(opened)
	defer close(proceed)
	bulky := both(add(1), func(tx *Tx) error { return tx.Put("filler", make([]byte, db.flushBytes)) })

	check(t, prepare(ctx, db, 1, add(100)))
	check(t, db.Update(ctx, "s", bulky))
	<-flushing
	for range backlogFlushes - 1 {
		check(t, errors.Join(db.Update(ctx, "s", bulky), db.log.Maintain()))
	}
	brief, cancel := context.WithTimeout(ctx, time.Millisecond)
	defer cancel()
	wantErr(t, prepare(brief, db, 2, add(1)), context.DeadlineExceeded)
	check(t, db.Commit(ctx, part(1)))

	// The first flush ends and makes room. Until the second does, only the log has the rest.
	proceed <- struct{}{}
	check(t, errors.Join(prepare(ctx, db, 2, add(1)), db.Sync(ctx), db.log.Maintain()))
	wantCount(t, open(t, mem.CrashClone(vfs.CrashCloneCfg{}), nil), "k", 100+backlogFlushes)
}

func TestAQuietStoreTrimsItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, mem := t.Context(), vfs.NewMem()
		db, err := Open("db", nil, WithFS(mem))
		check(t, err)
		defer db.Close()
		// This is all that an idle participant does to its store.
		for n := range uint32(3000) {
			check(t, errors.Join(db.Forget(ctx, []keelwright.Epoch{{Number: n}}), db.Sync(ctx)))
			time.Sleep(2 * time.Second)
		}
		names, err := mem.List("db/log")
		check(t, err)
		var size int64
		for _, name := range names {
			info, err := mem.Stat("db/log/" + name)
			check(t, err)
			size += info.Size()
		}
		if size > 4<<20 {
			t.Errorf("the log takes %d bytes", size)
		}
	})
}

func TestRestartsDoNotPileUpSegments(t *testing.T) {
	mem := vfs.NewMem()
	for range 10 {
		db := open(t, mem, nil)
		check(t, errors.Join(db.Update(t.Context(), "s", add(1)), db.Close()))
	}
	if names, err := mem.List("db/log"); err != nil || len(names) > 4 {
		t.Errorf("the log has the files %v: %v", names, err)
	}
	wantCount(t, open(t, mem, nil), "k", 10)
}

// Reading the ledger takes a checkpoint, which must not put off the rest of the upkeep.
func TestReadingTheLedgerOftenHoldsNoWorkBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := open(t, vfs.NewMem(), nil)
		filler := make([]byte, db.flushBytes/8)
		for i := range 16 * backlogFlushes {
			began := time.Now()
			check(t, db.Update(t.Context(), "s", func(tx *Tx) error { return tx.Put("filler", filler) }))
			if waited := time.Since(began); waited > 0 { // the clock moves only when all are asleep
				t.Fatalf("update %d waited %v for room, on a disk that takes no time", i, waited)
			}
			for _, err := range db.Ledger(0) {
				check(t, err)
			}
			time.Sleep(maintainEvery / 2)
		}
	})
}

func TestTheLogIsSealedSoonAfterTheLastSyncAndNotBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := vfs.NewMem()
		db, err := Open("db", nil, WithFS(mem))
		check(t, err)
		defer db.Close()
		work := func(syncs int) {
			for range syncs {
				time.Sleep(maintainEvery * 7 / 10)
				check(t, db.Update(t.Context(), "s", add(1)))
			}
		}
		work(30) // by which time the log has its spare
		manifest := string(contents(t, mem, "db/log/manifest"))
		if work(30); string(contents(t, mem, "db/log/manifest")) != manifest {
			t.Error("the log was sealed while it was in use")
		}
		if time.Sleep(checkpointEvery + 1); string(contents(t, mem, "db/log/manifest")) == manifest {
			t.Error("the idle log was not sealed")
		}
	})
}
