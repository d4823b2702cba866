// Safety: a mistake in this file can give a wrong answer.

package sqlwork

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// This file looks at a shard's tables directly, so that a mistake in the application's functions stops a move and loses nothing.

// The guard's answers to a write.
const (
	NotOurs = "keelwright: this row belongs to another shard, or this one has been restored and awaits keelwright shard repair"
	Moving  = "keelwright: this row is moving to another shard, so try again"
)

// ErrTableKept means that a guard could not be added in time.
var ErrTableKept = fmt.Errorf("%w: a transaction or a dump has kept a sharded table for over %d seconds", keelwright.ErrConflict, ShutOutSeconds)

// A Table is one whose rows belong to slots.
type Table struct {
	Name string // which is the same in every shard
	// These are SQL. The hash is a number of 60 bits, from all of a row's values and the table's name, whatever the session's settings.
	From, Slot, Hash string
	Referrers        []Referrer
}

// FindRow is [shard.OpenStore.FindRow] for one table, or for some of its slots. The key is SQL for a text that tells
// its rows apart.
func (t Table) FindRow(ctx context.Context, db Querier, key string, slots ...shard.Range) (string, error) {
	var ranges []string
	for _, r := range slots {
		ranges = append(ranges, within(t.Slot, r))
	}
	wanted := cmp.Or(strings.Join(ranges, " OR "), t.Slot+" IS NOT NULL")
	query := fmt.Sprintf(`SELECT %s, '' FROM %s WHERE %s LIMIT 1`, key, t.From, wanted)
	rows, err := ReadRows(ctx, db, query)
	if len(rows) == 0 || err != nil {
		return "", err
	}
	return fmt.Sprintf("the row %.60q in the table %.64q", rows[0].Key, t.Name), nil
}

// RefuseStray takes what [Table.FindRow] has found in the absent slots of a table that is being guarded. The rest of
// its guard is there by then, so no more can come. Only deletions still pass, and it does not count as guarded.
func RefuseStray(row string, err error) error {
	if row == "" || err != nil {
		return err
	}
	return keelwright.Decline("%s came before its guard, and is another shard's: "+
		"write it at its key's owner, and delete it here by a plain connection", row)
}

// RefuseUndeclared returns nil if there are no such tables. It tells how to declare one as sharded, and as local.
func RefuseUndeclared(tables []shard.Row, sharded, local string) error {
	const shown = 3 // since a reason is short
	var names []string
	for _, table := range tables[:min(len(tables), shown)] {
		names = append(names, fmt.Sprintf("%.40s", table.Key))
	}
	if len(tables) == 0 {
		return nil
	} else if len(tables) > shown {
		names = append(names, fmt.Sprint(len(tables)-shown, " more"))
	}
	return keelwright.Decline("declare each table as sharded (%s) or local (%s), "+
		"or a move would leave its rows behind: %s", sharded, local, strings.Join(names, ", "))
}

// A Referrer is a table that has a foreign key to a [Table].
type Referrer struct {
	Name       string
	Join, Slot string // are SQL. The slot is NULL if it is not sharded
	Index      string // joins the table to itself by the columns that are referred to, if the server locks only their index
}

// checkReferrers declines if deleting the slots' rows would change or delete a row that stays, or be refused for one.
// The query is SELECT %s, or [SlotStatements.Latest].
func (t SlotTx) checkReferrers(ctx context.Context, query string, table Table, slots shard.Range) error {
	for _, r := range table.Referrers {
		stays, err := t.Copier.Call(ctx, fmt.Sprintf(query, fmt.Sprintf(`'', '' FROM %s JOIN %s WHERE %s AND (%s) IS NOT TRUE LIMIT 1`,
			table.From, r.Join, within(table.Slot, slots), within(r.Slot, slots))))
		if err != nil {
			return err
		} else if len(stays) > 0 {
			return keelwright.Decline("a row of %.64q refers to one of %.64q in %v, and does not belong to those slots. Nothing was deleted: remove the reference, or its foreign key",
				r.Name, table.Name, slots)
		}
	}
	return nil
}

// shutOutReferrers keeps the slots' rows from gaining a reference until the work ends, and declines if they have one.
// No drain does that, since the row that refers to them is another slot's.
func (t SlotTx) shutOutReferrers(ctx context.Context, table Table, slots shard.Range) error {
	for _, r := range table.Referrers {
		if _, err := t.Copier.Call(ctx, fmt.Sprintf(t.LockRows, table.From+r.Index+" WHERE "+within(table.Slot, slots))); err != nil {
			return err
		}
	}
	return t.checkReferrers(ctx, t.Latest, table, slots)
}

func within(slot string, slots shard.Range) string {
	return fmt.Sprintf("%s BETWEEN %d AND %d", slot, slots.First, slots.Last)
}

// ReadNumber runs a query whose one row is a name and a number.
func (t SlotTx) ReadNumber(ctx context.Context, query string) (int64, error) {
	rows, err := t.Query(ctx, query)
	if err != nil {
		return 0, err
	} else if len(rows) != 1 {
		return 0, fmt.Errorf("%q gave %d rows", query, len(rows))
	}
	return strconv.ParseInt(string(rows[0].Value), 10, 64)
}

// noRows is the digest of an empty slot. It differs from those that a repair gives a leftover.
const noRows = shard.Fenced + 1

// Digest implements [shard.Tx].
func (t SlotTx) Digest(ctx context.Context, slots shard.Range) (shard.Digest, error) {
	tables, err := t.Copier.Tables(ctx)
	if err != nil {
		return shard.Digest{}, err
	}
	digest, _, err := t.sumUp(ctx, tables, slots)
	return digest, err
}

func (t SlotTx) sumUp(ctx context.Context, tables []Table, slots shard.Range) (d shard.Digest, rows int64, _ error) {
	d = shard.Digest{Slots: slices.Repeat([]uint64{noRows}, slots.Len()), Tables: map[string]uint64{}}
	for _, table := range tables {
		if err := t.checkReferrers(ctx, `SELECT %s`, table, slots); err != nil {
			return d, 0, err
		}
		sums, err := t.Copier.Call(ctx, fmt.Sprintf(`SELECT '', CONCAT_WS(' ', %[1]s, COUNT(*), MOD(SUM(%s), %d)) FROM %s WHERE %s GROUP BY %[1]s LIMIT %[6]d`,
			table.Slot, table.Hash, int64(1)<<60, table.From, within(table.Slot, slots), shard.Slots))
		if err != nil {
			return d, 0, err
		}
		for _, row := range sums {
			var slot shard.Slot
			var count int64
			var sum uint64
			if _, err := fmt.Sscan(string(row.Value), &slot, &count, &sum); err != nil || !slots.Has(slot) {
				return d, 0, keelwright.Decline("the slot of a row of %.64q must be a whole number", table.Name)
			}
			rows += count
			d.Slots[slot-slots.First] += sum
			d.Tables[table.Name] += sum
		}
	}
	return d, rows, nil
}

// passGuard lets a move's own work write the slots' rows. Nobody else sees these records, since the order replaces them before it ends.
func (t SlotTx) passGuard(ctx context.Context, slots shard.Range) error {
	return t.Put(ctx, slots, slices.Repeat([][]byte{shard.Record{Phase: shard.Open}.Encode()}, slots.Len()))
}

// DropRows implements [shard.Tx].
func (t SlotTx) DropRows(ctx context.Context, slots shard.Range, stale []uint64, _ []byte) (next []byte, _ error) {
	// A repair gives slots up without a drain, so a restored part may still add a row to one.
	if stale == nil || slices.Min(stale) < noRows {
		if err := t.Copier.Drain(ctx, slots); err != nil {
			return nil, err
		}
	}
	tables, err := t.Copier.Tables(ctx)
	if err != nil {
		return nil, err
	} else if stale == nil {
		onlyCount(tables)
	}
	for _, table := range tables {
		if err := t.shutOutReferrers(ctx, table, slots); err != nil {
			return nil, err
		}
	}
	digest, rows, err := t.sumUp(ctx, tables, slots)
	if err != nil {
		return nil, err
	}
	for i, copied := range stale {
		if has := digest.Slots[i]; has != noRows && has != copied {
			return nil, keelwright.Decline(shard.Uncopied, fmt.Sprint("some are in slot ", int(slots.First)+i))
		}
	}
	repeats := t.repeats()
	if deleted, err := t.delete(ctx, slots, rows); err != nil {
		return nil, err
	} else if deleted > rows && t.repeats() != repeats {
		return nil, fmt.Errorf("%w: the deletion of %v met a lock, so its rows could not be counted",
			keelwright.ErrConflict, slots)
	} else if deleted > rows {
		return nil, keelwright.Decline("the function that deletes %v would remove %d rows, and the sharded tables have %d there. "+
			"Nothing was deleted: correct it, or declare every table that it deletes from", slots, deleted, rows)
	}
	onlyCount(tables)
	if _, rows, err = t.sumUp(ctx, tables, slots); err == nil && rows > 0 {
		return nil, keelwright.Decline("the function that deletes %v would leave %d of their rows", slots, rows)
	}
	return nil, err
}

// onlyCount spares sumUp the hashing.
func onlyCount(tables []Table) {
	for i := range tables {
		tables[i].Hash = "0"
	}
}

// delete returns how many rows the server says that the application's function has deleted.
func (t SlotTx) delete(ctx context.Context, slots shard.Range, rows int64) (int64, error) {
	if err := t.passGuard(ctx, slots); err != nil {
		return 0, err
	}
	before, err := t.Copier.Deleted(ctx)
	if err != nil {
		return 0, err
	}
	var after int64
	err = t.onlyMoving(ctx, rows, func() (err error) {
		if err = t.Copier.Delete(ctx, slots); err == nil {
			after, err = t.Copier.Deleted(ctx)
		}
		return err
	})
	if after-before > rows { // the caller declines that, whatever has deleted them
		err = nil
	}
	return after - before, err
}

// onlyMoving adds or deletes so many rows, and declines if a trigger may have written more. Such a trigger would take
// a row that moves for one that is new or cancelled.
func (t SlotTx) onlyMoving(ctx context.Context, rows int64, move func() error) error {
	if t.Triggered == nil {
		return move()
	}
	trigger, before, err := t.Triggered(ctx)
	if err != nil {
		return err
	} else if err := move(); err != nil || trigger == "" {
		return err
	}
	_, after, err := t.Triggered(ctx)
	if err == nil && after-before > rows {
		return keelwright.Decline("moving %d rows would write %d, and the trigger or rule %.64q knows nothing of moves. "+
			"Nothing was changed: have it look at current_setting('keelwright.moving', true)", rows, after-before, trigger)
	}
	return err
}

func (t SlotTx) repeats() int64 {
	if t.Repeats == nil {
		return 0
	}
	return t.Repeats()
}
