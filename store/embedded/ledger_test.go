package embedded

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
)

// A consumer that uses the ledger as an outbox trims each entry once it has sent it.
func TestDrainingTheLedgerTakesLittleMemory(t *testing.T) {
	const entries, allowed = 6000, 256 << 20
	for name, every := range map[string]uint64{"control: trimmed after each thousand": 1000, "trimmed after each entry": 1} {
		t.Run(name, func(t *testing.T) {
			db := openOnDisk(t, t.TempDir())
			check(t, db.Update(t.Context(), "yard", func(tx *Tx) error {
				for range entries {
					tx.Record([]byte("booked"))
				}
				return nil
			}))

			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for e, err := range db.Ledger(1) {
				if check(t, err); e.Index%every == 0 {
					check(t, db.TrimLedger(e.Index+1))
				}
			}
			// The first part of an epoch reads the tables, as does any row that is not in the cache.
			began := time.Now()
			check(t, db.Prepare(t.Context(), keelwright.Request{Part: part(1)}))
			took := time.Since(began)
			runtime.ReadMemStats(&after)
			if allocated := after.TotalAlloc - before.TotalAlloc; allocated > allowed {
				t.Errorf("draining %d entries of 6 bytes allocated %d MiB, the heap has reached %d MiB, and the next Prepare took %v",
					entries, allocated>>20, after.HeapSys>>20, took.Round(time.Millisecond))
			}
		})
	}
}

func TestAGenerationKeepsItsIndexesThroughACrash(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		fs, ctx := vfs.NewCrashableMem(), t.Context()
		db, record := open(t, fs, nil), func(tx *Tx) error { tx.Record([]byte("booked")); return nil }
		check(t, errors.Join(db.Update(ctx, "yard", record), db.Forget(ctx, []keelwright.Epoch{{Series: generationSeries, Number: 1}}), db.Update(ctx, "yard", record), db.Sync(ctx)))
		if flushed {
			check(t, db.flush())
		}
		db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil)
		var indexes []uint64
		for e, err := range db.Ledger(1) {
			check(t, err)
			indexes = append(indexes, e.Index)
		}
		if err := db.TrimLedger(3); len(indexes) != 2 || indexes[1] != 1<<generationShift+1 || !errors.Is(err, ErrLedgerLost) {
			t.Errorf("the indexes are %v, and a position between them gives %v", indexes, err)
		}
	}
}

// The consumer has read three entries, and the store has been restored to one. Its program makes updates before it serves.
func TestAConsumerSkipsNoUpdateFromBeforeTheLossWasAccepted(t *testing.T) {
	story := func(t *testing.T, updates int) {
		db := open(t, vfs.NewCrashableMem(), nil)
		for range 1 + updates {
			check(t, db.Update(t.Context(), "yard", func(tx *Tx) error { tx.Record([]byte("booked")); return nil }))
		}
		check(t, db.Forget(t.Context(), []keelwright.Epoch{{Series: generationSeries, Number: 1}}))
		if err := db.TrimLedger(4); !errors.Is(err, ErrLedgerLost) {
			t.Errorf("TrimLedger = %v", err)
		}
	}
	t.Run("control", func(t *testing.T) { story(t, 0) })
	t.Run("as many as were lost", func(t *testing.T) {
		knownbug.Fails(t, "part-1102")
		story(t, 2)
	})
}
