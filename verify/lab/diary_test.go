package lab

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/verify/lab/diskfault"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// The diary's last entry is from the start of the window. A service syncs, and the host ends before it writes another.
func TestAHostCountsTheSyncsSinceItsLastEntry(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	p := &process{}
	p.Kind, p.Dir = scenario.Service, filepath.Join(t.TempDir(), "disk")
	var err error
	p.disk, err = diskfault.Open(p.Dir)
	check(err)
	h := &host{run: &run{Options: Options{Out: t.TempDir()}, scenario: &scenario.Scenario{}, processes: []*process{p}}}
	h.scenario.Duration.Duration = time.Hour
	h.origin.Store(int64(history.Now().Add(-time.Second)))
	h.diary.Alive = h.at(0)

	f, err := p.disk.FS().Create(filepath.Join(p.Dir, "log"), vfs.WriteCategoryUnspecified)
	check(err)
	check(errors.Join(f.Sync(), f.Close()))
	h.lives = filepath.Join(os.DevNull, "lives") // so that it ends at once
	if h.carryOn(t.Context()) == nil {
		t.Fatal("the host carried on")
	}
	d, err := readDiary(h.Out)
	if check(err); d.Counters.ServiceSyncs != 1 {
		t.Errorf("its diary has %d syncs, want 1", d.Counters.ServiceSyncs)
	}
}
