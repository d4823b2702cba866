package diskfault

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// timestampSlack exceeds the tick of the clock that stamps files. A file that
// was modified within it may change again and keep its modification time.
const timestampSlack = 20 * time.Millisecond

// Snapshot copies the directory to dst, which it replaces, as a kill at one
// instant during the call would have left it. The process may be running: the
// bulk is copied while it goes on writing, and its writes are held back only
// while the files that changed meanwhile are copied again.
func (d *Disk) Snapshot(dst string) error {
	if err := empty(dst); err != nil {
		return err
	}
	m := mirror{src: d.dir, dst: dst, settled: map[string]fs.FileInfo{}}
	for range 2 {
		if _, err := m.update(); err != nil {
			return err
		}
	}
	d.controls.frozen.Store(true)
	defer d.controls.frozen.Store(false)
	// Calls that were under way may still land, but nothing can follow them.
	for {
		before, err := m.update()
		if err != nil {
			return err
		}
		after, err := scan(d.dir)
		if err != nil || slices.EqualFunc(before, after, func(a, b entry) bool { return a.path == b.path && unchanged(a.info, b.info) }) {
			return err
		}
	}
}

// Restore moves a snapshot into the directory's place, which uses the snapshot
// up. Both must be on one file system, and the process must have exited.
func (d *Disk) Restore(snapshot string) error {
	if _, err := os.Stat(snapshot); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(d.dir), empty(d.undoDir)); err != nil {
		return err
	}
	return os.Rename(snapshot, d.dir)
}

// A mirror keeps a copy of a directory up to date.
type mirror struct {
	src, dst string
	settled  map[string]fs.FileInfo // files whose copy is good for as long as they look like this
}

// update makes one pass, and returns the listing that it worked from.
func (m *mirror) update() ([]entry, error) {
	started := time.Now()
	entries, err := scan(m.src)
	if err != nil {
		return nil, err
	}
	present := map[string]bool{}
	for _, e := range entries {
		present[e.path] = true
		if old, ok := m.settled[e.path]; ok && unchanged(old, e.info) {
			continue
		}
		delete(m.settled, e.path)
		if e.info.IsDir() {
			err = os.MkdirAll(filepath.Join(m.dst, e.path), 0o700)
		} else {
			err = copyFile(filepath.Join(m.src, e.path), filepath.Join(m.dst, e.path))
		}
		if ignoreMissing(err) != nil {
			return nil, err
		}
		if err == nil && started.Sub(e.info.ModTime()) > timestampSlack {
			m.settled[e.path] = e.info
		}
	}
	copies, err := scan(m.dst)
	for _, e := range copies {
		if !present[e.path] {
			delete(m.settled, e.path)
			err = errors.Join(err, os.RemoveAll(filepath.Join(m.dst, e.path)))
		}
	}
	return entries, err
}

func unchanged(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

func copyFile(src, dst string) error {
	in, err := os.Open(src)
	if err != nil {
		return err
	}
	defer in.Close()
	// Truncating to nothing first would make ext4 write the copy out on close.
	out, err := os.OpenFile(dst, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	n, err := io.Copy(out, in)
	return errors.Join(err, out.Truncate(n), out.Close())
}
