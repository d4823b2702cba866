package embedded

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
)

const accounts, opening = 24, 3

func seed(tx *Tx) (err error) {
	for a := range accounts {
		err = errors.Join(err, tx.Add(strconv.Itoa(a), opening))
	}
	return err
}

// transfer moves a unit between two accounts that follow from n, a third of them under a lock.
func transfer(n uint64) func(*Tx) error {
	from, to := route(n)
	return func(tx *Tx) error {
		tx.Record(nil)
		if n%3 == 0 {
			if err := tx.Lock(from); err != nil {
				return err
			}
		}
		return errors.Join(tx.Take(from, 1), tx.Add(to, 1))
	}
}

func route(n uint64) (from, to string) {
	random := rand.New(rand.NewPCG(n, 0))
	return strconv.Itoa(random.IntN(accounts)), strconv.Itoa(random.IntN(accounts))
}

// audit plays the acceptors after a crash: it commits the held parts that were decided so, and
// aborts the rest. Then each decided part must be applied once, and the books must follow.
func audit(t *testing.T, db *DB, decided map[keelwright.Part]uint64) {
	t.Helper()
	ctx := t.Context()
	held, err := db.Held(ctx)
	check(t, err)
	for _, p := range held {
		if _, ok := decided[p]; ok {
			check(t, db.Commit(ctx, p))
		} else {
			check(t, db.Abort(ctx, p))
		}
	}
	moved := map[string]int64{}
	for p, n := range decided {
		if err := prepare(ctx, db, n, transfer(n)); !errors.Is(err, keelwright.ErrForgotten) {
			check(t, err)
		}
		check(t, db.Commit(ctx, p))
		from, to := route(n)
		moved[from]--
		moved[to]++
	}
	applied := map[keelwright.Part]bool{}
	for _, e := range entries(t, db, 0) {
		if _, ok := decided[e.Part]; !ok || applied[e.Part] {
			t.Fatalf("%v was applied twice, or without a decision", e.Part)
		}
		applied[e.Part] = true
	}
	if len(applied) != len(decided) {
		t.Fatalf("%d parts were applied, of %d committed", len(applied), len(decided))
	}
	for a := range accounts {
		key := strconv.Itoa(a)
		wantCount(t, db, key, opening+moved[key])
		if opening+moved[key] < 0 {
			t.Fatalf("account %s was oversold", key)
		}
	}
}

func TestPowerCutsUnderLoad(t *testing.T) {
	const rounds, workers, perRound = 12, 8, 400
	ctx, fs, random := t.Context(), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	db := open(t, fs, scripted)
	check(t, db.Update(ctx, "s", seed))
	decided := map[keelwright.Part]uint64{}
	var next atomic.Uint64
	for range rounds {
		var mu sync.Mutex
		var crashed *vfs.MemFS // nothing is decided once this is set
		var wg sync.WaitGroup
		end, flushAt := next.Load()+perRound, next.Load()+random.Uint64N(perRound)
		work := func(n uint64) error {
			switch n {
			case flushAt:
				return errors.Join(db.Forget(ctx, []keelwright.Epoch{{Number: uint32(max(n/100, 2) - 2)}}), db.flushAndFree())
			case end:
				mu.Lock()
				defer mu.Unlock()
				crashed = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				return nil
			}
			err := prepare(ctx, db, n, transfer(n))
			if errors.Is(err, keelwright.ErrConflict) || errors.Is(err, keelwright.ErrDeclined) || errors.Is(err, keelwright.ErrForgotten) {
				return nil
			}
			if err = errors.Join(err, db.Sync(ctx)); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if crashed != nil || n%5 == 0 {
				return db.Abort(ctx, part(n))
			}
			decided[part(n)] = n
			return db.Commit(ctx, part(n))
		}
		for range workers {
			wg.Go(func() {
				for n := next.Add(1); n <= end; n = next.Add(1) {
					if err := work(n); err != nil {
						t.Error(err)
					}
				}
			})
		}
		wg.Wait()
		check(t, db.Close())
		fs = crashed
		db = open(t, fs, scripted)
		audit(t, db, decided)
	}
	if len(decided) < rounds*perRound/20 {
		t.Errorf("only %d parts committed", len(decided))
	}
}

// TestPowerCutBeforeEveryWrite covers creation, checkpoints, trims, closing and recovery itself.
func TestPowerCutBeforeEveryWrite(t *testing.T) {
	type crash struct {
		fs     *vfs.MemFS
		seeded bool
		parts  uint64 // decided
	}
	var (
		mu      sync.Mutex
		now     crash
		crashes []crash
	)
	ctx, mem, random := t.Context(), vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			now.fs = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			crashes = append(crashes, now)
		}
		return nil
	}))
	decide := func(parts uint64) {
		mu.Lock()
		defer mu.Unlock()
		now.seeded, now.parts = true, parts
	}
	db := open(t, fs, scripted)
	check(t, db.Update(ctx, "s", seed))
	decide(0)
	for n := uint64(1); n <= 4; n++ {
		check(t, errors.Join(prepare(ctx, db, n, transfer(n)), db.Sync(ctx)))
		decide(n)
		if n == 2 {
			check(t, db.Close())
			db = open(t, fs, scripted)
		} else {
			check(t, db.flushAndFree())
		}
		check(t, db.Commit(ctx, part(n)))
	}
	check(t, db.Close())

	for i, c := range crashes {
		db, err := Open("db", scripted, WithFS(c.fs), small)
		if err != nil {
			t.Fatalf("before write %d: %v\n%s", i, err, c.fs)
		}
		if c.seeded {
			decided := map[keelwright.Part]uint64{}
			for n := uint64(1); n <= c.parts; n++ {
				decided[part(n)] = n
			}
			audit(t, db, decided)
		}
		check(t, db.Close())
	}
}
