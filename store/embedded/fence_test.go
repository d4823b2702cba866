package embedded

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/steps"
)

func residentEpochs(db *DB) int {
	db.mu.Lock()
	defer db.mu.Unlock()
	return len(db.fence.epochs)
}

// fate is how the tests below end part n.
func fate(n uint64) keelwright.PartState {
	if n%3 == 0 {
		return keelwright.PartVetoed
	}
	return keelwright.PartCommitted
}

func decide(t *testing.T, db *DB, n uint64) error {
	if fate(n) == keelwright.PartVetoed {
		_, err := db.Recover(t.Context(), part(n), keelwright.Register{})
		return err
	}
	return errors.Join(prepare(t.Context(), db, n, add(1)), db.Commit(t.Context(), part(n)))
}

// wantFenced does not stop the test, so any goroutine may call it.
func wantFenced(t *testing.T, db *DB, n uint64) {
	t.Helper()
	want := map[keelwright.PartState]error{keelwright.PartVetoed: keelwright.ErrVetoed}[fate(n)]
	ran := false
	err := prepare(t.Context(), db, n, func(*Tx) error { ran = true; return nil })
	got, recoverErr := db.Recover(t.Context(), part(n), keelwright.Register{})
	if ran || !errors.Is(err, want) || recoverErr != nil || got.State != fate(n) {
		t.Errorf("part %d, in state %d: the handler ran: %v, Prepare = %v, Recover = %+v, %v", n, fate(n), ran, err, got, recoverErr)
	}
}

func TestTheFenceIsBoundedInMemoryWhileFloorsDoNotRise(t *testing.T) {
	const epochs, straggler = 40, 1
	ctx, fs := t.Context(), vfs.NewCrashableMem()
	db := open(t, fs, scripted)
	wantBounded := func() {
		t.Helper()
		if n := residentEpochs(db); n > smallFenceEpochs+1 {
			t.Fatalf("%d epochs are in memory", n)
		}
	}
	check(t, prepare(ctx, db, straggler, add(1)))
	for n := uint64(2); n < epochs*100; n++ {
		check(t, decide(t, db, n))
		if n%100 == 99 {
			check(t, db.flush())
			wantBounded()
		}
	}
	// This adds to an epoch that has left memory, which must not hide the rest of it.
	check(t, errors.Join(db.Commit(ctx, part(straggler)), db.Sync(ctx)))
	for range 2 {
		for n := uint64(1); n < epochs*100; n++ {
			wantFenced(t, db, n)
			wantBounded()
		}
		check(t, db.flush())
		db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), scripted)
		wantBounded()
	}

	check(t, errors.Join(db.Forget(ctx, []keelwright.Epoch{{Number: epochs - 1}}), db.flush()))
	for _, want := range []error{nil, nil, keelwright.ErrForgotten} { // a minute passes each time
		db.age.since = time.Now().Add(-ageStep)
		check(t, errors.Join(db.ExpireClaims(steps.Retentions{Cluster: ageStep, Keys: time.Hour}.Attach(ctx)), db.flush()))
		if err := db.Confirm(ctx, part(straggler)); !errors.Is(err, want) {
			t.Fatalf("below the floor, Confirm = %v, want %v", err, want)
		}
	}
	check(t, db.tables.scan([]byte{keyFence}, func(key, value *decoder) error {
		if e := key.epoch(); e.Number != epochs-1 {
			t.Errorf("the tables still have epoch %d", e.Number)
		}
		key.rest, value.rest = nil, nil
		return nil
	}))
	wantFenced(t, db, epochs*100-1)
}

func TestAnEpochStaysInMemoryUntilTheTablesHaveIt(t *testing.T) {
	db := open(t, vfs.NewMem(), scripted)
	db.checkpointer.Lock()
	defer db.checkpointer.Unlock()
	for _, sealed := range []bool{false, true} {
		for n := uint64(0); n < 2000; n += 100 {
			check(t, decide(t, db, n+1))
		}
		if sealed { // as while a checkpoint waits for the log
			cp, _ := db.freezeCheckpoint()
			defer func() { check(t, errors.Join(db.Sync(t.Context()), db.tables.write(cp))) }()
			check(t, decide(t, db, 5000))
		}
		for n := uint64(0); n < 2000; n += 100 {
			wantFenced(t, db, n+1)
		}
	}
}

func TestEpochsComeAndGoUnderConcurrentCalls(t *testing.T) {
	const workers, epochs = 8, 20
	db := open(t, vfs.NewMem(), scripted)
	var wg sync.WaitGroup
	for w := range uint64(workers) {
		wg.Go(func() {
			for i := range uint64(10 * epochs) {
				name := func(i uint64) uint64 { return i%epochs*100 + i/epochs*workers + w }
				_, err := db.writeBehind()
				if err := errors.Join(err, decide(t, db, name(i))); err != nil {
					t.Error(err)
				}
				wantFenced(t, db, name(i/2))
				wantFenced(t, db, name(i))
			}
		})
	}
	wg.Wait()
}

// A new epoch is not looked for in the tables. These end at different epochs, in series that are next to each other or the last.
func TestNoEpochThatHasAPartIsTakenForNew(t *testing.T) {
	ctx, fs := t.Context(), vfs.NewCrashableMem()
	db := open(t, fs, scripted)
	lastOf := map[uint64]uint32{0: 0, 1: 7, 2: 3, math.MaxUint64: 5}
	partIn := func(series uint64, number uint32) keelwright.Part {
		p := part(uint64(number) * 100)
		binary.BigEndian.PutUint64(p.Tx[:], series)
		return p
	}
	for series, last := range lastOf {
		for _, number := range []uint32{last, 0} {
			_, err := db.Recover(ctx, partIn(series, number), keelwright.Register{})
			check(t, errors.Join(err, db.flush()))
		}
	}
	db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), scripted)
	ctx = context.WithValue(ctx, scriptKey{}, add(1))
	for series, last := range lastOf {
		db.mu.Lock()
		nextIsNew := db.fence.isNew(partIn(series, last+1).Tx.Epoch())
		if db.mu.Unlock(); !nextIsNew {
			t.Errorf("epoch %d of series %d would be looked for", last+1, series)
		}
		for number, want := range map[uint32]error{last + 1: nil, last: keelwright.ErrVetoed} {
			if err := db.Prepare(ctx, keelwright.Request{Part: partIn(series, number)}); !errors.Is(err, want) {
				t.Errorf("in epoch %d of series %d, Prepare = %v, want %v", number, series, err, want)
			}
		}
	}
}
