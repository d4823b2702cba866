package config

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// To read a file takes a goroutine that may block, and so wakes two threads. Twice a second, that is a fortieth of a busy
// service's CPU. A file's stamp can be had without blocking, so the files are read only if their stamps do not vouch for them.

const (
	// Two writes can leave the same stamp only if they are closer together than this.
	stampResolution = 2 * time.Second

	// A write through shared memory may leave no trace in a stamp, so the files are read this often anyway.
	stampsVouchFor = 10 * time.Second
)

// A stamp changes when its path leads to another file, or the file is written.
type stamp struct {
	device, inode, size uint64
	changed             int64
}

type stampedFile struct {
	path string
	stamp
}

// A stampWatch remembers the stamps of files whose content has stayed the same.
type stampWatch struct {
	files []stampedFile
	since time.Time // when they were first seen to have those stamps

	vouched atomic.Pointer[vouchedFiles]
}

type vouchedFiles struct {
	files []stampedFile
	until time.Time
}

// changed is [source.changed], and notes the stamps. They are taken first, so a write during the reading changes them.
func (w *stampWatch) changed(s *source) bool {
	w.vouched.Store(nil)
	began := time.Now()
	files, stamped := stampAll(slices.Sorted(maps.Keys(s.seen)))
	changed := s.changed()
	if changed || !stamped || !slices.Equal(files, w.files) {
		w.files, w.since = files, time.Now()
	} else if began.Sub(w.since) >= stampResolution {
		w.vouched.Store(&vouchedFiles{files, began.Add(stampsVouchFor)})
	}
	return changed
}

func stampAll(paths []string) (files []stampedFile, ok bool) {
	for _, path := range paths {
		s, ok := stampOf(path)
		if !ok || !isLocal(path) {
			return nil, false
		}
		files = append(files, stampedFile{path, s})
	}
	return files, true
}

// NeedsReload reports whether [Keyring.Reload] might find a change. It never waits for a disk.
func (k *Keyring) NeedsReload() bool {
	v := k.stamps.vouched.Load()
	return v == nil || time.Now().After(v.until) || slices.ContainsFunc(v.files, func(f stampedFile) bool {
		s, ok := stampOf(f.path)
		return !ok || s != f.stamp
	})
}
