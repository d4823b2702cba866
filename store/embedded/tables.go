package embedded

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/fuse"
)

// The tables are a Pebble database without a log of its own: what it has not flushed, the
// store's log has.
type tables struct {
	mu sync.RWMutex // Pebble panics if it is used while or after it closes
	db *pebble.DB
	fs *fuse.FS // blown by the first error of the disk, or of Pebble's background work
}

func openTables(disk vfs.FS, dir string, failed func(error)) (*tables, error) {
	fs := fuse.New(disk)
	fail := func(err error) { failed(fs.Blow(describe(err))) }
	opts := &pebble.Options{
		FS:                 fs,
		Logger:             logger{fail},
		FormatMajorVersion: pebble.FormatTableFormatV6, // checksums the footer too
		DisableWAL:         true,
		CacheSize:          96 << 20, // memtables count against it
		MemTableSize:       24 << 20,
		// A stalled write cannot be interrupted, so awaitRoom does the stalling instead.
		MemTableStopWritesThreshold: 1 << 10,
		L0StopWritesThreshold:       1 << 10,
		L0CompactionThreshold:       8,
		EventListener: &pebble.EventListener{
			BackgroundError: fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { fail(info.Details) },
		},
	}
	// The usual scheduler wakes ten times a second, to see whether it may run more compactions at
	// once. The answer here is always one, and the end of each starts the next.
	opts.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // deeper levels inherit it
	// Most bytes are ids, which are random.
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, fs.Blow(describe(err))
	}
	if err := fs.Failure(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &tables{db: db, fs: fs}, nil
}

func describe(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// logger drops Pebble's chatter; its errors arrive as events.
type logger struct{ fail func(error) }

func (logger) Infof(string, ...any)  {}
func (logger) Errorf(string, ...any) {}

// Fatalf returns, which Pebble does not expect. Whatever it goes on to do cannot reach the disk
// or a caller, because the fuse has blown.
func (l logger) Fatalf(format string, args ...any) { l.fail(fmt.Errorf(format, args...)) }

func (t *tables) use(f func(*pebble.DB) error) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.db == nil {
		return ErrClosed
	}
	if err := t.fs.Failure(); err != nil {
		return err
	}
	err := f(t.db)
	return cmp.Or(t.fs.Failure(), describe(err))
}

func (t *tables) close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	db := t.db
	t.db = nil
	return db.Close()
}

func (t *tables) row(name string) (s state, err error) {
	err = t.use(func(db *pebble.DB) error {
		value, closer, err := db.Get([]byte(name))
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		d := decoder{rest: value}
		s = d.state()
		return errors.Join(d.end(), closer.Close())
	})
	return s, err
}

// iterate calls f with an iterator over the keys of from's kind, starting at from.
func (t *tables) iterate(from []byte, f func(*pebble.Iterator) error) error {
	return t.use(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: []byte{from[0] + 1}})
		if err != nil {
			return err
		}
		err = f(it)
		if closeErr := it.Close(); closeErr != nil {
			return closeErr
		}
		return err
	})
}

// first returns the value of the first key of from's kind at or after from, or nil.
func (t *tables) first(from []byte) (value []byte, err error) {
	err = t.iterate(from, func(it *pebble.Iterator) error {
		if it.First() {
			value = bytes.Clone(it.Value())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return value, nil
}

// scan calls f for each key of the kind. Unless it fails, f must decode both in full.
func (t *tables) scan(kind byte, f func(key, value *decoder) error) error {
	return t.iterate([]byte{kind}, func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); it.Next() {
			key, value := decoder{rest: it.Key()[1:]}, decoder{rest: it.Value()}
			if err := f(&key, &value); err != nil {
				return err
			}
			if err := errors.Join(key.end(), value.end()); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *tables) write(cp *checkpoint) error {
	return t.use(func(db *pebble.DB) error {
		batch := db.NewBatch()
		defer batch.Close()
		put := func(key, value []byte) error {
			if len(value) == 0 {
				return batch.Delete(key, nil)
			}
			return batch.Set(key, value, nil)
		}
		for _, w := range cp.writes {
			if err := put(w.key, w.value); err != nil {
				return err
			}
		}
		var key, value []byte
		for _, r := range cp.rows {
			key, value = append(key[:0], r.name...), value[:0]
			if r.count != 0 || r.value != nil {
				value = appendState(value, r.state)
			}
			if err := put(key, value); err != nil {
				return err
			}
		}
		return batch.Commit(pebble.NoSync)
	})
}

func (t *tables) deleteRange(from, to []byte) error {
	return t.use(func(db *pebble.DB) error { return db.DeleteRange(from, to, pebble.NoSync) })
}

// flush begins to make all that was written durable. If the disk fails, done may never
// close, or close although nothing was written: ask the fuse afterwards.
func (t *tables) flush() (done <-chan struct{}, err error) {
	err = t.use(func(db *pebble.DB) (err error) {
		done, err = db.AsyncFlush()
		return err
	})
	return done, err
}

func (t *tables) flushAndWait() error {
	done, err := t.flush()
	if err != nil {
		return err
	}
	select {
	case <-done:
	case <-t.fs.Blown():
	}
	return t.fs.Failure()
}
