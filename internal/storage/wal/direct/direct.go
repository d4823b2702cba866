// Package direct makes a block of a file durable without blocking a thread.
//
// When a thread blocks in fdatasync, Go's monitor thread wakes up, takes its processor away and
// hands it on, which costs several context switches for every sync. On Linux this package instead
// submits one asynchronous write with O_DIRECT and O_DSYNC, and waits for its end in Go's poller,
// like a read from a socket. Wherever that is not possible it writes and syncs in the plain way.
package direct

import (
	"errors"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A File is a file that can write and sync in one step.
type File interface {
	vfs.File
	// WriteDurably returns once p is on disk. It promises nothing about earlier writes, and must not
	// be called concurrently.
	//
	// For the time hold it waits on its thread, as if it were computing, which is cheaper still than the
	// poller. Nothing else can use that thread meanwhile, so hold should be 0, or a millisecond at most.
	WriteDurably(p []byte, offset int64, hold time.Duration) error
}

// From returns f, with the plain way of writing durably if it has no other.
func From(f vfs.File) File {
	if f, ok := f.(File); ok {
		return f
	}
	return &file{File: f, tried: true}
}

// alignment suits O_DIRECT on every common disk.
const alignment = 4 << 10

// NewBuffer returns zeroed memory that WriteDurably need not copy.
func NewBuffer(size int) []byte {
	b := make([]byte, size+alignment)
	return b[misalignment(b):][:size:size]
}

// misalignment is how many bytes of p come before an aligned one.
func misalignment(p []byte) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(p))) % alignment)
}

func writeAndSync(f vfs.File, p []byte, offset int64) error {
	if _, err := f.WriteAt(p, offset); err != nil {
		return err
	}
	return f.SyncData()
}

// Wrap adds WriteDurably to a file of the real file system that is open for writing at path.
func Wrap(f vfs.File, path string) File { return &file{File: f, path: path} }

type file struct {
	vfs.File
	path string

	tried  bool    // to open the writer, which waits for the first WriteDurably
	writer *writer // nil if asynchronous writes do not work here
}

// errUnsuitable means that a write was not begun, and must be made in the plain way.
var errUnsuitable = errors.New("not suitable for an asynchronous write")

func (f *file) WriteDurably(p []byte, offset int64, hold time.Duration) error {
	if !f.tried {
		f.tried, f.writer = true, openWriter(f.path)
	}
	if f.writer != nil {
		if err := f.writer.write(p, offset, hold); err != errUnsuitable {
			return err
		}
	}
	return writeAndSync(f.File, p, offset)
}

func (f *file) Close() error {
	var err error
	if f.writer != nil {
		err, f.writer = f.writer.close(), nil
	}
	return errors.Join(err, f.File.Close())
}
