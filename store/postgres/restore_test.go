package postgres_test

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestNoVoteFollowsARestore(t *testing.T) {
	dialect.Apart(t).NoVoteFollowsARestore(t, sqltest.ByDeleting, sqltest.ByTruncating)
}

// A restore by DELETE waits for no transaction that has yet to write. Each call must fail, or raise the count of
// failovers, which withholds its answer. Maintenance is the control.
func TestEveryCallThatRestsOnTheTablesNoticesARestore(t *testing.T) {
	req := sqltest.Request(1, "k")
	inSteps := func(ctx context.Context, store *postgres.Store, before, between func()) error {
		work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{})
		if err != nil {
			return err
		}
		before()
		if err := work.Call(ctx, req); err != nil {
			work.Discard()
			return err
		}
		between()
		return work.Prepare(ctx, req)
	}
	var inHandler func()
	calls := map[string]func(ctx context.Context, store *postgres.Store, change func()) error{
		"during a handler": func(ctx context.Context, store *postgres.Store, change func()) error {
			inHandler = change
			return store.Prepare(ctx, req)
		},
		"before a step": func(ctx context.Context, store *postgres.Store, change func()) error {
			return inSteps(ctx, store, change, func() {})
		},
		"between a step and its vote": func(ctx context.Context, store *postgres.Store, change func()) error {
			return inSteps(ctx, store, func() {}, change)
		},
		"before an inquiry": func(ctx context.Context, store *postgres.Store, change func()) error {
			change()
			_, err := store.Recover(ctx, req.Part, keelwright.Register{})
			return err
		},
	}
	for name, call := range calls {
		for _, restored := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				db, ctx := dialect.Database(t), t.Context()
				inHandler = func() {}
				store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
					_, err := tx.Exec(ctx, `SELECT count(*) FROM counts`)
					inHandler()
					return err
				})
				_, err := store.Identity(ctx, 1)
				sqltest.Check(t, err)
				backup := db.Backup()
				db.Do(`VACUUM FULL keelwright_floor, keelwright_register`,
					`VACUUM FREEZE keelwright_floor, keelwright_register`)
				err = call(ctx, store, func() {
					if restored {
						sqltest.Check(t, backup.Restore(sqltest.ByDeleting))
					}
				})
				if noticed := errors.Is(err, keelwright.ErrConflict) || store.Failovers() > 0; noticed != restored {
					t.Errorf("restored: %t, noticed: %t, and the call returned %v", restored, noticed, err)
				}
				sqltest.Check(t, store.Abort(ctx, req.Part))
			})
		}
	}
}

func TestARefusedStoreTakesNoStatement(t *testing.T) {
	dialect.ARefusedStoreTakesNoStatement(t, postgres.OpenDB)
}

func TestAFirstStatementAwaitsTheVerdict(t *testing.T) {
	dialect.AFirstStatementAwaitsTheVerdict(t, postgres.OpenDB)
}
