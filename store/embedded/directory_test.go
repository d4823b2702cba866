package embedded

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

// Pebble's own lock compares names, and a process may take its lock on a file twice.
func TestASecondOpenByAnotherNameIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	absolute, err := filepath.Abs("data")
	check(t, err)
	serving := openOnDisk(t, "data")
	if _, err := Open("data", nil); err == nil {
		t.Fatal("the control failed: a second Open by the same name succeeded")
	}
	reader, err := Open(absolute, nil) // "the handler may be nil if the store is only to be read"
	if err != nil {
		return
	}
	check(t, reader.Close())

	check(t, errors.Join(serving.Prepare(t.Context(), keelwright.Request{Part: part(1)}), serving.Sync(t.Context())))
	held, err := openOnDisk(t, copyAsKilled(t, "data")).Held(t.Context())
	t.Errorf("a second Open succeeded. The first store then prepared and synced a part, and after a crash it holds %d parts (%v)", len(held), err)
}

func openOnDisk(t *testing.T, dir string) *DB {
	t.Helper()
	db, err := Open(dir, func(_ context.Context, tx *Tx, _ keelwright.Request) error { return tx.Add("booked", 1) })
	check(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

// copyAsKilled returns what a kill of an idle store would leave.
func copyAsKilled(t *testing.T, dir string) string {
	time.Sleep(200 * time.Millisecond)
	to := filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}
