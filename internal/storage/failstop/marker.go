package failstop

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble changes manifests by creating the new one, creating a marker file whose name points to it,
// removing the old marker, and only then syncing the directory. That is safe if a directory's
// changes reach the disk in order, which journalling file systems give and POSIX does not promise.
// Otherwise a power cut can leave a marker without its manifest, or no marker at all. Markers
// move about once for each Open, and Open does not wait for the two more syncs; see opening.go.

func (fs *FS) isMarker(name string) bool { return strings.HasPrefix(fs.PathBase(name), "marker.") }

func (fs *FS) createMarker(name string, category vfs.DiskWriteCategory) error {
	return fs.quietly(func() error {
		if err := fs.syncDirOf(name); err != nil {
			return err
		}
		f, err := fs.FS.Create(name, category)
		if err != nil {
			return err
		}
		return f.Close()
	})
}

// syncDirOf makes a directory durable before a marker in it is created or removed.
func (fs *FS) syncDirOf(name string) error {
	dir, err := fs.FS.OpenDir(fs.PathDir(name))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
