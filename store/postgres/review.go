package postgres

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Held implements [keelwright.Store]. It lists the parts of every replica, whatever its role.
func (s *Store) Held(ctx context.Context) ([]keelwright.Part, error) {
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	rows, err := s.outcomes.Query(ctx, `SELECT gid FROM pg_prepared_xacts WHERE starts_with(gid, $1)`, s.prefix)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (part keelwright.Part, err error) {
		var name string
		if err := row.Scan(&name); err != nil {
			return part, err
		}
		id, service, _ := strings.Cut(strings.TrimPrefix(name, s.prefix), ":")
		if part.Tx, err = keelwright.ParseID(id); err != nil {
			return part, fmt.Errorf("postgres: the prepared transaction %q: %w", name, err)
		}
		part.Service = service
		return part, nil
	})
}

// Forget implements [keelwright.Store].
func (s *Store) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	if err := s.raise(ctx, floors); err != nil {
		return err
	}
	for _, floor := range floors {
		for more := true; more; {
			var err error
			if more, err = s.prune(ctx, floor); err != nil {
				return err
			}
		}
	}
	return nil
}

// raise commits the floors in one transaction, durably whatever the session's setting.
func (s *Store) raise(ctx context.Context, floors []keelwright.Epoch) error {
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	var b pgx.Batch
	b.Queue(`SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'`)
	// In one order, or two replicas could deadlock.
	for _, floor := range slices.SortedFunc(slices.Values(floors), func(a, b keelwright.Epoch) int { return cmp.Compare(a.Series, b.Series) }) {
		series, below := sqlstore.Range(floor)
		b.Queue(`INSERT INTO keelwright_floor VALUES ($1, $2)
			ON CONFLICT (series) DO UPDATE SET below = excluded.below WHERE keelwright_floor.below < excluded.below`, series, below)
	}
	return s.outcomes.SendBatch(ctx, &b).Close()
}

// prune deletes a batch of the fence. It does not see the rows of held parts, and leaves alone
// those that another replica is deleting.
func (s *Store) prune(ctx context.Context, floor keelwright.Epoch) (more bool, err error) {
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	series, below := sqlstore.Range(floor)
	// Planned each time: a plan made while the table was empty would scan all of it.
	tag, err := s.outcomes.Exec(ctx, `DELETE FROM keelwright_fence WHERE ctid = ANY (ARRAY(
		SELECT ctid FROM keelwright_fence WHERE part >= $1 AND part < $2 LIMIT $3 FOR UPDATE SKIP LOCKED))`,
		pgx.QueryExecModeCacheDescribe, series, below, sqlstore.PruneBatch)
	return tag.RowsAffected() == sqlstore.PruneBatch, err
}
