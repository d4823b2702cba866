package failstop

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Each Open moves the marker. Before every sync of the directory the power is cut many times over, and each
// cut keeps a different half of the directory's unsynced entries.
func TestPowerCutWhileTheMarkerMoves(t *testing.T) {
	const cutsPerStep = 40
	open := func(fs vfs.FS) error {
		db, err := pebble.Open("db", &pebble.Options{FS: newFS(fs), DisableWAL: true})
		if err != nil {
			return err
		}
		return db.Close()
	}
	mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var cuts []*vfs.MemFS
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && op.Path == "db" {
			for range cutsPerStep {
				cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
		}
		return nil
	}))
	if err := errors.Join(open(fs), open(fs)); err != nil || len(cuts) == 0 {
		t.Fatalf("%d cuts: %v", len(cuts), err)
	}
	for _, cut := range cuts {
		if err := open(cut); err != nil {
			t.Fatalf("%v\n%s", err, cut)
		}
	}
}
