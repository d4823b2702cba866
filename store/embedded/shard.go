package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// WithShardKey tells a shard which key of [keelwright.By] each of its own keys belongs to, as "customer-7" for
// "customer-7/balance". Without it they are the same. A shard moves rows by that, and refuses a handler any row
// that is in another slot than its caller's key. Every shard of a service must have the same function, for good.
func WithShardKey(by func(key string) string) Option { return func(s *settings) { s.shardKey = by } }

// ErrOtherShard is the error of a [DB.Update] that uses a key which another shard owns.
var ErrOtherShard = errors.New("embedded: another shard owns the key")

var (
	_ shard.Store = (*DB)(nil)
	_ shard.Work  = (*work)(nil)
)

// A slot has two of the rows in kept.go. One has its record. Work shares the other, so that a slot which is
// never idle can be closed without waiting.
func slotKeys(kind string) (keys [shard.Slots + 1]string) {
	for slot := range keys {
		keys[slot] = kind + string([]byte{byte(slot >> 8), byte(slot)})
	}
	return keys
}

var recordKeys, useKeys = slotKeys("slot"), slotKeys("use")

// scanRows bounds the rows that one step of a move looks at. They are not ordered by slot.
const scanRows = 1 << 16

func (db *DB) slotOf(key string) shard.Slot {
	if db.shardKey != nil {
		key = db.shardKey(key)
	}
	return shard.Of(key)
}

// InitSlots is for [keelwright.Serve].
func (db *DB) InitSlots(ctx context.Context, record []byte) error {
	db.isShard.Store(true)
	if records, err := db.ReadSlots(ctx); len(records) > 0 || err != nil {
		return err
	}
	return db.update(ctx, keptService, func(tx *Tx) error {
		return tx.putRecords(1, slices.Repeat([][]byte{record}, shard.Slots))
	})
}

// ReadSlots is for [keelwright.Serve].
func (db *DB) ReadSlots(context.Context) (records [][]byte, _ error) {
	for _, key := range recordKeys[1:] {
		s, err := db.committed(keptService, key)
		if s.value == nil || err != nil {
			return nil, err
		}
		records = append(records, s.value)
	}
	return records, nil
}

// checkSlot keeps a Tx to rows that a move would wait for.
func (tx *Tx) checkSlot(key string) error {
	if tx.part.Service == keptService {
		return nil
	}
	slot := tx.db.slotOf(key)
	if slices.Contains(tx.slots, slot) {
		return nil
	} else if !tx.local {
		return fmt.Errorf("embedded: the key %.60q is not in the slot that the caller gave with By, so another shard may own it: see WithShardKey", key)
	}
	b, err := tx.share(slot)
	switch r, _ := shard.DecodeRecord(b); {
	case err != nil || r.Phase == shard.Open:
		return err
	case r.Phase.Owned():
		return keelwright.ErrConflict
	}
	return ErrOtherShard
}

func (tx *Tx) share(slot shard.Slot) ([]byte, error) {
	// The first look keeps work that will be refused out of a drain's way. The second, under the lock, is what counts.
	for locked := false; ; locked = true {
		s, err := tx.db.committed(keptService, recordKeys[slot])
		if r, _ := shard.DecodeRecord(s.value); err != nil || r.Phase != shard.Open {
			return s.value, err
		} else if locked {
			tx.slots = append(tx.slots, slot)
			return s.value, nil
		}
		if err := tx.withRow(keptService, useKeys[slot], shared, func(*claim) error { return nil }); err != nil {
			return nil, err
		}
	}
}

func (tx *Tx) putRecords(first shard.Slot, records [][]byte) (err error) {
	for i := 0; i < len(records) && err == nil; i++ {
		err = tx.putKept(recordKeys[int(first)+i], records[i])
	}
	return err
}

func (tx *Tx) putKept(key string, value []byte) error {
	return tx.withRow(keptService, key, exclusive, func(c *claim) error {
		c.written, c.value = true, append([]byte{}, value...)
		return nil
	})
}

// replace sets one of the service's rows, whichever slot it is in.
func (tx *Tx) replace(key []byte, s state) error {
	return tx.withRow(tx.part.Service, string(key), exclusive, func(c *claim) error {
		c.written, c.value = true, s.value
		c.setDelta(s.count - c.row.count)
		return nil
	})
}

// slotTx implements [shard.Tx].
type slotTx struct{ *work }

// Slots implements [shard.Work].
func (w *work) Slots() shard.Tx { return slotTx{w} }

func (t slotTx) Share(ctx context.Context, slot shard.Slot) (record []byte, err error) {
	err = t.use(ctx, func(tx *Tx) (err error) {
		record, err = tx.share(slot)
		return err
	})
	return record, err
}

// each calls f for 0 to n-1, until it fails.
func (t slotTx) each(ctx context.Context, n int, f func(tx *Tx, i int) error) error {
	return t.use(ctx, func(tx *Tx) (err error) {
		for i := 0; i < n && err == nil; i++ {
			err = f(tx, i)
		}
		return err
	})
}

func (t slotTx) lock(ctx context.Context, keys []string) (values [][]byte, err error) {
	err = t.each(ctx, len(keys), func(tx *Tx, i int) error {
		return tx.withRow(keptService, keys[i], exclusive, func(c *claim) error {
			values = append(values, c.row.value)
			return nil
		})
	})
	return values, err
}

func (t slotTx) Lock(ctx context.Context, slots shard.Range) ([][]byte, error) {
	return t.lock(ctx, recordKeys[slots.First:slots.Last+1])
}

func (t slotTx) Drain(ctx context.Context, slots shard.Range) error {
	_, err := t.lock(ctx, useKeys[slots.First:slots.Last+1])
	return err
}

func (t slotTx) Put(ctx context.Context, slots shard.Range, records [][]byte) error {
	return t.use(ctx, func(tx *Tx) error { return tx.putRecords(slots.First, records) })
}

func (t slotTx) Rows(_ context.Context, slots shard.Range, cursor []byte) ([]shard.Row, []byte, error) {
	return t.db.scan(t.part.Service, cursor, nil, func(key []byte) bool { return slots.Has(t.db.slotOf(string(key))) })
}

func (t slotTx) PutRows(ctx context.Context, slots shard.Range, rows []shard.Row) error {
	return t.each(ctx, len(rows), func(tx *Tx, i int) error {
		d := decoder{rest: rows[i].Value}
		s := d.state()
		if err := d.end(); err != nil {
			return err
		} else if !slots.Has(t.db.slotOf(string(rows[i].Key))) {
			return keelwright.Decline("the shards disagree on the slot of the key %.60q: give them the same WithShardKey", rows[i].Key)
		}
		return tx.replace(rows[i].Key, s)
	})
}

func (t slotTx) DropRows(ctx context.Context, slots shard.Range, cursor []byte) ([]byte, error) {
	rows, next, err := t.Rows(ctx, slots, cursor)
	if err != nil {
		return nil, err
	}
	return next, t.each(ctx, len(rows), func(tx *Tx, i int) error { return tx.replace(rows[i].Key, state{}) })
}

func (t slotTx) Claims(_ context.Context, after, last []byte) ([]shard.Row, error) {
	claims, _, err := t.db.scan(keptService, append(slices.Clip(after), 0), last, func([]byte) bool { return true })
	for i := 0; i < len(claims) && err == nil; i++ {
		d := decoder{rest: claims[i].Value}
		claims[i].Value = d.state().value
		err = d.end()
	}
	return claims, err
}

func (t slotTx) PutClaims(ctx context.Context, claims []shard.Row) error {
	return t.each(ctx, len(claims), func(tx *Tx, i int) error { return tx.putKept(string(claims[i].Key), claims[i].Value) })
}

// scan returns a page of a service's committed rows from a key on, up to the last if there is one, and the key at which to go on.
func (db *DB) scan(service string, from, last []byte, wanted func(key []byte) bool) (rows []shard.Row, next []byte, err error) {
	if _, err := db.writeBehind(); err != nil {
		return nil, nil, err
	}
	prefix := appendRowName(nil, service, "")
	err = db.tables.iterate(slices.Concat(prefix, from), func(it *pebble.Iterator) error {
		seen, size := 0, 0
		for it.First(); it.Valid() && bytes.HasPrefix(it.Key(), prefix); it.Next() {
			key := it.Key()[len(prefix):]
			if last != nil && bytes.Compare(key, last) > 0 {
				break
			}
			want := wanted(key)
			if seen++; want {
				size += len(key) + len(it.Value())
			}
			if seen > scanRows || size > shard.PageBytes && len(rows) > 0 {
				next = bytes.Clone(key)
				break
			} else if want {
				rows = append(rows, shard.Row{Key: bytes.Clone(key), Value: bytes.Clone(it.Value())})
			}
		}
		return nil
	})
	if err != nil {
		return nil, nil, db.check(err)
	}
	return rows, next, nil
}
