package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

var (
	_ shard.Store     = (*Store)(nil)
	_ shard.OpenStore = (*Store)(nil)
	_ shard.Work      = (*work)(nil)
	_ shard.Outbox    = (*slotTx)(nil)
	_ shard.Tables    = (*slotTx)(nil)
)

// PostgreSQL lets newcomers share a row ahead of a writer that waits, so a busy slot could never be closed under
// FOR SHARE. A lock on the key alone lets the record change, and keeps out only the drain. A prepared transaction keeps it.
var slotStatements = sqlwork.SlotStatements{
	Literal:   `decode('%x', 'hex')`,
	Share:     `SELECT value FROM keelwright_claim WHERE k = $1 FOR KEY SHARE`,
	Parameter: func(key []byte) any { return key },
	Update:    `UPDATE keelwright_claim`,
	Lock:      `SELECT k, value FROM keelwright_claim WHERE k IN (%s) ORDER BY k FOR NO KEY UPDATE`,
	Add:       `INSERT INTO keelwright_claim VALUES %s ON CONFLICT DO NOTHING`,
	Put:       `INSERT INTO keelwright_claim VALUES %s ON CONFLICT (k) DO UPDATE SET value = excluded.value, stamp = excluded.stamp`,
	LockRows:  `SELECT '', count(*)::text FROM (SELECT FROM %s FOR UPDATE) AS locked`,
	Latest:    `SELECT %s`, // with an older snapshot, the key's action fails

	FindOutbox: `SELECT '', '' WHERE to_regclass('keelwright_outbox') IS NOT NULL`,
	IsDenied:   func(err error) bool { return sqlState(err) == noPrivilege },
}

// drainSlots replaces the rows, so that a statement which saw one open, and is only now about to lock it, finds nothing.
const drainSlots = `WITH gone AS (DELETE FROM keelwright_claim WHERE k IN (%s) RETURNING *) INSERT INTO keelwright_claim SELECT * FROM gone RETURNING k, value`

func (s *Store) outsideWork(f func(sqlwork.Querier) error) error {
	db := stdlib.OpenDBFromPool(s.outcomes)
	defer db.Close()
	return f(db)
}

// InitSlots is for [keelwright.Serve].
func (s *Store) InitSlots(ctx context.Context, _ string, record []byte) error {
	if s.pooler != nil {
		return errPooledShard
	}
	s.isShard.Store(true)
	return s.outsideWork(func(db sqlwork.Querier) error { return slotStatements.Init(ctx, db, record) })
}

// SpareNeighbour is for [keelwright.Serve].
func (s *Store) SpareNeighbour(service string) { s.neighbours.Add(service) }

// ReadSlots is for [keelwright.Serve].
func (s *Store) ReadSlots(ctx context.Context) (records [][]byte, err error) {
	err = s.outsideWork(func(db sqlwork.Querier) (err error) {
		records, err = slotStatements.Read(ctx, db)
		return err
	})
	return records, err
}

// IsUnused is for [keelwright.Serve].
func (s *Store) IsUnused(ctx context.Context) (unused bool, err error) {
	err = s.outsideWork(func(db sqlwork.Querier) (err error) {
		unused, err = sqlwork.IsUnused(ctx, db)
		return err
	})
	return unused, err
}

// SwapSlots is for [keelwright.Serve].
func (s *Store) SwapSlots(ctx context.Context, slots shard.Range, old, record []byte) error {
	return s.outsideWork(func(db sqlwork.Querier) error { return slotStatements.Swap(ctx, db, slots, old, record) })
}

// limitLockWait goes before a change to a table, since new work waits behind that.
var limitLockWait = fmt.Sprintf(`SELECT set_config('lock_timeout', '%ds', true)`, sqlwork.ShutOutSeconds)

// Its lock waits for every transaction that has a fence row. See [sqlwork.ShutOut].
const shutOut = `ALTER TABLE keelwright_fence ALTER vetoed SET DEFAULT '` + sqlwork.ShutOut + `'::text::bool`

// ShutOutReplicas is for [keelwright.Serve].
func (s *Store) ShutOutReplicas(ctx context.Context) error {
	var look, alter pgx.Batch
	var done bool
	look.Queue(`SELECT EXISTS (SELECT FROM pg_attrdef WHERE adrelid = 'keelwright_fence'::regclass AND strpos(pg_get_expr(adbin, 0), $1) > 0)`,
		sqlwork.ShutOut).QueryRow(func(row pgx.Row) error { return row.Scan(&done) })
	if err := s.durably(ctx, &look); err != nil || done {
		return err
	}
	if err := s.awaitFenceUsers(ctx); err != nil {
		return err
	}
	alter.Queue(limitLockWait)
	alter.Queue(shutOut)
	err := s.durably(ctx, &alter)
	if sqlState(err) == noPrivilege {
		return keelwright.Decline("no slot can move until the owner of its tables has run: %s", shutOut)
	} else if isConflict(err) {
		return sqlwork.ErrFenceKept
	}
	return err
}

// awaitFenceUsers waits for the transactions that have the fence now, and asks for no lock. So no work queues behind a change that waits for a dump.
func (s *Store) awaitFenceUsers(ctx context.Context) error {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	var users []string
	for began := time.Now(); time.Since(began) < sqlwork.ShutOutSeconds*time.Second; time.Sleep(20 * time.Millisecond) {
		err := s.outcomes.QueryRow(ctx, `SELECT array_agg(virtualtransaction) FROM pg_locks WHERE relation = 'keelwright_fence'::regclass
			AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND coalesce(virtualtransaction = ANY ($1::text[]), true)`, users).Scan(&users)
		if err != nil || users == nil {
			return err
		}
	}
	return sqlwork.ErrFenceKept
}

// Slots implements [shard.Work].
func (w *work) Slots() shard.Tx {
	t := &slotTx{SlotTx: sqlwork.SlotTx{SlotStatements: slotStatements, Session: w.Session, Before: w.asTheStore, Outside: w.store.outsideWork}}
	t.Copier, t.ReadWide, t.Triggered = t, t.readWide, t.triggered
	return t
}

// A slotTx copies by three functions that the application has created in the store's schema, whatever its own language.
type slotTx struct {
	sqlwork.SlotTx
	exact bool // once exactText has run
}

func (t *slotTx) Drain(ctx context.Context, slots shard.Range) error {
	_, err := t.ForSlots(ctx, drainSlots, slots)
	return err
}

func (t *slotTx) Read(ctx context.Context, slots shard.Range, from string, limit int) ([]shard.Row, error) {
	return t.Call(ctx, `SELECT key, data::text FROM keelwright_read_slots($1::int, $2::int) WHERE key COLLATE "C" >= $3 OR key IS NULL ORDER BY key COLLATE "C" LIMIT $4`,
		int(slots.First), int(slots.Last), from, limit)
}

// readWide finds the last key first, since Read makes the data of every later row before it sorts them. If the function
// is one that PostgreSQL inlines, neither of the two scans makes data that is not returned.
func (t *slotTx) readWide(ctx context.Context, slots shard.Range, from string, limit int) ([]shard.Row, error) {
	const rest = `FROM keelwright_read_slots($1::int, $2::int) WHERE (key COLLATE "C" >= $3 OR key IS NULL)`
	return t.Call(ctx, `SELECT key, data::text `+rest+` AND coalesce(key COLLATE "C" <= (
		SELECT key `+rest+` ORDER BY key COLLATE "C" OFFSET $4::int - 1 LIMIT 1), true) ORDER BY key COLLATE "C" LIMIT $4::int`,
		int(slots.First), int(slots.Last), from, limit)
}

func (t *slotTx) Write(ctx context.Context, rows []shard.Row) error {
	var keys, data []string
	for _, row := range rows {
		keys, data = append(keys, string(row.Key)), append(data, string(row.Value))
	}
	_, err := t.Call(ctx, `SELECT '', keelwright_write_row(key, data::jsonb)::text FROM unnest($1::text[], $2::text[]) AS given (key, data)`, keys, data)
	return err
}

func (t *slotTx) Delete(ctx context.Context, slots shard.Range) error {
	_, err := t.Call(ctx, `SELECT '', keelwright_delete_slots($1::int, $2::int)::text`, int(slots.First), int(slots.Last))
	return err
}

// exactText makes a value's text say all of it, and be the same in every shard, until the work ends. A move's work runs nothing else.
// Rows that a policy would hide would be left behind, so such a policy is an error.
const exactText = `SELECT name, set_config(name, value, true) FROM (VALUES ('extra_float_digits', '3'), ('TimeZone', 'UTC'), ('DateStyle', 'ISO, MDY'),
	('IntervalStyle', 'postgres'), ('bytea_output', 'hex'), ('lc_monetary', 'C'), ('xmloption', 'content'), ('array_nulls', 'on'), ('row_security', 'off'),
	('` + moving + `', 'on')) AS s (name, value)`

// Call declines for an error that is the function's own, so that the command stops and shows it.
func (t *slotTx) Call(ctx context.Context, query string, args ...any) ([]shard.Row, error) {
	if !t.exact {
		if _, err := t.Query(ctx, exactText); err != nil {
			return nil, err
		}
		t.exact = true
	}
	rows, err := t.Query(ctx, query, args...)
	if state := sqlState(err); state != "" && !errors.Is(err, keelwright.ErrConflict) {
		switch state[:2] {
		case "22", "23", "42", "P0": // bad data, a constraint, a missing function or grant, and a RAISE
			return nil, keelwright.Decline("%v", err)
		}
	}
	return rows, err
}
