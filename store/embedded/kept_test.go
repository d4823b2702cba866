package embedded

import (
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/steps"
)

func TestClaimsExpireByRunningTimeFromTheirCommit(t *testing.T) {
	const retention, keys = 10 * time.Minute, 2*sweepBatch + 1
	fs := vfs.NewCrashableMem()
	db := open(t, fs, nil)
	key := func(i int) (k keelwright.ClaimKey) {
		binary.BigEndian.PutUint32(k[:], uint32(i))
		return k
	}
	claim := func(from, to int) (w keelwright.Work, taken int) {
		w, err := db.Begin(t.Context(), "s", keelwright.WorkInfo{})
		check(t, err)
		for i := from; i < to; i++ {
			_, was, err := w.Claim(t.Context(), key(i), nil)
			if check(t, err); was {
				taken++
			}
		}
		return w, taken
	}
	wantKept := func(from, to, want int) {
		t.Helper()
		w, taken := claim(from, to)
		if w.Discard(); taken != want {
			t.Fatalf("%d of the claims from %d to %d are kept, want %d", taken, from, to, want)
		}
	}
	// run lets the store run for some minutes, each of which ends in a restart.
	run := func(minutes int, each time.Duration) {
		for range minutes {
			check(t, db.flush())
			db.age.since = time.Now().Add(-each)
			check(t, db.ExpireClaims(steps.Retentions{Cluster: time.Minute, Keys: retention}.Attach(t.Context())))
			check(t, db.Sync(t.Context()))
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			db = open(t, fs, nil)
		}
	}
	early, _ := claim(0, keys)
	late, _ := claim(keys, keys+1)
	check(t, early.Prepare(t.Context(), keelwright.Request{Part: part(1)}))
	check(t, late.Prepare(t.Context(), keelwright.Request{Part: part(2)}))
	check(t, db.Commit(t.Context(), part(1)))

	run(1, 24*time.Hour) // the commit may have come at the very end of that
	run(10, time.Minute)
	wantKept(0, keys, keys)
	check(t, db.Commit(t.Context(), part(2)))
	run(1, time.Minute)
	wantKept(0, keys, 0)
	run(10, time.Minute)
	wantKept(keys, keys+1, 1)
	run(1, time.Minute)
	wantKept(keys, keys+1, 0)
}

func TestEachServiceOfAStoreKeepsItsKeysForItsOwnRetention(t *testing.T) {
	fs, ctx := vfs.NewCrashableMem(), t.Context()
	db, retentions := open(t, fs, nil), []time.Duration{time.Minute, 20 * time.Minute}
	isKept := func(i int) bool {
		w, err := db.Begin(ctx, "s", keelwright.WorkInfo{})
		check(t, err)
		defer w.Discard()
		_, taken, err := w.Claim(ctx, keelwright.ClaimKey{byte(i)}, nil)
		check(t, err)
		return taken
	}
	parts := []keelwright.Part{part(1), part(2)}
	for i, retention := range retentions {
		w, err := db.Begin(ctx, "s", keelwright.WorkInfo{KeyRetention: retention})
		check(t, err)
		_, _, err = w.Claim(ctx, keelwright.ClaimKey{byte(i)}, nil)
		check(t, errors.Join(err, w.Prepare(ctx, keelwright.Request{Part: parts[i]}), db.Sync(ctx)))
	}
	db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil)
	check(t, errors.Join(db.Commit(ctx, parts[0]), db.Commit(ctx, parts[1])))
	for age := time.Minute; age < 30*time.Minute; age += time.Minute {
		check(t, db.flush())
		db.age.since = time.Now().Add(-time.Minute)
		check(t, db.ExpireClaims(steps.Retentions{Cluster: time.Minute, Keys: retentions[0]}.Attach(ctx)))
		for i, retention := range retentions {
			if kept := isKept(i); !kept && age <= retention || kept && age > retention+3*time.Minute {
				t.Fatalf("after %v, whether a key is kept whose retention is %v is %t", age, retention, kept)
			}
		}
	}
}

func TestATicketIsUsedOnceThroughACrashAndThenExpires(t *testing.T) {
	fs := vfs.NewCrashableMem()
	db := open(t, fs, nil)
	want := func(when string, key byte, wantNew bool) {
		t.Helper()
		if isNew, err := db.UseTicket(t.Context(), [32]byte{key}); isNew != wantNew || err != nil {
			t.Fatalf("%s, UseTicket = %t, %v", when, isNew, err)
		}
	}
	run := func(minutes int) {
		for range minutes {
			check(t, db.flush())
			db.age.since = time.Now().Add(-time.Minute)
			check(t, db.ExpireClaims(t.Context(), time.Second))
		}
	}
	want("at first", 1, true)
	check(t, db.Sync(t.Context())) // as its service does
	db = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil)
	want("after a crash", 1, false)
	want("for another ticket", 2, true)
	run(2)
	want("two minutes later", 1, false)
	run(1)
	want("once no replica would admit it", 1, true)
}

// Its service syncs afterwards, so a wait here would cost each joined call a second flush.
func TestATicketWaitsForNoSync(t *testing.T) {
	var disk sync.Mutex
	db := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			disk.Lock()
			defer disk.Unlock()
		}
		return nil
	})), nil)
	disk.Lock()
	stall := time.AfterFunc(10*time.Second, disk.Unlock)
	_, err := db.UseTicket(t.Context(), [32]byte{1})
	if !stall.Stop() {
		t.Fatal("it has waited for a stalled disk")
	}
	disk.Unlock()
	check(t, err)
}

func TestTheOwnerOfAResultIsKeptForLongerThanTheResult(t *testing.T) {
	db, ctx := open(t, vfs.NewMem(), nil), t.Context()
	result := keelwright.ClaimKey{1}
	// claim returns whether the result and its owner have been committed, and commits them if it is to.
	claim := func(part *keelwright.Request) (taken [2]bool) {
		work, err := db.Begin(ctx, "yard", keelwright.WorkInfo{KeyRetention: time.Minute})
		check(t, err)
		for i, key := range []keelwright.ClaimKey{result, api.OwnerKey(result)} {
			_, taken[i], err = work.Claim(ctx, key, []byte("a value"))
			check(t, err)
		}
		if part == nil {
			work.Discard()
		} else {
			check(t, errors.Join(work.Prepare(ctx, *part), db.Commit(ctx, part.Part)))
		}
		return taken
	}
	claim(&keelwright.Request{Part: keelwright.Part{Tx: keelwright.ID{0x80, 1}, Service: "yard"}})
	for _, want := range [][2]bool{{false, true}, {false, false}} {
		for range 8 {
			check(t, db.flush())
			db.age.since = time.Now().Add(-time.Minute)
			check(t, db.ExpireClaims(ctx, time.Second))
		}
		if got := claim(nil); got != want {
			t.Fatalf("of the result and its owner, %v are kept, want %v", got, want)
		}
	}
}
