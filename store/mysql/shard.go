package mysql

import (
	"context"
	"database/sql"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A SlotCopier lets `keelwright shard add` move a service's rows between its shards. See [keelwright.Slot], and docs/guides/shards.md.
type SlotCopier interface {
	// ReadSlots returns up to limit rows of the slots from first to last. They are those with the lowest keys
	// that are at least from, in the order of the keys' bytes.
	ReadSlots(ctx context.Context, tx Tx, first, last int, from string, limit int) ([]SlotRow, error)
	// WriteRow adds a row that another shard has read.
	WriteRow(ctx context.Context, tx Tx, row SlotRow) error
	// DeleteSlots deletes every row of the slots from first to last.
	DeleteSlots(ctx context.Context, tx Tx, first, last int) error
}

// A SlotRow is a row of any of a service's tables, in a form of its own. Its key is unique among them all, and not empty.
type SlotRow struct{ Key, Value []byte }

// WithSlotCopier gives a shard its copier. Without one, and [WithShardedTable], it serves the slots that it has, and none can move.
func WithSlotCopier(c SlotCopier) Option { return func(s *settings) { s.copier = c } }

var (
	_ shard.Store     = (*Store)(nil)
	_ shard.OpenStore = (*Store)(nil)
	_ shard.Work      = (*work)(nil)
	_ shard.Outbox    = (*slotTx)(nil)
	_ shard.Tables    = (*slotTx)(nil)
)

var slotStatements = sqlwork.SlotStatements{
	Literal:   `X'%x'`,
	Share:     `SELECT value FROM keelwright_claim WHERE k = UNHEX(?) LIMIT 1 LOCK IN SHARE MODE`,
	Parameter: func(key []byte) any { return hex.EncodeToString(key) }, // MariaDB may convert bytes to the connection's character set
	Update:    `UPDATE keelwright_claim FORCE INDEX (PRIMARY)`,
	Lock:      `SELECT k, value FROM keelwright_claim FORCE INDEX (PRIMARY) WHERE k IN (%s) ORDER BY k LIMIT 1024 FOR UPDATE`,
	Add:       `INSERT IGNORE INTO keelwright_claim VALUES %s`,
	Put:       `INSERT INTO keelwright_claim VALUES %s ON DUPLICATE KEY UPDATE value = VALUES(value), stamp = VALUES(stamp)`,
	LockRows:  `SELECT '', COUNT(*) FROM %s LIMIT 1 FOR UPDATE`,
	Latest:    `SELECT STRAIGHT_JOIN %s LOCK IN SHARE MODE`, // since a held part may have lost its lock on the row that it refers to

	FindOutbox: `SELECT '', '' FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name = 'keelwright_outbox' LIMIT 1`,
	IsDenied:   func(err error) bool { return number(err) == tableDenied },
}

// InitSlots is for [keelwright.Serve].
func (s *Store) InitSlots(ctx context.Context, _ string, record []byte) error {
	s.isShard.Store(true)
	return slotStatements.Init(ctx, s.outcomes, record)
}

// SpareNeighbour is for [keelwright.Serve].
func (s *Store) SpareNeighbour(service string) { s.neighbours.Add(service) }

// ReadSlots is for [keelwright.Serve].
func (s *Store) ReadSlots(ctx context.Context) ([][]byte, error) {
	return slotStatements.Read(ctx, s.outcomes)
}

// IsUnused is for [keelwright.Serve].
func (s *Store) IsUnused(ctx context.Context) (bool, error) { return sqlwork.IsUnused(ctx, s.outcomes) }

// SwapSlots is for [keelwright.Serve].
func (s *Store) SwapSlots(ctx context.Context, slots shard.Range, old, record []byte) error {
	return slotStatements.Swap(ctx, s.outcomes, slots, old, record)
}

// An overflow is an error in every sql_mode, as a missing default is not, and its message quotes the expression. MariaDB tries that on
// an empty row, which must pass. The statement waits for every transaction that has a fence row and is not yet prepared. See [sqlwork.ShutOut].
const shutOut = `ALTER TABLE keelwright_fence ALTER vetoed SET DEFAULT (~0 + LENGTH(part) * LENGTH('` + sqlwork.ShutOut + `'))`

// unvetoed is that column's value in a part's fence row.
func (s *Store) unvetoed(service string) string {
	if s.isShard.Load() || s.neighbours.Has(service) {
		return "FALSE"
	}
	return "DEFAULT"
}

// ShutOutReplicas is for [keelwright.Serve].
func (s *Store) ShutOutReplicas(ctx context.Context) error {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	err := s.durably(ctx, func(conn *sql.Conn) error {
		var done bool
		if err := conn.QueryRowContext(ctx, `SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = DATABASE()
			AND table_name = 'keelwright_fence' AND column_default LIKE '%`+sqlwork.ShutOut+`%'`).Scan(&done); err != nil || done {
			return err
		}
		return s.alter(ctx, shutOut)
	})
	if number(err) == tableDenied {
		return keelwright.Decline("no slot can move until a user with the privilege has run: %s", shutOut)
	} else if isConflict(err) {
		return sqlwork.ErrFenceKept
	}
	return err
}

// alter limits its wait for locks, since new work waits behind it.
func (s *Store) alter(ctx context.Context, statement string) error {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return err
	}
	defer retire(conn)
	if err := exec(ctx, conn, fmt.Sprintf(`SET lock_wait_timeout = %d, innodb_lock_wait_timeout = %[1]d`, sqlwork.ShutOutSeconds)); err != nil {
		return err
	}
	return exec(ctx, conn, statement)
}

// Slots implements [shard.Work].
func (w *work) Slots() shard.Tx {
	w.isFresh.Store(false) // or a rollback to the first savepoint could give up the slot's lock
	t := &slotTx{sqlwork.SlotTx{SlotStatements: slotStatements, Session: w.Session}, w}
	t.SlotStatements.Share = w.store.own + slotStatements.Share
	t.Repeats = w.repeats.Load
	t.Copier, t.Outside = t, func(f func(sqlwork.Querier) error) error { return f(w.store.outcomes) }
	return t
}

type slotTx struct {
	sqlwork.SlotTx
	work *work
}

// drainWait is a small part of a lease, so that the mover hears of a held part before its work expires.
const drainPoll, drainWait = 5 * time.Millisecond, 250 * time.Millisecond

// Drain cannot rely on locks alone, since a held part may lose those of rows that it has only read. But closing the slots
// has waited for all work that was not yet being prepared, and the rest has a fence row that is not committed.
func (t *slotTx) Drain(ctx context.Context, _ shard.Range) error {
	conn, err := t.work.store.outcomes.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	earlier, err := uncommitted(ctx, conn, "TRUE")
	for began := time.Now(); len(earlier) > 0 && err == nil; {
		if time.Since(began) >= drainWait || sqlstore.Sleep(ctx, drainPoll) != nil {
			return keelwright.ErrConflict
		}
		for len(earlier) > 0 && err == nil { // one by one, since a busy store's fence has many thousands of rows
			var still []keelwright.Part
			if still, err = uncommitted(ctx, conn, `part IN `+keys(earlier[:1])); len(still) > 0 {
				break
			}
			earlier = earlier[1:]
		}
	}
	return err
}

func (t *slotTx) copy(ctx context.Context, f func(context.Context, SlotCopier, Tx) error) error {
	copier := t.work.store.copier
	if copier == nil {
		return keelwright.Decline("its store was opened without mysql.WithSlotCopier")
	}
	return t.work.handle(ctx, func(ctx context.Context, tx Tx) error { return f(ctx, copier, tx) })
}

func (t *slotTx) Read(ctx context.Context, slots shard.Range, from string, limit int) (rows []shard.Row, err error) {
	err = t.copy(ctx, func(ctx context.Context, c SlotCopier, tx Tx) error {
		found, err := c.ReadSlots(ctx, tx, int(slots.First), int(slots.Last), from, limit)
		for _, row := range found {
			rows = append(rows, shard.Row(row))
		}
		return err
	})
	return rows, err
}

func (t *slotTx) Write(ctx context.Context, rows []shard.Row) error {
	return t.copy(ctx, func(ctx context.Context, c SlotCopier, tx Tx) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			err = c.WriteRow(ctx, tx, SlotRow(rows[i]))
		}
		return err
	})
}

func (t *slotTx) Delete(ctx context.Context, slots shard.Range) error {
	return t.copy(ctx, func(ctx context.Context, c SlotCopier, tx Tx) error {
		return c.DeleteSlots(ctx, tx, int(slots.First), int(slots.Last))
	})
}
