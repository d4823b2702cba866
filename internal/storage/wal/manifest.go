package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestName  = "manifest"
	segmentSuffix = ".wal"
	magic         = "KWAL"
	version       = 1
	entryBytes    = 40
)

// A manifest says which files make up the log. Without one, a lost first or
// last segment would look like a trim or a shorter log.
type manifest struct {
	synced   uint64
	segments []segment
}

// A segment is one use of a file, as the manifest lists it.
type segment struct {
	number uint64 // names the file
	salt   uint64
	first  uint64 // index of the first record; 0 for a spare
	size   int64  // bytes prewritten
	block  int64
}

func (m manifest) encode() []byte {
	b := binary.LittleEndian.AppendUint32([]byte(magic), version)
	b = binary.LittleEndian.AppendUint64(b, m.synced)
	for _, s := range m.segments {
		for _, field := range []uint64{s.number, s.salt, s.first, uint64(s.size), uint64(s.block)} {
			b = binary.LittleEndian.AppendUint64(b, field)
		}
	}
	return binary.LittleEndian.AppendUint32(b, checksum(b))
}

func decodeManifest(b []byte) (manifest, error) {
	end := len(b) - 4
	if end < 8 || string(b[:4]) != magic || binary.LittleEndian.Uint32(b[end:]) != checksum(b[:end]) {
		return manifest{}, damaged("the manifest fails its checksum")
	}
	if v := binary.LittleEndian.Uint32(b[4:]); v != version {
		return manifest{}, fmt.Errorf("%w: the log has version %d and this build reads version %d; run the release that wrote it", ErrVersion, v, version)
	}
	if end < 16 || (end-16)%entryBytes != 0 {
		return manifest{}, damaged("the manifest has a partial entry")
	}
	m := manifest{synced: binary.LittleEndian.Uint64(b[8:])}
	for entry := range slices.Chunk(b[16:end], entryBytes) {
		field := func(i int) uint64 { return binary.LittleEndian.Uint64(entry[8*i:]) }
		s := segment{number: field(0), salt: field(1), first: field(2), size: int64(field(3)), block: int64(field(4))}
		if s.block <= 0 || s.block > maxBlockBytes || s.first == 0 && len(m.segments) == 0 {
			return manifest{}, damaged("the manifest's entry for %s is impossible", segmentName(s.number))
		}
		m.segments = append(m.segments, s)
	}
	return m, nil
}

// write replaces the manifest atomically and durably.
func (m manifest) write(fs vfs.FS, dir string) error {
	if err := m.draft(fs, dir); err != nil {
		return err
	}
	return installManifest(fs, dir)
}

// draft puts m on the disk, under a name that no reader looks at.
func (m manifest) draft(fs vfs.FS, dir string) error {
	f, err := fs.Create(fs.PathJoin(dir, manifestName+".new"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.Write(m.encode()); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// installManifest replaces the manifest with the draft.
func installManifest(fs vfs.FS, dir string) error {
	path := fs.PathJoin(dir, manifestName)
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return syncDir(fs, dir)
}

func segmentName(number uint64) string { return fmt.Sprintf("%08d%s", number, segmentSuffix) }

// list returns the numbers of dir's segment files, in order, and whether dir
// has a manifest. A directory that does not exist is empty.
func list(fs vfs.FS, dir string) (numbers []uint64, hasManifest bool, err error) {
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, false, err
	}
	for _, name := range names {
		n, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 63)
		if err == nil && name == segmentName(n) {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, slices.Contains(names, manifestName), nil
}

// readFile reads a whole file, into buf if that has room.
func readFile(fs vfs.FS, path string, buf []byte) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	buf = slices.Grow(buf[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(f, buf)
	return buf, err
}

func syncDir(fs vfs.FS, dir string) error {
	f, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}
