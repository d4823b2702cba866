package sim

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errDisk = errors.New("simulated disk failure")

// A memFS is one directory in memory, with as much of [vfs.FS] as the log uses. Pebble's own
// MemFS crashes in blocks of 4 KiB and in map order, which suits neither tiny logs nor replay.
type memFS struct {
	renamed bool // a new manifest is in place, and the directory has not been synced since

	vfs.FS
	files    map[string]*inode
	versions []map[string]*inode // the directory before each change since it was last synced

	// callsLeft counts down changes, and all fail once it is zero. That is both a failing disk
	// and a process that dies in the middle of something.
	callsLeft int
	watcher   watcher

	last extent // the batch that was synced last
}

type watcher interface {
	batchSynced(batch []byte) // what was given to one WriteAt
	manifestSynced()
}

type unwatched struct{}

func (unwatched) batchSynced([]byte) {}
func (unwatched) manifestSynced()    {}

const unlimited = -1

type inode struct {
	data     []byte
	unsynced []overwrite
}

type extent struct {
	inode          *inode
	offset, length int
}

type overwrite struct {
	offset, length int
	old            []byte // shorter than length if the file grew
}

func newMemFS(w watcher) *memFS {
	return &memFS{files: map[string]*inode{}, callsLeft: unlimited, watcher: w}
}

func (m *memFS) spend() error {
	if m.callsLeft == 0 {
		return errDisk
	}
	m.callsLeft = max(m.callsLeft-1, unlimited)
	return nil
}

func (m *memFS) changeDirectory(change func()) error {
	if err := m.spend(); err != nil {
		return err
	}
	m.versions = append(m.versions, maps.Clone(m.files))
	change()
	return nil
}

func (m *memFS) names() []string { return slices.Sorted(maps.Keys(m.files)) }

// lastBatch returns the very bytes of the batch that was synced last, or nil.
func (m *memFS) lastBatch() []byte {
	last := m.last
	if m.last = (extent{}); last.inode == nil {
		return nil
	}
	return last.inode.data[last.offset:][:last.length]
}

// clone copies the files as they are now, and all of the copy is durable.
func (m *memFS) clone() *memFS {
	c := newMemFS(m.watcher)
	for name, f := range m.files {
		c.files[name] = &inode{data: bytes.Clone(f.data)}
	}
	return c
}

// losePower keeps a prefix of the directory's unsynced changes, and any subset of the unsynced
// sectors. It reports whether a write was lost in whole or in part.
func (m *memFS) losePower(d dice) (lost bool) {
	const sector = 32
	if kept := d.rand.IntN(len(m.versions) + 1); kept < len(m.versions) {
		m.files = m.versions[kept]
	}
	m.versions = nil
	for _, name := range m.names() {
		f, share := m.files[name], pick(d, 0, 0.3, 1)
		for _, w := range slices.Backward(f.unsynced) {
			old := append(w.old, make([]byte, w.length-len(w.old))...)
			for at := 0; at < w.length; at += sector {
				if d.chance(share) {
					copy(f.data[w.offset+at:], old[at:min(at+sector, w.length)])
					lost = true
				}
			}
		}
		f.unsynced = nil
	}
	return lost
}

func (m *memFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	f := &inode{}
	if err := m.changeDirectory(func() { m.files[path.Base(name)] = f }); err != nil {
		return nil, err
	}
	return &memFile{fs: m, inode: f}, nil
}

func (m *memFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if f := m.files[path.Base(name)]; f != nil {
		return &memFile{fs: m, inode: f}, nil
	}
	return nil, fs.ErrNotExist
}

func (m *memFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f, err := m.Open(name); err == nil {
		return f, nil
	}
	return m.Create(name, category)
}

func (m *memFS) Remove(name string) error {
	return m.changeDirectory(func() { delete(m.files, path.Base(name)) })
}

func (m *memFS) Rename(from, to string) error {
	return m.changeDirectory(func() {
		m.renamed = true
		m.files[path.Base(to)] = m.files[path.Base(from)]
		delete(m.files, path.Base(from))
	})
}

func (m *memFS) OpenDir(string) (vfs.File, error)   { return &memFile{fs: m}, nil }
func (m *memFS) List(string) ([]string, error)      { return m.names(), nil }
func (m *memFS) MkdirAll(string, fs.FileMode) error { return nil }
func (m *memFS) PathJoin(elem ...string) string     { return path.Join(elem...) }
func (m *memFS) PathDir(name string) string         { return path.Dir(name) }

// A memFile is an open file, or the directory if it has no inode.
type memFile struct {
	vfs.File
	fs      *memFS
	inode   *inode
	offset  int
	batches [][]byte // given to WriteAt since the last Sync
	last    extent   // where the last of them is
}

func (f *memFile) Read(b []byte) (int, error) {
	if f.offset >= len(f.inode.data) {
		return 0, io.EOF
	}
	n := copy(b, f.inode.data[f.offset:])
	f.offset += n
	return n, nil
}

func (f *memFile) Write(b []byte) (int, error) {
	n, err := f.write(b, f.offset)
	f.offset += n
	return n, err
}

func (f *memFile) WriteAt(b []byte, offset int64) (int, error) {
	n, err := f.write(b, int(offset))
	if err == nil {
		f.batches, f.last = append(f.batches, bytes.Clone(b)), extent{f.inode, int(offset), len(b)}
	}
	return n, err
}

func (f *memFile) write(b []byte, offset int) (int, error) {
	if err := f.fs.spend(); err != nil {
		return 0, err
	}
	n, end := f.inode, offset+len(b)
	old := bytes.Clone(n.data[min(offset, len(n.data)):min(end, len(n.data))])
	n.unsynced = append(n.unsynced, overwrite{offset, len(b), old})
	n.data = append(n.data, make([]byte, max(0, end-len(n.data)))...)
	return copy(n.data[offset:], b), nil
}

func (f *memFile) Sync() error {
	if err := f.fs.spend(); err != nil {
		return err
	}
	if f.inode == nil {
		f.fs.versions = nil
		if f.fs.renamed {
			f.fs.renamed = false
			f.fs.watcher.manifestSynced()
		}
		return nil
	}
	for _, batch := range f.batches {
		f.fs.last = f.last
		f.fs.renamed = false // that manifest, if it is not durable yet, is older than this batch
		f.fs.watcher.batchSynced(batch)
	}
	f.inode.unsynced, f.batches = nil, nil
	return nil
}

func (f *memFile) SyncData() error             { return f.Sync() }
func (f *memFile) Close() error                { return nil }
func (f *memFile) Stat() (vfs.FileInfo, error) { return fileInfo{size: len(f.inode.data)}, nil }

type fileInfo struct {
	vfs.FileInfo
	size int
}

func (i fileInfo) Size() int64 { return int64(i.size) }
