package postgres

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// endStalled ends the sessions of a replica that froze or was cut off in the middle of a round trip. The
// server's idle limit runs only between round trips, so they would keep their locks until TCP gave up.
// It also ends a handler's session that has reached [sqlstore.StallLimit], unless that waits for the disk or the standby.
// It knows the store's sessions by their writing to its tables, and a handler's by its advisory lock as well.
// A borrowed session has its pool's role, so it looks at each role whose sessions it may end. CASE keeps it from reading pg_locks each time.
const endStalled = `SELECT ` + terminate + ` FROM ` + sessions + ` AS a
	WHERE CASE WHEN datid = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND usesysid IN (SELECT r.oid FROM pg_roles r JOIN pg_roles own ON own.rolname = session_user WHERE pg_has_role(own.oid, r.oid, 'USAGE')
			AND (NOT r.rolsuper OR pg_has_role(own.oid, r.oid, ` + maySetRole + `)))
		AND state <> 'idle' AND query_start < now() - $1::text::int * interval '1 ms'
	THEN EXISTS (SELECT FROM pg_locks l WHERE l.pid = a.pid AND mode = 'RowExclusiveLock'
			AND relation IN ('keelwright_fence'::regclass, 'keelwright_register'::regclass, 'keelwright_floor'::regclass))
		AND (state = 'active' AND wait_event IN ('ClientRead', 'ClientWrite')
			OR query_start < now() - $2::text::int * interval '1 ms' AND coalesce(wait_event, '') !~ '^(SyncRep|WAL)'
			AND EXISTS (SELECT FROM pg_locks l WHERE l.pid = a.pid AND locktype = 'advisory')) END`

// stallRest is the least time between two of those, each of which copies the state of all the server's sessions.
const stallRest = 250 * time.Millisecond

func (s *Store) queueEndStalled(b *pgx.Batch) {
	if last := s.stallsEnded.Load(); last != nil && time.Since(*last) < stallRest {
		return
	}
	s.stallsEnded.Store(new(time.Now()))
	b.Queue(endStalled, milliseconds(sqlstore.IdleLimit), milliseconds(sqlstore.StallLimit))
	b.Queue(`SELECT set_config('role', $1, true)`, s.role)
}

// Held implements [keelwright.Store]. It lists the parts of every replica, whatever its role. A participant
// calls it twice a second, so it also frees what a replica that has stalled has locked but not prepared.
func (s *Store) Held(ctx context.Context) ([]keelwright.Part, error) {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	var held []keelwright.Part
	var b pgx.Batch
	var name string
	s.queueEndStalled(&b)
	eachRow(b.Queue(`SELECT gid FROM pg_prepared_xacts WHERE starts_with(gid, $1)`, s.prefix), []any{&name}, func() error {
		part, _, err := s.parse(name)
		held = append(held, part)
		return err
	})
	if err := s.durably(ctx, &b); err != nil {
		return nil, err
	}
	return held, nil
}

// Forget implements [keelwright.Store].
func (s *Store) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	return sqlstore.Yielding(ctx, s.yield, func(ctx context.Context) error { return s.forget(ctx, floors) })
}

// yield fails if a statement such as VACUUM FULL has one of the store's tables.
func (s *Store) yield(ctx context.Context) error {
	_, err := s.outcomes.Exec(ctx, `SET LOCAL lock_timeout = '200ms';
		LOCK keelwright_claim, keelwright_fence, keelwright_floor, keelwright_register IN ACCESS SHARE MODE`)
	if sqlState(err) == lockNotAvailable {
		return fmt.Errorf("postgres: %w: %w", sqlstore.ErrMaintenance, err)
	}
	return err
}

func (s *Store) forget(ctx context.Context, floors []keelwright.Epoch) error {
	if err := s.raise(ctx, floors); err != nil {
		return err
	}
	s.anchor.Raised(floors)
	passing, err := s.withRowsBelow(ctx, floors)
	if err != nil {
		return err
	}
	for _, floor := range passing {
		if err := s.prune(ctx, floor, pruneFence, sqlstore.PruneBatch); err != nil {
			return err
		}
		if err := s.prune(ctx, floor, pruneRegisters, registerBatch); err != nil {
			return err
		}
	}
	for part := range s.names.Range { // another replica may have finished it
		epoch := part.(keelwright.Part).Tx.Epoch()
		if slices.ContainsFunc(floors, func(f keelwright.Epoch) bool { return f.Series == epoch.Series && f.Number > epoch.Number }) {
			s.names.Delete(part)
		}
	}
	return nil
}

// withRowsBelow returns the floors that have anything to prune. Each restart of an acceptor adds floors for a whole retention, and a
// dead replica's parts wait for the review, so the others must cost no round trip. The order keeps each look to the index.
func (s *Store) withRowsBelow(ctx context.Context, floors []keelwright.Epoch) ([]keelwright.Epoch, error) {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	series, below := make([][]byte, len(floors)), make([][]byte, len(floors))
	for i, floor := range floors {
		series[i], below[i] = sqlstore.Range(floor)
	}
	var indexes []int
	err := s.outcomes.QueryRow(ctx, `SELECT array_agg(i - 1) FROM unnest($1::bytea[], $2::bytea[]) WITH ORDINALITY AS f (series, below, i) WHERE coalesce(
		(SELECT part FROM keelwright_fence WHERE part >= series AND part < below ORDER BY part LIMIT 1),
		(SELECT part FROM keelwright_register WHERE part >= series AND part < below ORDER BY part LIMIT 1)) IS NOT NULL`,
		pgx.QueryExecModeCacheDescribe, series, below).Scan(&indexes)
	var passing []keelwright.Epoch
	for _, i := range indexes {
		passing = append(passing, floors[i])
	}
	return passing, err
}

// raise commits the floors in one transaction.
func (s *Store) raise(ctx context.Context, floors []keelwright.Epoch) error {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	if err := s.yield(ctx); err != nil {
		return err
	}
	var b pgx.Batch
	s.queueEndStalled(&b) // one may have a floor locked, and Held comes only after this
	// In one order, or two replicas could deadlock.
	for _, floor := range slices.SortedFunc(slices.Values(floors), func(a, b keelwright.Epoch) int { return cmp.Compare(a.Series, b.Series) }) {
		series, below := sqlstore.Range(floor)
		b.Queue(`INSERT INTO keelwright_floor VALUES ($1, $2)
			ON CONFLICT (series) DO UPDATE SET below = excluded.below WHERE keelwright_floor.below < excluded.below`, series, below)
	}
	return s.durably(ctx, &b)
}

// pruneFence exchanges a batch of rows for receipts. It does not see the rows of held parts, and leaves alone those that
// another replica is deleting.
var pruneFence = `WITH gone AS (DELETE FROM keelwright_fence WHERE ctid = ANY (ARRAY(
		SELECT ctid FROM keelwright_fence WHERE part >= $1 AND part < $2 LIMIT $3 FOR UPDATE SKIP LOCKED)) RETURNING part, vetoed),
	kept AS (` + sqlstore.InsertReceipts("keelwright_claim", "SELECT part FROM gone WHERE NOT vetoed") + `)
	SELECT FROM gone`

const (
	// This deletes a batch of rows likewise. CASE keeps the lock from being tried on rows outside the range.
	pruneRegisters = `DELETE FROM keelwright_register WHERE ctid = ANY (ARRAY(
		SELECT ctid FROM keelwright_register WHERE part >= $1 AND part < $2
		AND CASE WHEN part >= $1 AND part < $2 THEN pg_try_advisory_xact_lock(` + attemptLock + `) END
		LIMIT $3 FOR UPDATE SKIP LOCKED))`

	// registerBatch is small because each row takes an entry in the server's table of locks.
	registerBatch = 500
)

func (s *Store) prune(ctx context.Context, floor keelwright.Epoch, statement string, batch int64) error {
	series, below := sqlstore.Range(floor)
	for {
		ctx, cancel := s.watch.Bound(ctx)
		// Planned each time: a plan made while the table was empty would scan all of it.
		tag, err := s.outcomes.Exec(ctx, statement, pgx.QueryExecModeCacheDescribe, series, below, batch)
		cancel()
		if err != nil || tag.RowsAffected() < batch {
			return err
		}
	}
}
