// Package failstop lets a Pebble database without a write-ahead log outlive a failing disk. Left to
// itself, Pebble answers some errors with a panic, and retries others for ever.
package failstop

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrClosed is returned after Close.
var ErrClosed = errors.New("the database is closed")

// A DB is a Pebble database whose owner logs what it has not yet flushed. The first failure, of
// the disk, of a call or of Pebble's background work, stops it: every later call returns
// that failure, and nothing more is written. Its methods may be called concurrently.
type DB struct {
	FS       *FS
	describe func(error) error

	mu     sync.RWMutex // Pebble panics if it is used while or after it closes
	pebble *pebble.DB   // nil once closed
}

// Open opens the database in dir, or creates one. The caller's options give the sizes; Open adds
// the rest. A failure that is not the disk's is passed through describe. It waits for no
// sync, so what it finds is certain to be durable only after [DB.AwaitOpen] or [DB.Flush].
//
// Writes never stall, because a stalled write cannot be interrupted and on a failed disk never
// ends. The caller must bound what it has not flushed.
func Open(disk vfs.FS, dir string, opts *pebble.Options, describe func(error) error) (*DB, error) {
	db := &DB{FS: newFS(disk), describe: describe}
	opts.FS, opts.Logger, opts.DisableWAL = db.FS, logger{db}, true
	opts.FormatMajorVersion = pebble.FormatTableFormatV6 // the first to checksum tables' footers
	opts.MemTableStopWritesThreshold, opts.L0StopWritesThreshold = math.MaxInt16, math.MaxInt16
	// Most of our bytes are digests, which do not compress.
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	opts.Experimental.CompactionScheduler = new(scheduler)
	opts.EventListener = cmp.Or(opts.EventListener, new(pebble.EventListener))
	opts.EventListener.BackgroundError = func(err error) { db.fail(err) }
	opts.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { db.fail(info.Details) }

	var err error
	db.FS.opening.begin()
	if db.pebble, err = pebble.Open(dir, opts); err != nil {
		err = db.fail(err)
		db.FS.opening.finish()
		return nil, err
	}
	db.FS.opening.end()
	if err := db.FS.Failure(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// fail stops the database, and returns the first failure. One of the disk is on record already.
func (db *DB) fail(err error) error { return db.FS.Stop(db.describe(err)) }

// Use runs f unless the database has stopped, and stops it if f fails.
func (db *DB) Use(f func(*pebble.DB) error) error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.pebble == nil {
		return ErrClosed
	}
	if err := db.FS.Failure(); err != nil {
		return err
	}
	if err := f(db.pebble); err != nil {
		return db.fail(err)
	}
	return db.FS.Failure()
}

// Err returns why the database has stopped, or nil while it works.
func (db *DB) Err() error { return db.Use(func(*pebble.DB) error { return nil }) }

// Get passes a key's value to f, if it has one. The value is valid only during the call.
func (db *DB) Get(key []byte, f func(value []byte) error) error {
	return db.Use(func(p *pebble.DB) error {
		value, closer, err := p.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		return errors.Join(f(value), closer.Close())
	})
}

// DeleteRange removes the keys in [from, to).
func (db *DB) DeleteRange(from, to []byte) error {
	return db.Use(func(p *pebble.DB) error { return p.DeleteRange(from, to, pebble.NoSync) })
}

// AwaitOpen waits until all that Open found is durable, and then is like [DB.Err].
func (db *DB) AwaitOpen() error {
	db.FS.opening.finish()
	return db.Err()
}

// Flush makes all that was written durable.
func (db *DB) Flush() error {
	db.FS.opening.finish()
	return db.Use(func(p *pebble.DB) error {
		// Pebble retries a failed flush for ever, so its own Flush would never return.
		done, err := p.AsyncFlush()
		if err == nil {
			select {
			case <-done:
			case <-db.FS.Stopped():
			}
		}
		return err
	})
}

// Close waits for the calls in progress. What has not been flushed may be lost.
func (db *DB) Close() error {
	db.FS.opening.finish()
	db.mu.Lock()
	defer db.mu.Unlock()
	p := db.pebble
	if p == nil {
		return ErrClosed
	}
	db.pebble = nil
	return p.Close()
}

// logger keeps Pebble from printing, and from ending the process. Its errors arrive as events.
type logger struct{ db *DB }

func (logger) Infof(string, ...any)  {}
func (logger) Errorf(string, ...any) {}

// Fatalf returns, which Pebble does not expect. Whatever it goes on to do cannot reach the disk
// or a caller, because the database has stopped.
func (l logger) Fatalf(format string, args ...any) { l.db.fail(fmt.Errorf(format, args...)) }
