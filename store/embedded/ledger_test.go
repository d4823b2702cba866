package embedded

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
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

var yard = []string{"yard"}

func record(t *testing.T, db *DB, texts ...string) {
	t.Helper()
	for _, text := range texts {
		check(t, db.Update(t.Context(), "yard", func(tx *Tx) error { tx.Record([]byte(text)); return nil }))
	}
}

// consume reads one entry at a time, as a consumer that keeps its position does.
func consume(t *testing.T, db *DB, position uint64) (texts string) {
	t.Helper()
	for rest := entries(t, db, position); len(rest) > 0; rest = entries(t, db, rest[0].Index+1) {
		texts += string(rest[0].Data)
	}
	return texts
}

func TestAGenerationKeepsItsIndexesThroughACrash(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		db := open(t, fs, nil)
		verdicts{db}.LacksNothing(yard)
		record(t, db, "a")
		verdicts{db}.LossAccepted(yard, 1, false)
		record(t, db, "b")
		leapt := entries(t, db, 1)[1].Index
		if flushed {
			check(t, db.flush())
		}
		db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil)
		all := entries(t, db, 1)
		if err := db.TrimLedger(3); len(all) != 2 || all[1].Index != leapt || leapt>>rankShift != 1 || !errors.Is(err, ErrLedgerLost) {
			t.Errorf("the entries are %v, of which the last was at %d, and a position between them gives %v", all, leapt, err)
		}
	}
}

// servedBackup returns the files of a store that was served, and had one entry.
func servedBackup(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	db := open(t, fs, nil)
	check(t, db.Forget(t.Context(), []keelwright.Epoch{{Series: 1, Number: 1}}))
	verdicts{db}.LacksNothing(yard)
	record(t, db, "a")
	return fs.CrashClone(vfs.CrashCloneCfg{})
}

// The consumer has read three entries, and the store has been restored to one. Its program makes updates before it serves.
func TestAConsumerSkipsNoUpdateFromBeforeTheLossWasAccepted(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		fs := servedBackup(t)
		db := open(t, fs, nil)
		restart := func() {
			if check(t, db.Sync(t.Context())); flushed {
				check(t, db.flush())
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			db = open(t, fs, nil)
		}
		record(t, db, "b", "c")
		check(t, db.TrimLedger(4)) // which nothing can refuse yet
		restart()
		record(t, db, "d")
		verdicts{db}.LossAccepted(yard, 1, false)
		record(t, db, "e")
		restart()
		if err := db.TrimLedger(4); !errors.Is(err, ErrLedgerLost) || !strings.HasSuffix(err.Error(), "go on from 2") {
			t.Errorf("TrimLedger = %v", err)
		}
		if got := consume(t, db, 2); got != "bcde" {
			t.Errorf("from the end of the backup, the consumer gets %q", got)
		}
	}
}

func TestAStoreThatLacksNothingGoesOnCounting(t *testing.T) {
	db := open(t, servedBackup(t), nil)
	record(t, db, "b")
	verdicts{db}.LacksNothing(yard)
	record(t, db, "c")
	if last := entries(t, db, 1)[2].Index; last != 3 {
		t.Errorf("the third entry has the index %d", last)
	}
	if check(t, db.TrimLedger(4)); consume(t, db, 1) != "" {
		t.Error("the entries were not trimmed")
	}
}

// Each has joined another cluster, so neither can know of the other.
func TestAPositionInOneCopySkipsNothingInAnother(t *testing.T) {
	backup := servedBackup(t)
	var copies [2]*DB
	for i := range copies {
		copies[i] = open(t, backup.CrashClone(vfs.CrashCloneCfg{}), nil)
		verdicts{copies[i]}.LossAccepted(yard, 1, false)
		record(t, copies[i], "b", "c")
	}
	for i, db := range copies {
		position := entries(t, copies[1-i], 2)[0].Index + 1
		if err := db.TrimLedger(position); !errors.Is(err, ErrLedgerLost) || !strings.HasSuffix(err.Error(), "go on from 2") {
			t.Errorf("TrimLedger = %v", err)
		}
	}
}

func TestAMoveGivesNoEntryTwice(t *testing.T) {
	fs := servedBackup(t)
	db := open(t, fs, nil)
	record(t, db, "b")
	position := entries(t, db, 2)[0].Index + 1
	db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil)
	record(t, db, "c")
	verdicts{db}.LossAccepted(yard, 1, true)
	if got := consume(t, db, position); got != "c" {
		t.Errorf("the consumer goes on with %q", got)
	}
}

func TestAServiceThatLacksNothingHidesNoOthersLossFromAConsumer(t *testing.T) {
	fs := servedBackup(t)
	db := open(t, fs, nil)
	verdicts{db}.LacksNothing([]string{"idle"})
	record(t, db, "b", "c")
	check(t, db.flush())
	db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil)
	verdicts{db}.LossAccepted(yard, 1, false)
	if err := db.TrimLedger(4); !errors.Is(err, ErrLedgerLost) || consume(t, db, 2) != "bc" {
		t.Errorf("TrimLedger = %v", err)
	}
}

func TestAPositionFromBeforeARestoreTrimsNoNewEntry(t *testing.T) {
	story := func(t *testing.T, idle bool) {
		db := open(t, servedBackup(t), nil)
		if idle {
			verdicts{db}.LacksNothing([]string{"idle"})
		}
		record(t, db, "b", "c")
		_ = db.TrimLedger(4) // which may rightly be refused
		verdicts{db}.LossAccepted(yard, 1, false)
		if got := consume(t, db, 2); got != "bc" {
			t.Errorf("from the end of the backup, the consumer gets %q", got)
		}
	}
	t.Run("control", func(t *testing.T) { story(t, false) })
	t.Run("another service lacks nothing", func(t *testing.T) { story(t, true) })
}

func TestTrimmingGoesOnOnceEveryServiceIsServedOrRetired(t *testing.T) {
	for _, retired := range []bool{false, true} {
		db := open(t, servedBackup(t), nil)
		if (verdicts{db}).LacksNothing([]string{"port"}); retired {
			db.retired = yard
		} else {
			verdicts{db}.LacksNothing([]string{"port", "yard"}) // under a new credential
		}
		record(t, db, "b")
		if check(t, db.TrimLedger(3)); consume(t, db, 1) != "" {
			t.Errorf("whether yard has retired is %t, and the entries were not trimmed", retired)
		}
	}
}
