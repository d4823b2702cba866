package embedded

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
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
