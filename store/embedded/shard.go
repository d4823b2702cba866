package embedded

import (
	"bytes"
	"cmp"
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
// that is in another slot than its caller's key. Every shard of a service must have the same function, for good. A shard does not
// start if the function puts one of its first million rows in a slot that it does not have.
func WithShardKey(by func(key string) string) Option { return func(s *settings) { s.shardKey = by } }

// ErrOtherShard is the error of [DB.Get], [DB.Count] and [DB.Update] for a key that another shard owns.
// While a key is moving, their error is [keelwright.ErrConflict].
var ErrOtherShard = errors.New("embedded: another shard owns the key")

var (
	_ shard.Store       = (*DB)(nil)
	_ shard.DirectStore = (*DB)(nil)
	_ shard.Work        = (*work)(nil)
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
func (db *DB) InitSlots(ctx context.Context, name string, record []byte) error {
	db.servedAs.Store(&name)
	if !db.hasFormat3() {
		return db.initSlots(ctx, name, record)
	}
	if err := db.noteSeeded(ctx, shard.Service(name)); err != nil {
		return err
	}
	if err := db.initSlots(ctx, name, record); err != nil {
		return err
	}
	return db.leaveFormat3(ctx, shard.Service(name))
}

func (db *DB) initSlots(ctx context.Context, name string, record []byte) error {
	if records, err := db.ReadSlots(ctx); err != nil {
		return err
	} else if len(records) > 0 {
		return db.checkShardKey(name, records)
	}
	return db.update(ctx, keptService, func(tx *Tx) error {
		initial, err := shard.DecodeRecord(record)
		if err = cmp.Or(err, db.checkNoneHidden(initial)); err != nil {
			return err
		}
		return tx.putRecords(1, slices.Repeat([][]byte{record}, shard.Slots))
	})
}

// checkedRows bounds the rows that a start looks at, and so its time, to about half a second.
const checkedRows = 1 << 20

// checkShardKey fails if the function of [WithShardKey] is not the one by which the rows were placed. Callers would look for them elsewhere.
func (db *DB) checkShardKey(name string, records [][]byte) error {
	var absent [shard.Slots + 1]bool
	for i, b := range records {
		r, err := shard.DecodeRecord(b)
		absent[i+1] = err == nil && r.Phase == shard.Absent
	}
	if !slices.Contains(absent[:], true) {
		return nil
	}
	var cursor []byte
	for range checkedRows / scanRows {
		strays, next, err := db.scan(name, cursor, nil, func(key []byte) bool { return absent[db.slotOf(string(key))] })
		if len(strays) > 0 {
			return fmt.Errorf("%w: WithShardKey puts its key %.60q in another shard's slot. Nothing was changed: give it the function that it had when its slots moved",
				keelwright.ErrWrongStore, strays[0].Key)
		} else if cursor = next; next == nil {
			return err
		}
	}
	return nil
}

// SwapSlots is for [keelwright.Serve].
func (db *DB) SwapSlots(ctx context.Context, slots shard.Range, old, record []byte) error {
	return db.update(ctx, keptService, func(tx *Tx) (err error) {
		for slot := slots.First; slot <= slots.Last && err == nil; slot++ {
			err = tx.withRow(keptService, recordKeys[slot], exclusive, func(c *claim) error {
				if bytes.Equal(c.row.value, old) {
					c.written, c.value = true, bytes.Clone(record)
				}
				return nil
			})
		}
		return err
	})
}

// GuardRows is for [keelwright.Serve]. Every use of a row is checked already.
func (db *DB) GuardRows(context.Context, string) error { return nil }

// ShutOutReplicas is for [keelwright.Serve]. There are none, since only one process can open the store.
func (db *DB) ShutOutReplicas(context.Context) error { return nil }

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

// ServeSlots is for [keelwright.Serve].
func (db *DB) ServeSlots(s shard.Server) { db.server.Store(&s) }

// ForgetSlots is for [keelwright.Serve].
func (db *DB) ForgetSlots(ctx context.Context, initial []byte) error {
	if err := db.SwapSlots(ctx, shard.Range{First: 1, Last: shard.Slots}, initial, nil); err != nil {
		return err
	}
	db.servedAs.Store(nil)
	return nil
}

// awaitServer keeps a shard from being updated before it knows whether it has been restored, since a repair could delete the update.
func (db *DB) awaitServer(ctx context.Context, service string) error {
	if service == identityService { // which the acceptors are asked about
		return nil
	} else if s := db.server.Load(); s != nil {
		return s.Await(ctx)
	}
	_, sharded, err := db.shardOf(service)
	if sharded {
		return shard.ErrNotServed
	} else if err != nil {
		return err
	}
	return db.noteSeeded(ctx, service)
}

// shardOf returns the name under which a service's rows are kept. If the store is one of its shards, that is the shard's.
func (db *DB) shardOf(service string) (name string, sharded bool, _ error) {
	s, err := db.committed(keptService, recordKeys[1])
	if s.value == nil || err != nil {
		return service, false, err
	}
	r, err := shard.DecodeRecord(s.value)
	name, sharded = r.HolderIn(service)
	return name, sharded, err
}

// checkOwned takes a slot's record.
func (db *DB) checkOwned(record []byte) error {
	if r, _ := shard.DecodeRecord(record); !r.Phase.Owned() {
		return ErrOtherShard
	} else if s := db.server.Load(); r.Phase == shard.Doubted || s != nil && s.Doubts(record) {
		return shard.ErrDoubt
	} else if r.Phase == shard.Drained { // the switch may have committed
		return keelwright.ErrConflict
	}
	return nil
}

// owned is committed for a program's own reads. Those take no lock, so a row counts if its slot's record is the same before and after.
func (db *DB) owned(service, key string) (row state, err error) {
	if err := db.awaitVerdict(context.Background(), service); err != nil {
		return row, err
	}
	service, sharded, err := db.shardOf(service)
	if s := db.server.Load(); err == nil && s != nil && (sharded || s.Service == shard.Service(service)) {
		if err = s.AwaitRead(); err == nil && !sharded { // its slots were given their records during the wait
			service, sharded, err = db.shardOf(service)
		}
	}
	if err == nil && !sharded {
		return db.committed(service, key)
	}
	for before := []byte(nil); err == nil; {
		now, failed := db.committed(keptService, recordKeys[db.slotOf(key)])
		if err = cmp.Or(failed, db.checkOwned(now.value)); err != nil {
			break
		} else if bytes.Equal(before, now.value) {
			return row, nil
		}
		before = now.value
		row, err = db.committed(service, key)
	}
	return state{}, err
}

// checkSlot keeps a Tx to rows that a move would wait for.
func (tx *Tx) checkSlot(key string) error {
	slot := tx.db.slotOf(key)
	if slices.Contains(tx.slots, slot) {
		return nil
	} else if !tx.local {
		return fmt.Errorf("embedded: the key %.60q is not in the slot that the caller gave with By, so another shard may own it: see WithShardKey", key)
	}
	b, err := tx.share(slot)
	if err = cmp.Or(err, tx.db.checkOwned(b)); err != nil {
		tx.slots = nil // so that the next use is refused too
	} else if !slices.Contains(tx.slots, slot) { // it is closed for a move
		return keelwright.ErrConflict
	}
	return err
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

func (t slotTx) Lock(ctx context.Context, slots shard.Range) (values [][]byte, err error) {
	err = t.each(ctx, slots.Len(), func(tx *Tx, i int) error {
		return tx.withRow(keptService, recordKeys[int(slots.First)+i], exclusive, func(c *claim) error {
			values = append(values, c.row.value)
			return nil
		})
	})
	return values, err
}

func (t slotTx) Drain(ctx context.Context, slots shard.Range) error {
	return t.accountFor(ctx, slots) // which locks the rows that work shares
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

func (t slotTx) Digest(_ context.Context, slots shard.Range) (shard.Digest, error) {
	return shard.Digest{Slots: slices.Repeat([]uint64{shard.Fenced}, slots.Len())}, nil
}

func (t slotTx) DropRows(ctx context.Context, slots shard.Range, stale []uint64, cursor []byte) ([]byte, error) {
	return t.drop(ctx, slots, cursor, func(tx *Tx, key []byte) error {
		if stale == nil {
			return nil
		} else if stale[t.db.slotOf(string(key))-slots.First] != shard.Fenced {
			return keelwright.Decline(shard.Uncopied, fmt.Sprintf("one is %.40q", key))
		}
		return tx.checkAccountedFor(key)
	})
}

func (t slotTx) drop(ctx context.Context, slots shard.Range, cursor []byte, check func(tx *Tx, key []byte) error) ([]byte, error) {
	rows, next, err := t.Rows(ctx, slots, cursor)
	if err != nil {
		return nil, err
	}
	err = t.each(ctx, len(rows), func(tx *Tx, i int) error { return cmp.Or(check(tx, rows[i].Key), tx.replace(rows[i].Key, state{})) })
	if err == nil && next == nil {
		err = t.accountFor(ctx, slots)
	}
	return next, err
}

func (t slotTx) Claims(_ context.Context, after, last []byte) ([]shard.Claim, error) {
	age, err := t.db.committed(keptService, ageKey)
	if err != nil {
		return nil, err
	}
	rows, _, err := t.db.scan(keptService, append(slices.Clip(after), 0), last, func([]byte) bool { return true })
	claims := make([]shard.Claim, len(rows))
	for i := 0; i < len(rows) && err == nil; i++ {
		d := decoder{rest: rows[i].Value}
		s := d.state()
		claims[i] = shard.Claim{Row: shard.Row{Key: rows[i].Key, Value: s.value}, Left: timeLeft(s.count, age.count, t.keyRetention)}
		err = d.end()
	}
	return claims, err
}

func (t slotTx) PutClaims(ctx context.Context, claims []shard.Claim) error {
	return t.each(ctx, len(claims), func(tx *Tx, i int) error {
		return tx.withRow(keptService, string(claims[i].Key), exclusive, func(c *claim) error {
			c.keep(claims[i].Value, max(c.tx.keyRetention, claims[i].Left))
			return nil
		})
	})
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
