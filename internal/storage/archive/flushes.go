package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage anywhere in its manifest for a torn tail, and opens as an older database without an
// error. So flushes are counted twice: under a key, and afterwards in the name of an empty file. A key that
// is behind the file's name proves that flushed lists were lost.
const flushesPrefix = "flushes."

var flushesKey = []byte{0} // shorter than any list's key, and before them all

func (a *Archive) flushesPath(n uint64) string {
	return a.db.FS.PathJoin(a.dir, flushesPrefix+strconv.FormatUint(n, 10))
}

func (a *Archive) countedFlush() error {
	a.flushes++
	err := a.db.Use(func(p *pebble.DB) error {
		return p.Set(flushesKey, binary.BigEndian.AppendUint64(nil, a.flushes), pebble.NoSync)
	})
	if err == nil {
		err = a.db.Flush()
	}
	if err != nil {
		return err
	}
	return a.db.Use(func(*pebble.DB) error { return a.nameFlushes() })
}

// nameFlushes durably puts the count in the file's name.
func (a *Archive) nameFlushes() (err error) {
	fs := a.db.FS
	if a.named == 0 {
		var f vfs.File
		if f, err = fs.Create(a.flushesPath(a.flushes), vfs.WriteCategoryUnspecified); err == nil {
			err = f.Close()
		}
	} else {
		err = fs.Rename(a.flushesPath(a.named), a.flushesPath(a.flushes))
	}
	if err != nil {
		return err
	}
	a.named = a.flushes
	dir, err := fs.OpenDir(a.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (a *Archive) checkFlushes() error {
	err := a.db.Get(flushesKey, func(value []byte) error {
		_, err := binary.Decode(value, binary.BigEndian, &a.flushes)
		return err
	})
	if err != nil {
		return err
	}
	return a.db.Use(func(*pebble.DB) error {
		if a.flushes < a.named {
			return fmt.Errorf("the database holds %d of its %d flushes", a.flushes, a.named)
		}
		return nil
	})
}

// namedFlushes returns the count in the name of one of the archive's files, or 0.
func namedFlushes(names []string) (named uint64) {
	for _, name := range names {
		if suffix, ok := strings.CutPrefix(name, flushesPrefix); ok {
			if n, err := strconv.ParseUint(suffix, 10, 64); err == nil {
				named = max(named, n)
			}
		}
	}
	return named
}
