// Safety: a mistake in this file can give a wrong answer.

package sqlwork

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// SlotPrefix is followed by a slot's two bytes in the key of its record.
const SlotPrefix = shard.SlotPrefix

// A shard keeps each slot's record in keelwright_claim, under a key that no hash will be, and with a stamp that never expires.
func slotKey(slot shard.Slot) []byte {
	return binary.BigEndian.AppendUint16([]byte(SlotPrefix), uint16(slot))
}

// ShutOut is in the error of a process that does not know that its store is a shard. Every release puts a row in keelwright_fence before
// it holds a part, and leaves the column vetoed to its default. A shard gives a value instead, and makes that default an expression that fails.
const ShutOut = "a shard needs KEELWRIGHT_SHARDED"

// ShutOutSeconds is how long that change waits for its lock. It outlasts a transaction whose vote is itself waiting behind the
// change, as in MariaDB with a standby, until that is aborted. Under load there is always one, so a shorter wait fails every time.
const ShutOutSeconds = 6

// ErrFenceKept means that the wait was in vain.
var ErrFenceKept = fmt.Errorf("%w: a transaction or a dump has kept keelwright_fence for over %d seconds", keelwright.ErrConflict, ShutOutSeconds)

// pageRows bounds the rows or claims that one transaction copies.
const pageRows = 500

// SlotStatements are a store's SQL for its slots. A list is of literals, or of rows of them.
type SlotStatements struct {
	Literal   string               // a format for bytes
	Share     string               // takes a key
	Parameter func(key []byte) any // in this form
	Update    string               // begins a statement that locks only the rows whose keys it lists
	// These are formats for a list: of keys, of (k, value, stamp) to add unless they are there, and of the same to add or replace.
	Lock, Add, Put string

	LockRows string // takes what follows FROM. It locks those rows of the application's, and returns a name and a number
	Latest   string // takes what follows SELECT. After LockRows, it sees every reference that a deletion would act on

	FindOutbox string           // returns a row of two columns if there is a keelwright_outbox
	IsDenied   func(error) bool // reports whether a privilege was lacking
}

// A Querier is a [sql.DB] or a [sql.Conn].
type Querier interface {
	ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error)
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

// ReadRows runs a query whose columns are a key and a value.
func ReadRows(ctx context.Context, db Querier, query string, args ...any) ([]shard.Row, error) {
	return ScanRows(db.QueryContext(ctx, query, args...))
}

// ScanRows is [ReadRows] for a query that has been sent.
func ScanRows(rows *sql.Rows, err error) (found []shard.Row, _ error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for err == nil && rows.Next() {
		var row shard.Row
		err = rows.Scan(&row.Key, &row.Value)
		found = append(found, row)
	}
	return found, cmp.Or(err, rows.Err())
}

func valuesOf(rows []shard.Row, err error) ([][]byte, error) {
	all := make([][]byte, len(rows))
	for i, row := range rows {
		all[i] = row.Value
	}
	return all, err
}

func (s SlotStatements) keys(slots shard.Range) string {
	var list []string
	for slot := slots.First; slot <= slots.Last; slot++ {
		list = append(list, fmt.Sprintf(s.Literal, slotKey(slot)))
	}
	return strings.Join(list, ",")
}

func (s SlotStatements) rows(rows []shard.Row, stamp any) string {
	list := make([]string, len(rows))
	for i, row := range rows {
		list[i] = fmt.Sprintf("("+s.Literal+","+s.Literal+",%v)", row.Key, row.Value, stamp)
	}
	return strings.Join(list, ",")
}

func (s SlotStatements) records(first shard.Slot, records [][]byte) string {
	rows := make([]shard.Row, len(records))
	for i, record := range records {
		rows[i] = shard.Row{Key: slotKey(first + shard.Slot(i)), Value: record}
	}
	return s.rows(rows, int64(math.MaxInt64))
}

// Init is [shard.Store.InitSlots].
func (s SlotStatements) Init(ctx context.Context, db Querier, record []byte) error {
	// A held part may have a record locked, and cannot be settled until this has returned.
	if records, err := s.Read(ctx, db); len(records) > 0 || err != nil {
		return err
	}
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	_, err := db.ExecContext(ctx, fmt.Sprintf(s.Add, s.records(1, slices.Repeat([][]byte{record}, shard.Slots))))
	return err
}

// Read is [shard.Store.ReadSlots].
func (s SlotStatements) Read(ctx context.Context, db Querier) ([][]byte, error) {
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	return valuesOf(ReadRows(ctx, db, s.between("", slotKey(0), slotKey(shard.Slots), shard.Slots)))
}

// Absent returns the slots of which the store should have no rows.
func (s SlotStatements) Absent(ctx context.Context, db Querier) (slots []shard.Range, _ error) {
	records, err := s.Read(ctx, db)
	for i, record := range records {
		slot, last := shard.Slot(i+1), len(slots)-1
		if r, err := shard.DecodeRecord(record); err != nil {
			return nil, err
		} else if r.Phase == shard.Absent && last >= 0 && slots[last].Last == slot-1 {
			slots[last].Last = slot
		} else if r.Phase == shard.Absent {
			slots = append(slots, shard.Range{First: slot, Last: slot})
		}
	}
	return slots, err
}

// LacksASlot returns SQL that tells whether some slot is not open. Until then a guard has nothing to refuse.
func (s SlotStatements) LacksASlot() string {
	return fmt.Sprintf(`EXISTS (SELECT 1 FROM keelwright_claim WHERE k > `+s.Literal+` AND k <= `+s.Literal+`
		AND SUBSTRING(value FROM 2 FOR 1) <> `+s.Literal+`)`, slotKey(0), slotKey(shard.Slots), []byte{byte(shard.Open)})
}

// IsUnused is [shard.OpenStore.IsUnused]. The identity is among the floors.
func IsUnused(ctx context.Context, db Querier) (bool, error) {
	floors, err := ReadRows(ctx, db, `SELECT series, below FROM keelwright_floor LIMIT 1`)
	return len(floors) == 0, err
}

// Swap is [shard.Store.SwapSlots].
func (s SlotStatements) Swap(ctx context.Context, db Querier, slots shard.Range, old, record []byte) error {
	_, err := db.ExecContext(ctx, fmt.Sprintf(s.Update+` SET value = `+s.Literal+` WHERE k IN (%s) AND value = `+s.Literal, record, s.keys(slots), old))
	return err
}

func (s SlotStatements) between(moreColumns string, after, last []byte, limit int) string {
	return fmt.Sprintf(`SELECT k, value`+moreColumns+` FROM keelwright_claim WHERE k > `+s.Literal+` AND k <= `+s.Literal+` ORDER BY k LIMIT %d`, after, last, limit)
}

// A Copier reaches the application's rows, within some work.
type Copier interface {
	// Read returns the first rows of some slots whose keys are at least from, in the order of their keys.
	Read(ctx context.Context, slots shard.Range, from string, limit int) ([]shard.Row, error)
	Write(ctx context.Context, rows []shard.Row) error
	Delete(ctx context.Context, slots shard.Range) error

	// The rest do not go through the application's code.

	// Call is [SlotTx.Query], but declines for an error that trying again would not mend.
	Call(ctx context.Context, query string, args ...any) ([]shard.Row, error)
	// Drain is [shard.Tx.Drain].
	Drain(ctx context.Context, slots shard.Range) error
	// Tables returns the tables that the application has declared to be sharded.
	Tables(ctx context.Context) ([]Table, error)
	// Deleted returns a count that rises with each row which the work deletes, in any table.
	Deleted(ctx context.Context) (int64, error)
}

// SlotTx is all of a [shard.Tx] but Drain.
type SlotTx struct {
	SlotStatements
	Session *Session
	Before  func(context.Context, *sql.Conn) (restore func() error, _ error) // as in [ClaimStatements]
	Outside func(func(Querier) error) error                                  // gives a connection whose reads take no locks
	Copier  Copier

	// ReadWide, if there is one, is [Copier.Read] at a cost that follows the rows which it returns, and not all the rest.
	ReadWide func(ctx context.Context, slots shard.Range, from string, limit int) ([]shard.Row, error)
	// Repeats, if there is one, counts the statements that were undone and sent again. [Copier.Deleted] has both attempts.
	Repeats func() int64
	// Triggered, if there is one, names a trigger of the application's that a move sets off and that knows nothing of
	// moves. Beside one it also gives a count that rises with each row which the work writes, in any table.
	Triggered func(context.Context) (trigger string, written int64, err error)
}

// Query runs a statement of the store's own within the work.
func (t SlotTx) Query(ctx context.Context, query string, args ...any) (rows []shard.Row, err error) {
	err = t.Session.useAsStore(ctx, t.Before, func(ctx context.Context, conn *sql.Conn) (err error) {
		rows, err = ReadRows(ctx, conn, query, args...)
		return err
	})
	return rows, err
}

// ReadText is Query for one value, which is all that a borrowed connection can give.
func (t SlotTx) ReadText(ctx context.Context, query string) (text string, err error) {
	err = t.Session.useAsStore(ctx, t.Before, func(ctx context.Context, conn *sql.Conn) error {
		return conn.QueryRowContext(ctx, query).Scan(&text)
	})
	return text, err
}

// ForSlots runs a statement, given its format for a list of keys.
func (t SlotTx) ForSlots(ctx context.Context, format string, slots shard.Range) ([][]byte, error) {
	records, err := valuesOf(t.Query(ctx, fmt.Sprintf(format, t.keys(slots))))
	if err == nil && len(records) != slots.Len() {
		err = keelwright.ErrConflict
	}
	return records, err
}

// Share implements [shard.Tx], as do the methods below.
func (t SlotTx) Share(ctx context.Context, slot shard.Slot) (record []byte, err error) {
	err = t.Session.useAsStore(ctx, t.Before, func(ctx context.Context, conn *sql.Conn) error {
		return conn.QueryRowContext(ctx, t.SlotStatements.Share, t.Parameter(slotKey(slot))).Scan(&record)
	})
	if errors.Is(err, sql.ErrNoRows) { // a drain has replaced the row
		return nil, keelwright.ErrConflict
	}
	return record, err
}

func (t SlotTx) Lock(ctx context.Context, slots shard.Range) ([][]byte, error) {
	return t.ForSlots(ctx, t.SlotStatements.Lock, slots)
}

func (t SlotTx) Put(ctx context.Context, slots shard.Range, records [][]byte) error {
	_, err := t.Query(ctx, fmt.Sprintf(t.SlotStatements.Put, t.records(slots.First, records)))
	return err
}

func (t SlotTx) Claims(ctx context.Context, after, last []byte) (claims []shard.Claim, err error) {
	err = t.Outside(func(db Querier) error {
		rows, err := db.QueryContext(ctx, t.between(`, stamp, (SELECT coalesce(max(micros), 0) FROM keelwright_clock)`, after, last, pageRows))
		if err != nil {
			return err
		}
		defer rows.Close()
		for size := 0; size < shard.PageBytes && rows.Next(); {
			var c shard.Claim
			var stamp sql.NullInt64
			var clock int64
			if err := rows.Scan(&c.Key, &c.Value, &stamp, &clock); err != nil {
				return err
			}
			c.Left = timeLeft(stamp, clock, t.Session.KeyRetention)
			claims, size = append(claims, c), size+len(c.Key)+len(c.Value)
		}
		return rows.Err()
	})
	return claims, err
}

func (t SlotTx) PutClaims(ctx context.Context, claims []shard.Claim) error {
	list := make([]string, len(claims))
	for i, c := range claims {
		list[i] = t.rows([]shard.Row{c.Row}, cmp.Or(Undated(max(t.Session.KeyRetention, c.Left)), "NULL"))
	}
	_, err := t.Query(ctx, fmt.Sprintf(t.SlotStatements.Put, strings.Join(list, ",")))
	return err
}

// fitting returns how many of the rows make a page.
func fitting(rows []shard.Row) (n int) {
	for size := 0; n < min(len(rows), pageRows) && size < shard.PageBytes; n++ {
		size += len(rows[n].Key) + len(rows[n].Value)
	}
	return n
}

// Rows has in its cursor how many rows to read next, and then the first one's key. That is a few more than the last page
// had room for, or each page of wide rows would read hundreds and keep one.
func (t SlotTx) Rows(ctx context.Context, slots shard.Range, cursor []byte) (_ []shard.Row, next []byte, _ error) {
	read, limit := t.Copier.Read, pageRows
	if len(cursor) >= 2 {
		limit, cursor = min(max(int(binary.BigEndian.Uint16(cursor)), 1), pageRows), cursor[2:]
	}
	if t.ReadWide != nil && limit <= pageRows/2 {
		read = t.ReadWide
	}
	rows, err := read(ctx, slots, string(cursor), limit+1)
	if err != nil {
		return nil, nil, err
	}
	for i, row := range rows {
		if len(row.Key) == 0 || i > 0 && bytes.Compare(rows[i-1].Key, row.Key) >= 0 || i == 0 && len(cursor) > 0 && !bytes.Equal(cursor, row.Key) {
			return nil, nil, keelwright.Decline("the function that reads a slot's rows gave the key %.60q, which is empty, repeated or out of order", row.Key)
		}
	}
	if n := min(fitting(rows), limit); n < len(rows) {
		return rows[:n], append(binary.BigEndian.AppendUint16(nil, uint16(n+n/2+1)), rows[n].Key...), nil
	}
	return rows, nil, nil
}

// PutRows reads the rows back, since the source will delete its own.
func (t SlotTx) PutRows(ctx context.Context, slots shard.Range, rows []shard.Row) error {
	if err := t.passGuard(ctx, slots); err != nil {
		return err
	} else if err := t.onlyMoving(ctx, int64(len(rows)), func() error { return t.Copier.Write(ctx, rows) }); err != nil {
		return err
	}
	written, err := t.Copier.Read(ctx, slots, string(rows[0].Key), len(rows))
	if err == nil && !slices.EqualFunc(rows, written, func(a, b shard.Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
		return keelwright.Decline("the rows from %.60q on did not read back as they were given, so the function that writes a row is wrong", rows[0].Key)
	}
	return err
}

// Neighbours is the services that share a store with another's shard. They give a value too; see [ShutOut].
type Neighbours struct{ names sync.Map }

// Add is for [shard.SharedStore].
func (n *Neighbours) Add(service string) { n.names.Store(service, true) }

// Has reports whether a service is one.
func (n *Neighbours) Has(service string) bool {
	_, has := n.names.Load(service)
	return has
}
