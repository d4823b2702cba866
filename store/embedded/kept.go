package embedded

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/steps"
)

// What [keelwright.Work.Claim] keeps are rows of a service whose name no other can have. A row's count
// is the store's age when it was committed. That age is a row too, which only running time advances,
// so no jump of the wall clock can make a key expire early.
const (
	keptService = "\x00kept"
	ageKey      = "age" // in milliseconds

	// The age advances by at most ageStep at a time, and so a row is at most that much younger than it seems.
	ageStep = time.Minute

	// A claim with a retention of its own has that added to its count, and ownRetention too. So any service of the store
	// may sweep it, and an earlier release leaves it alone.
	ownRetention = 1 << 56

	sweepsPerRetention = 4
	sweepBatch         = 512
)

// aging is the state of ExpireClaims.
type aging struct {
	sync.Mutex
	row   *row      // pinned, and guarded by db.mu
	since time.Time // the age has yet to count the time from here on

	sweptAt, droppedAt int64 // the ages at which old claims and old receipts last went
}

var keptPrefix = string(appendRowName(nil, keptService, ""))

// kept reports whether a service's claim is on one of these rows, and not on one of its own.
func (c *claim) kept() bool {
	return c.row.kept && c.tx.part.Service != keptService
}

func (db *DB) loadAge() error {
	db.age.row, db.age.since = db.rows.find(keptService, ageKey), time.Now()
	db.age.row.pins++
	return db.load(db.age.row)
}

// Claim implements [keelwright.Work].
func (w *work) Claim(ctx context.Context, key keelwright.ClaimKey, value []byte) (earlier []byte, taken bool, err error) {
	err = w.use(ctx, func(tx *Tx) error {
		// What is committed needs no lock, so those who only read it do not conflict.
		s, err := w.db.committed(keptService, string(key[:]))
		if earlier = s.value; earlier != nil || err != nil {
			return err
		}
		return tx.withRow(keptService, string(key[:]), exclusive, func(c *claim) error {
			if earlier = c.row.value; earlier == nil {
				c.keep(value, api.RetentionOf(key, tx.keyRetention))
			}
			return nil
		})
	})
	if err != nil {
		return nil, false, err
	}
	return bytes.Clone(earlier), earlier != nil, nil
}

// keep writes a claim of some work.
func (c *claim) keep(value []byte, retention time.Duration) {
	if c.written, c.value = true, append([]byte{}, value...); retention > 0 {
		c.setDelta(ownRetention + retention.Milliseconds())
	}
}

// timeLeft returns how long a claim with some count must yet be kept. One with no retention of its own is given the usual one, whole.
func timeLeft(count, age int64, usual time.Duration) time.Duration {
	if count < ownRetention {
		return usual
	}
	return time.Duration(min(count-ownRetention-age+ageStep.Milliseconds(), api.ForGood.Milliseconds())) * time.Millisecond
}

// ExpireClaims implements [keelwright.WorkStore].
func (db *DB) ExpireClaims(ctx context.Context, retention time.Duration) error {
	a := &db.age
	a.Lock()
	defer a.Unlock()
	var age int64
	now := time.Now()
	err := db.update(ctx, keptService, func(tx *Tx) (err error) {
		if err = tx.Add(ageKey, min(now.Sub(a.since), ageStep).Milliseconds()); err == nil {
			age, err = tx.Count(ageKey)
		}
		return err
	})
	if a.since = now; err != nil {
		return err
	}
	expiredBy := func(retention time.Duration) int64 { return age - (retention + ageStep).Milliseconds() - 1 }
	receipts := steps.RetentionsOf(ctx, retention).Cluster
	if age >= a.droppedAt+receipts.Milliseconds()/sweepsPerRetention {
		if err := db.dropOldFence(expiredBy(receipts)); err != nil {
			return err
		}
		a.droppedAt = age
	}
	if age < a.sweptAt+retention.Milliseconds()/sweepsPerRetention {
		return nil
	}
	expired := func(count int64) bool {
		return count <= expiredBy(retention) || count >= ownRetention && count-ownRetention <= expiredBy(receipts)
	}
	for from := []byte(nil); expiredBy(receipts) >= 0; {
		var keys []string
		if keys, from, err = db.findExpired(from, expired); err != nil {
			return db.check(err)
		}
		if err := db.update(ctx, keptService, func(tx *Tx) error { return dropKept(tx, keys, expired) }); err != nil {
			return err
		}
		if from == nil {
			break
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	a.sweptAt = age
	return nil
}

// findExpired looks at a batch of the tables' rows, and returns the old ones and where to go on, or nil.
func (db *DB) findExpired(from []byte, expired func(count int64) bool) (keys []string, next []byte, err error) {
	prefix := []byte(keptPrefix)
	err = db.tables.iterate(slices.Concat(prefix, from), func(it *pebble.Iterator) error {
		for it.First(); it.Valid() && bytes.HasPrefix(it.Key(), prefix); it.Next() {
			key, value := it.Key()[len(prefix):], decoder{rest: it.Value()}
			if len(keys) == sweepBatch {
				next = bytes.Clone(key)
				break
			}
			if len(key) == len(keelwright.ClaimKey{}) && expired(value.varint()) {
				keys = append(keys, string(key))
			}
		}
		return nil
	})
	return keys, next, err
}

// dropKept looks at each row again, since the tables may be behind.
func dropKept(tx *Tx, keys []string, expired func(count int64) bool) error {
	for _, key := range keys {
		err := tx.with(key, exclusive, func(c *claim) error {
			if expired(c.row.count) {
				c.written, c.value = true, nil
				c.setDelta(-c.row.count)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
