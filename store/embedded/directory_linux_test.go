package embedded

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADirectoryThatCannotBeLockedIsRefused(t *testing.T) {
	dir := t.TempDir()
	if db, err := Open(dir, nil, WithFS(withoutLocks{vfs.Default})); err == nil {
		check(t, db.Close())
		t.Fatal("a store was opened with no lock on its directory")
	} else if !errors.Is(err, syscall.EBADF) {
		t.Fatalf("the refusal does not give the system's reason: %v", err)
	}
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("the refused store left %v (%v)", left, err)
	}
	openOnDisk(t, dir) // the control
}

// withoutLocks gives each directory a descriptor on which flock fails.
type withoutLocks struct{ vfs.FS }

func (fs withoutLocks) OpenDir(name string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(name)
	return unlockable{f}, err
}

type unlockable struct{ vfs.File }

func (unlockable) Fd() uintptr { return 1 << 30 }
