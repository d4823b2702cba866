package embedded

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
)

func take(n int64) func(*Tx) error { return func(tx *Tx) error { return tx.Take("k", n) } }
func add(n int64) func(*Tx) error  { return func(tx *Tx) error { return tx.Add("k", n) } }
func lock(tx *Tx) error            { return tx.Lock("k") }

func takeDownTo(n, floor int64) func(*Tx) error {
	return func(tx *Tx) error { return tx.TakeDownTo("k", n, floor) }
}

func both(f, g func(*Tx) error) func(*Tx) error {
	return func(tx *Tx) error {
		if err := f(tx); err != nil {
			return err
		}
		return g(tx)
	}
}

func TestEscrow(t *testing.T) {
	conflict, declined := keelwright.ErrConflict, keelwright.ErrDeclined
	for _, c := range []struct {
		name      string
		held, try func(*Tx) error // on a count of 10
		want      error
		after     int64 // once both are committed
	}{
		{"holders share", take(4), take(6), nil, 0},
		{"held by others", take(4), take(7), conflict, 6},
		{"sold out", take(4), take(11), declined, 6},
		{"a pending addition is not stock", add(5), take(12), conflict, 15},
		{"sold out despite an addition", add(5), take(16), declined, 15},
		{"its own addition is stock", take(10), both(add(5), take(5)), nil, 0},
		{"its own taking counts", take(0), both(take(6), take(6)), declined, 10},
		{"a reserve", take(1), takeDownTo(8, 3), declined, 9},
		{"an overdraft", takeDownTo(10, -7), takeDownTo(7, math.MinInt64), nil, -7},
		{"an overdraft past another's floor", take(10), takeDownTo(7, math.MinInt64), conflict, 0},
		{"an impossible floor", take(0), takeDownTo(1, math.MaxInt64), declined, 10},
		{"overflow", take(0), add(MaxCount), declined, 10},
		{"possible overflow", add(MaxCount - 10), add(1), conflict, MaxCount},
		{"a lock excludes escrow", lock, take(1), conflict, 10},
		{"escrow excludes a lock", take(1), lock, conflict, 9},
		{"escrow excludes an upgrade", take(1), both(take(1), lock), conflict, 9},
		{"a sole holder upgrades", both(take(1), lock), take(1), conflict, 9},
	} {
		t.Run(c.name, func(t *testing.T) {
			ctx, fs := t.Context(), vfs.NewCrashableMem()
			db := open(t, fs, scripted)
			check(t, db.Update(ctx, "s", add(10)))
			check(t, prepare(ctx, db, 2, c.held))
			check(t, db.Sync(ctx))
			for _, db := range []*DB{db, open(t, fs.CrashClone(vfs.CrashCloneCfg{}), scripted)} {
				wantErr(t, prepare(ctx, db, 1, c.try), c.want)
				if err := db.Commit(ctx, part(1)); c.want == nil {
					check(t, err)
				} else {
					wantErr(t, err, keelwright.ErrLost)
				}
				check(t, db.Commit(ctx, part(2)))
				wantCount(t, db, "k", c.after)
			}
		})
	}
}

func TestValues(t *testing.T) {
	ctx, fs := t.Context(), vfs.NewCrashableMem()
	db := open(t, fs, scripted)
	check(t, db.Update(ctx, "s", func(tx *Tx) error {
		return errors.Join(tx.Put("kept", []byte("old")), tx.Put("gone", []byte("old")), tx.Add("gone", 3))
	}))
	check(t, db.flushAndFree())
	want := map[string][]byte{"kept": []byte("old"), "gone": nil, "new": []byte("new"), "empty": {}, "never": nil}
	wantValues := func(get func(key string) ([]byte, error)) {
		t.Helper()
		for key, value := range want {
			got, err := get(key)
			check(t, err)
			if !bytes.Equal(got, value) || (got == nil) != (value == nil) {
				t.Fatalf("%s is %#v, want %#v", key, got, value)
			}
			clear(got) // it must be the caller's own
		}
	}
	check(t, prepare(ctx, db, 1, func(tx *Tx) error {
		buffer := []byte("new")
		err := errors.Join(tx.Delete("gone"), tx.Put("new", buffer), tx.Put("empty", nil))
		clear(buffer)
		wantValues(tx.Get)
		return err
	}))
	if got, _ := db.Get("s", "new"); got != nil {
		t.Fatal("a held value is visible")
	}
	check(t, db.Sync(ctx))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	db = open(t, fs, nil)
	check(t, db.Commit(ctx, part(1)))
	for range 2 {
		wantValues(func(key string) ([]byte, error) { return db.Get("s", key) })
		wantCount(t, db, "gone", 3)
		check(t, db.Close())
		db = open(t, fs, nil)
	}
}

func TestMisuseCostsOnlyThatTransaction(t *testing.T) {
	ctx := t.Context()
	db := open(t, vfs.NewMem(), scripted)
	for name, f := range map[string]func(*Tx) error{
		"negative take": take(-1),
		"negative add":  add(-1),
		"too large":     func(tx *Tx) error { return tx.Put("k", make([]byte, MaxTxBytes)) },
	} {
		if prepare(ctx, db, 1, f) == nil {
			t.Fatalf("%s: prepared", name)
		}
	}
	var leaked *Tx
	check(t, prepare(ctx, db, 1, func(tx *Tx) error { leaked = tx; return nil }))
	wantErr(t, lock(leaked), errTxOver)
	check(t, db.Update(ctx, "s", lock))
}

// A finished part's memory goes to the next one.
func TestATxThatAHandlerHasKeptCannotReachALaterPart(t *testing.T) {
	ctx := t.Context()
	db := open(t, vfs.NewMem(), scripted)
	var kept *Tx
	check(t, prepare(ctx, db, 1, func(tx *Tx) error { kept = tx; return tx.Add("k", 1) }))
	check(t, db.Commit(ctx, part(1)))
	check(t, prepare(ctx, db, 2, func(tx *Tx) error {
		wantErr(t, kept.Add("k", 100), errTxOver)
		return tx.Add("k", 10)
	}))
	check(t, db.Commit(ctx, part(2)))
	if n, err := db.Count("s", "k"); n != 11 {
		t.Errorf("the count is %d, want 11: %v", n, err)
	}
}

func TestACheckpointKeepsTheRecordOfAPartThatEndsBeforeItIsWritten(t *testing.T) {
	ctx := t.Context()
	db := open(t, vfs.NewMem(), scripted)
	db.checkpointer.Lock()
	defer db.checkpointer.Unlock()
	check(t, prepare(ctx, db, 1, add(1)))
	cp, _ := db.freezeCheckpoint()
	record := cp.writes[0].value
	before := string(record)
	check(t, db.Commit(ctx, part(1)))
	check(t, prepare(ctx, db, 2, add(2)))
	if before[0] != recordPrepare || string(record) != before {
		t.Errorf("the checkpoint had %q, and would write %q", before, record)
	}
}

func TestFloorThatRisesDuringTheHandler(t *testing.T) {
	ctx := t.Context()
	db := open(t, vfs.NewMem(), scripted)
	wantErr(t, prepare(ctx, db, 1, both(lock, func(*Tx) error {
		return db.Forget(ctx, []keelwright.Epoch{{Number: 1}})
	})), keelwright.ErrForgotten)
	check(t, prepare(ctx, db, 100, lock))
}

func TestForgottenStateIsFreed(t *testing.T) {
	const parts = 1000
	ctx, fs := t.Context(), vfs.NewMem()
	db := open(t, fs, scripted)
	for n := range uint64(parts) {
		check(t, prepare(ctx, db, n, func(tx *Tx) error { return tx.Add(strconv.Itoa(int(n%500)), 1) }))
		check(t, db.Commit(ctx, part(n)))
		if n%30 == 0 {
			check(t, db.flushAndFree())
		}
	}
	if db.rows.byName.count > 100 {
		t.Errorf("%d rows in a cache for 8, with at most 30 changed", db.rows.byName.count)
	}
	check(t, db.Forget(ctx, []keelwright.Epoch{{Number: 9}}))
	for range 2 {
		for n := uint64(0); n < parts; n += 100 {
			check(t, db.Commit(ctx, part(n))) // the fence is read when it is wanted
		}
		if len(db.fence.epochs) != 1 {
			t.Errorf("%d epochs in the fence, want 1", len(db.fence.epochs))
		}
		for key := range 500 {
			wantCount(t, db, strconv.Itoa(key), 2)
		}
		check(t, db.Close())
		db = open(t, fs, scripted)
	}
}

func TestLedger(t *testing.T) {
	const parts = 400 // several chunks
	ctx, fs := t.Context(), vfs.NewCrashableMem()
	db := open(t, fs, scripted)
	var want []Entry
	for n := range uint64(parts) {
		data := bytes.Repeat([]byte{byte(n)}, int(n))
		check(t, prepare(ctx, db, n, func(tx *Tx) error { tx.Record(data); return nil }))
		if n%7 == 6 {
			check(t, db.Abort(ctx, part(n)))
		} else {
			check(t, db.Commit(ctx, part(n)))
			want = append(want, Entry{uint64(len(want) + 1), part(n), data})
		}
	}
	wantFrom := func(db *DB, from int) {
		t.Helper()
		if !slices.EqualFunc(entries(t, db, uint64(from)), want[max(from, 1)-1:], func(a, b Entry) bool {
			return a.Index == b.Index && a.Part == b.Part && bytes.Equal(a.Data, b.Data)
		}) {
			t.Fatalf("wrong entries from %d", from)
		}
	}
	for _, from := range []int{0, 1, 2, 300, len(want), len(want) + 1} {
		wantFrom(db, from)
	}
	wantFrom(open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil), 0) // what was yielded is durable
	check(t, db.TrimLedger(300))
	wantFrom(db, 300)
	if entries(t, db, 0)[0].Index == 1 {
		t.Error("nothing was trimmed")
	}
}

func entries(t *testing.T, db *DB, from uint64) (all []Entry) {
	t.Helper()
	for e, err := range db.Ledger(from) {
		check(t, err)
		all = append(all, e)
	}
	return all
}
