package diskfault

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An undoLog holds what one file's unsynced writes have overwritten. It is a
// file named after the inode, so that it follows renames, and is never synced
// itself: the page cache keeps it when the process dies.
//
//	log    | generation:8 | synced size:8 | entry ... |
//	entry  | checksum:4 | generation:8 | offset:8 | length:8 | old bytes |
//
// A sync draws a new generation, which voids the entries. An entry is written
// before the write that it undoes, so one that a kill cut short can be ignored.
type undoLog struct {
	file       *os.File
	generation uint64
	syncedSize int64 // of the data file
	size       int64 // of the data file, with its unsynced writes
	end        int64 // of the last entry
	buffer     []byte
}

const (
	undoHeaderBytes  = 16
	entryHeaderBytes = 28
)

// pinSuffix names a hard link to the data file, beside its undo log. It keeps a
// new file from inheriting the inode, and the log with it.
const pinSuffix = ".pin"

type overwrite struct {
	offset int64
	old    []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (d *Disk) undoPath(info fs.FileInfo) string {
	return filepath.Join(d.undoDir, strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10))
}

// openUndo starts the undo log of a file, or continues it if an earlier handle
// or process left writes unsynced.
func (d *Disk) openUndo(name string, data vfs.File) (*undoLog, error) {
	info, err := data.Stat()
	if err != nil {
		return nil, err
	}
	if err := os.Link(name, d.undoPath(info)+pinSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	f, err := os.OpenFile(d.undoPath(info), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	u := &undoLog{file: f, size: info.Size()}
	b, err := io.ReadAll(f)
	switch {
	case err != nil:
	case len(b) < undoHeaderBytes:
		err = u.reset()
	default:
		u.parse(b)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return u, nil
}

// parse loads the state of an undo log from its bytes, and returns its entries.
func (u *undoLog) parse(b []byte) (writes []overwrite) {
	u.generation = binary.LittleEndian.Uint64(b)
	u.syncedSize = int64(binary.LittleEndian.Uint64(b[8:]))
	u.end = undoHeaderBytes
	for {
		e := b[u.end:]
		if len(e) < entryHeaderBytes || binary.LittleEndian.Uint64(e[4:]) != u.generation {
			return writes
		}
		length := binary.LittleEndian.Uint64(e[20:])
		if length > uint64(len(e)-entryHeaderBytes) {
			return writes
		}
		e = e[:entryHeaderBytes+length]
		if binary.LittleEndian.Uint32(e) != crc32.Checksum(e[4:], castagnoli) {
			return writes
		}
		writes = append(writes, overwrite{int64(binary.LittleEndian.Uint64(e[12:])), e[entryHeaderBytes:]})
		u.end += int64(len(e))
	}
}

// save is called before a write. Bytes past the synced size need no entry.
func (u *undoLog) save(data io.ReaderAt, offset, length int64) error {
	u.size = max(u.size, offset+length)
	length = min(length, u.syncedSize-offset)
	if length <= 0 {
		return nil
	}
	n := entryHeaderBytes + int(length)
	e := slices.Grow(u.buffer[:0], n)[:n]
	u.buffer = e
	if _, err := data.ReadAt(e[entryHeaderBytes:], offset); err != nil {
		return err
	}
	binary.LittleEndian.PutUint64(e[4:], u.generation)
	binary.LittleEndian.PutUint64(e[12:], uint64(offset))
	binary.LittleEndian.PutUint64(e[20:], uint64(length))
	binary.LittleEndian.PutUint32(e, crc32.Checksum(e[4:], castagnoli))
	if _, err := u.file.WriteAt(e, u.end); err != nil {
		return err
	}
	u.end += int64(n)
	return nil
}

// reset is called after a sync.
func (u *undoLog) reset() error {
	u.generation, u.syncedSize, u.end = rand.Uint64(), u.size, undoHeaderBytes
	var header [undoHeaderBytes]byte
	binary.LittleEndian.PutUint64(header[:], u.generation)
	binary.LittleEndian.PutUint64(header[8:], uint64(u.syncedSize))
	_, err := u.file.WriteAt(header[:], 0)
	return err
}

func removeUndo(path string) error {
	if err := ignoreMissing(os.Remove(path)); err != nil {
		return err
	}
	return ignoreMissing(os.Remove(path + pinSuffix))
}

// close removes the undo log if there is nothing to undo.
func (u *undoLog) close() error {
	var err error
	if u.end == undoHeaderBytes && u.size == u.syncedSize {
		err = removeUndo(u.file.Name())
	}
	return errors.Join(err, u.file.Close())
}
