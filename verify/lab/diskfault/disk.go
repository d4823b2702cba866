// Package diskfault gives the lab's processes a real disk that can be made to
// misbehave.
//
// A Disk is a directory. The lab and the process that uses the directory each
// call Open on it, and share its state through files in a sibling directory
// (the same name with ".fault" added). So the lab needs no cooperation from the
// process: every method works whether that is running, stopped or dead.
//
//	process:  disk, _ := diskfault.Open(dir); server.Run(ctx, p, server.Options{FS: disk.FS()})
//	lab:      disk, _ := diskfault.Open(dir); kill and wait; disk.PowerLoss(seed); restart
//
// A plain kill keeps unsynced writes, as the page cache does, and they stay at
// risk from a later PowerLoss until they are synced. Creating, renaming and
// removing files count as durable at once; losing those is left to the simulator.
package diskfault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controls is mapped into every process that has the disk open.
type controls struct {
	syncs     atomic.Uint64
	syncDelay atomic.Int64 // a time.Duration
	full      atomic.Bool
	frozen    atomic.Bool // writers wait while a snapshot finishes
}

// A Disk is a directory under fault injection. Its settings and its count of
// syncs outlive the process that uses it, and Wipe and Restore too.
type Disk struct {
	dir      string
	undoDir  string
	mapping  []byte
	controls *controls
	noUndo   bool
	syncTime time.Duration
}

// Open returns the Disk for dir, and creates dir if need be. Every file that is
// written through the Disk's FS should lie under dir.
func Open(dir string) (*Disk, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	d := &Disk{dir: dir, undoDir: filepath.Join(dir+".fault", "undo")}
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.MkdirAll(d.undoDir, 0o700)); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir+".fault", "controls"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	const size = int(unsafe.Sizeof(controls{}))
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	if d.mapping, err = unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, err
	}
	d.controls = (*controls)(unsafe.Pointer(&d.mapping[0]))
	return d, nil
}

// Close releases the Disk. Neither it nor its FS may be used afterwards.
func (d *Disk) Close() error { return unix.Munmap(d.mapping) }

// ForgoUndo spares this process the work that [Disk.PowerLoss] depends on, for a run in which
// it never loses power, or does so for real. Call it before [Disk.FS].
func (d *Disk) ForgoUndo() { d.noUndo = true }

// Model makes each of this process's syncs take at least syncTime, which turns a directory in
// memory into a model of a disk. Call it before [Disk.FS].
func (d *Disk) Model(syncTime time.Duration) { d.syncTime = syncTime }

// SetSyncDelay makes each sync take that much longer; 0 restores it.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.controls.syncDelay.Store(int64(delay)) }

// SetFull makes writes and the creation of files fail with ENOSPC, or work again.
func (d *Disk) SetFull(full bool) { d.controls.full.Store(full) }

// Syncs counts the syncs of files and directories, by all processes so far.
func (d *Disk) Syncs() uint64 { return d.controls.syncs.Load() }

// Wipe leaves the directory empty. Its process must have exited.
func (d *Disk) Wipe() error { return errors.Join(empty(d.dir), empty(d.undoDir)) }

// Usage returns the bytes in the files under dir, which may be in use.
func Usage(dir string) (bytes int64, err error) {
	files, err := scan(dir)
	for _, f := range files {
		if f.info.Mode().IsRegular() {
			bytes += f.info.Size()
		}
	}
	return bytes, err
}

type entry struct {
	path string // relative to the directory scanned
	info fs.FileInfo
}

// scan lists everything under dir, in lexical order. It leaves out whatever is
// removed while it looks.
func scan(dir string) (entries []entry, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = e.Info()
		}
		if err == nil {
			entries = append(entries, entry{path, info})
		}
		return ignoreMissing(err)
	})
	return entries, err
}

func empty(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.MkdirAll(dir, 0o700)
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
