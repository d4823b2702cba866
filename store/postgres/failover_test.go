package postgres_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestNothingIsReportedBeforeTheStandbyHasIt(t *testing.T) {
	dialect.NothingIsReportedBeforeTheStandbyHasIt(t)
}

func TestAFailoverKeepsEveryVote(t *testing.T) { dialect.AFailoverKeepsEveryVote(t) }

func TestBookingsStayWholeAcrossAFailover(t *testing.T) { dialect.BookingsStayWholeAcrossAFailover(t) }

func TestAFailoverUnderLoadKeepsEveryClaim(t *testing.T) {
	dialect.AFailoverUnderLoadKeepsEveryClaim(t)
}

// Neither the connection's settings nor a handler's may skip the wait, or hide that it was cancelled.
func TestNoSettingSkipsTheStandby(t *testing.T) {
	pair := dialect.Pair(t)
	db := pair.Database(t)
	store := open(t, db.DSN+"&synchronous_commit=local&client_min_messages=error", func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		if string(req.Payload) == "queued" {
			return errors.Join(queueCount(ctx, tx, req), postgres.Queue(ctx, tx,
				`SELECT set_config('synchronous_commit', $1, true), set_config('client_min_messages', 'error', true)`, "off"))
		}
		_, err := tx.Exec(ctx, `SET synchronous_commit = off; SET client_min_messages = error`)
		return errors.Join(err, count(ctx, tx, req))
	})
	held := sqltest.Request(1, "a")
	sqltest.Check(t, store.Prepare(t.Context(), held))
	sqltest.Check(t, pair.Cut())
	for name, call := range map[string]func() error{
		"Prepare": func() error { return store.Prepare(t.Context(), sqltest.Request(2, "b")) },
		"Queue":   func() error { return store.Prepare(t.Context(), sqltest.Request(3, "queued")) },
		"Commit":  func() error { return store.Commit(t.Context(), held.Part) },
	} {
		result := sqltest.Go(call)
		sqltest.Eventually(t, name+" returns", func() bool { db.Interrupt(); return len(result) > 0 })
		if err := <-result; err == nil || !strings.Contains(err.Error(), "standby") {
			t.Errorf("with the standby cut off, %s = %v", name, err)
		}
	}
}

func TestAnAsynchronousStandbyIsWarnedOf(t *testing.T) {
	db := dialect.Pair(t).Database(t)
	db.WantWarning(func() { db.Do(`ALTER SYSTEM SET synchronous_standby_names = ''`, `SELECT pg_reload_conf()`) })
}
