package embedded

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

func mustOpen(t *testing.T, fs vfs.FS) *DB {
	db, err := Open("store", nil, WithFS(fs))
	wantErr(t, err, nil)
	t.Cleanup(func() { db.Close() })
	return db
}

// updatedIn returns a disk whose store has a row with no note of an Update, in a slot that it had once drained.
func updatedIn(t *testing.T, format byte) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	db := mustOpen(t, fs)
	db.mu.Lock()
	db.format = format
	db.mu.Unlock()
	drained := func(tx *Tx) error { return tx.putKept(useKeys[shard.Of("row")], nil) }
	wantErr(t, db.update(t.Context(), keptService, drained), nil)
	wantErr(t, db.update(t.Context(), "billing", func(tx *Tx) error { return tx.Add("row", 1) }), nil)
	wantErr(t, db.Close(), nil)
	return fs
}

// dropStale does what a repair does to a slot that another shard owns.
func dropStale(ctx context.Context, db *DB) error {
	work, err := db.Begin(ctx, "billing", keelwright.WorkInfo{})
	if err != nil {
		return err
	}
	defer work.Discard()
	slots := shard.Range{First: shard.Of("row"), Last: shard.Of("row")}
	_, err = work.(shard.Work).Slots().DropRows(ctx, slots, []uint64{shard.Fenced}, nil)
	return err
}

func TestARepairSparesTheRowsOfAStoreThatHasHadFormat3(t *testing.T) {
	for format, want := range map[byte]error{formatVersion: nil, versionUnnoted: keelwright.ErrDeclined} {
		fs := updatedIn(t, format)
		wantErr(t, mustOpen(t, fs).InitSlots(t.Context(), "billing", shard.Self{}.Initial().Encode()), nil)
		db := mustOpen(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		if db.hasFormat3() {
			t.Error("a shard has kept format 3")
		}
		wantErr(t, dropStale(t.Context(), db), want)
	}
}

func TestAStoreThatIsNoShardKeepsFormat3(t *testing.T) {
	fs := updatedIn(t, versionUnnoted)
	db := mustOpen(t, fs)
	wantErr(t, db.Update(t.Context(), "billing", func(tx *Tx) error { return tx.Add("row", 1) }), nil)
	wantErr(t, db.Close(), nil)
	if !mustOpen(t, fs).hasFormat3() {
		t.Error("the earlier release can no longer open it")
	}
}
