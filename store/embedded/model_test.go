package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
)

// A modelTx is what the model knows of some open work, or of a held part.
type modelTx struct {
	work   keelwright.Work
	n      uint64 // of its part, once it is held
	modes  map[string]mode
	deltas map[string]int64
	needs  map[string]int64 // the least count from which its takes keep to their floors
	values map[string][]byte
	ledger []string
}

// This interleaves steps, outcomes, checkpoints and crashes at random.
func TestTheStoreAgreesWithASequentialModel(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runAgainstModel(t, rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

func runAgainstModel(t *testing.T, r *rand.Rand) {
	fs := vfs.NewCrashableMem()
	db := open(t, fs, scripted)
	counts, values := map[string]int64{}, map[string][]byte{}
	var live []*modelTx
	var ledger []string
	var committed []uint64
	var parts uint64
	amounts := []int64{0, 1, 2, 3, 7, MaxCount / 2, MaxCount - 1, MaxCount}
	floors := []int64{0, 0, 0, 2, -5, -MaxCount, -1 << 63, 1<<63 - 1}
	drop := func(m *modelTx) { live = slices.DeleteFunc(live, func(x *modelTx) bool { return x == m }) }
	cancelled, cancel := context.WithCancel(t.Context()) // so that nobody waits for a lock
	cancel()
	for step := range 1500 {
		if len(live) < 2 || len(live) < 6 && r.IntN(5) == 0 {
			work, err := db.Begin(t.Context(), "s", keelwright.WorkInfo{Priority: r.Uint64()})
			check(t, err)
			live = append(live, &modelTx{work: work, modes: map[string]mode{}, deltas: map[string]int64{}, needs: map[string]int64{}, values: map[string][]byte{}})
		}
		m := live[r.IntN(len(live))]
		switch dice := r.IntN(100); {
		case dice == 0:
			check(t, db.Sync(t.Context()))
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			db = open(t, fs, scripted)
			live = slices.DeleteFunc(live, func(x *modelTx) bool { return x.n == 0 })
		case dice < 4:
			check(t, db.flushAndFree())
		case dice < 8 && len(committed) > 0: // a late repeat
			n := committed[r.IntN(len(committed))]
			check(t, prepare(t.Context(), db, n, func(*Tx) error { return errors.New("the handler ran again") }))
			check(t, db.Commit(t.Context(), part(n)))
		case m.n != 0 && dice < 20:
			check(t, db.Abort(t.Context(), part(m.n)))
			drop(m)
		case m.n != 0 && dice < 60:
			check(t, db.Commit(t.Context(), part(m.n)))
			for key, delta := range m.deltas {
				counts[key] += delta
			}
			maps.Copy(values, m.values)
			ledger, committed = append(ledger, m.ledger...), append(committed, m.n)
			drop(m)
		case m.n != 0:
		case dice < 12:
			m.work.Discard()
			drop(m)
		case dice < 35:
			parts += 7
			m.n = parts
			check(t, m.work.Prepare(t.Context(), keelwright.Request{Part: part(m.n)}))
		default:
			key, op := fmt.Sprint("k", r.IntN(1+r.IntN(20))), r.IntN(8)
			n, floor, wants := amounts[r.IntN(len(amounts))], floors[r.IntN(len(floors))], exclusive
			if op >= 4 {
				wants = shared
			}
			least, most, fits := counts[key]+m.deltas[key], counts[key]+m.deltas[key], true
			for _, other := range live {
				if other != m {
					least, most = least+min(other.deltas[key], 0), most+max(other.deltas[key], 0)
					fits = fits && (other.modes[key] == unheld || other.modes[key] == shared && wants == shared)
				}
			}
			value, written := m.values[key]
			if !written {
				value = values[key]
			}
			var want error
			err := m.work.Call(context.WithValue(cancelled, scriptKey{}, func(tx *Tx) error {
				switch op {
				case 0:
					got, err := tx.Get(key)
					if err == nil && (!bytes.Equal(got, value) || (got == nil) != (value == nil)) {
						t.Fatalf("step %d: Get = %q, want %q", step, got, value)
					}
					return err
				case 1:
					got, err := tx.Count(key)
					if err == nil && got != least {
						t.Fatalf("step %d: Count = %d, want %d", step, got, least)
					}
					return err
				case 2:
					m.values[key], m.ledger = bytes.Repeat([]byte{byte(step)}, r.IntN(3)), append(m.ledger, fmt.Sprint(step))
					tx.Record(fmt.Append(nil, step))
					return tx.Put(key, m.values[key])
				case 3:
					m.values[key] = nil
					return tx.Delete(key)
				case 4, 5:
					if m.deltas[key] += n; least+n > MaxCount {
						want = keelwright.ErrDeclined
					} else if most+n > MaxCount {
						want = keelwright.ErrConflict
					}
					return tx.Add(key, n)
				}
				if m.deltas[key] -= n; most-n < max(floor, -MaxCount) {
					want = keelwright.ErrDeclined
				} else if least-n < max(floor, -MaxCount) {
					want = keelwright.ErrConflict
				}
				for _, taker := range live { // each must keep to its floors even if it comes after all the others
					left := counts[key]
					for _, other := range live {
						if other != taker {
							left += min(other.deltas[key], 0)
						}
					}
					if needs, takes := taker.needs[key]; want == nil && taker != m && takes && left < needs {
						want = keelwright.ErrConflict
					}
				}
				if needs, takes := m.needs[key]; want == nil && (!takes || needs < max(floor, -MaxCount)-m.deltas[key]) {
					m.needs[key] = max(floor, -MaxCount) - m.deltas[key]
				}
				return tx.TakeDownTo(key, n, floor)
			}), keelwright.Request{})
			if !fits {
				if want = keelwright.ErrConflict; errors.Is(err, context.Canceled) {
					err = want
				}
			}
			if wantErr(t, err, want); err != nil {
				m.work.Discard()
				drop(m)
			}
			m.modes[key] = max(m.modes[key], wants)
		}
		key := fmt.Sprint("k", r.IntN(20))
		wantCount(t, db, key, counts[key])
		if got, err := db.Get("s", key); err != nil || !bytes.Equal(got, values[key]) || (got == nil) != (values[key] == nil) {
			t.Fatalf("step %d: %s is %q (%v), want %q", step, key, got, err, values[key])
		}
	}
	var got []string
	for e, err := range db.Ledger(1) {
		check(t, err)
		got = append(got, string(e.Data))
	}
	if !slices.Equal(got, ledger) {
		t.Fatalf("the ledger is %v, want %v", got, ledger)
	}
}

// Each of two parts keeps a reserve of 5 in one key, and takes the other's down to 0. In either order one must fail.
func TestTwoPartsCannotEachPassTheOthersFloor(t *testing.T) {
	for _, crash := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		db := open(t, fs, scripted)
		check(t, db.Update(t.Context(), "s", func(tx *Tx) error { return errors.Join(tx.Add("x", 6), tx.Add("y", 6)) }))
		check(t, prepare(t.Context(), db, 1, func(tx *Tx) error { return tx.TakeDownTo("x", 1, 5) }))
		if check(t, db.Sync(t.Context())); crash {
			db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), scripted)
		}
		// The second part may already have y's reserve, here or in another service, where it would have to come first.
		second := func(tx *Tx) error { return errors.Join(tx.TakeDownTo("y", 1, 5), tx.Take("x", 1)) }
		wantErr(t, prepare(t.Context(), db, 2, second), keelwright.ErrConflict)
		check(t, db.Commit(t.Context(), part(1)))
		check(t, prepare(t.Context(), db, 3, second))
	}
}
