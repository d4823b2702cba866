package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// The waiters are another program's, and the replica that finishes the last part opens only once they have every session.
func TestWaitersWhoFillAPoolerKeepNoOutcomeOut(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	pooler := usualPooler(t, db.Address(), db)
	store := open(t, pooler.StoreDSN(), count)
	for i, finisher := range []func() *postgres.Store{
		func() *postgres.Store { return store },
		func() *postgres.Store { return open(t, pooler.StoreDSN(), count) },
	} {
		req := sqltest.Request(uint32(i), fmt.Sprint(i))
		sqltest.Check(t, store.Prepare(ctx, req))
		var waiters []<-chan error
		for range 21 {
			waiter := lend(t, pooler.DSN())
			waiters = append(waiters, sqltest.Go(func() error {
				_, err := waiter.Run(ctx, `INSERT INTO counts VALUES ('`+sqltest.Row(req)+`', 0) ON CONFLICT DO NOTHING`)
				return err
			}))
		}
		sqltest.Eventually(t, "every session waits", func() bool {
			return db.Number(`SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'`) == 20
		})
		sqltest.Check(t, finisher().Commit(ctx, req.Part))
		for _, waiter := range waiters {
			sqltest.Check(t, <-waiter)
		}
	}
	db.WantTotal(2)
}

// A pooler turns everyone away for a while after a login has failed.
func TestAnOutcomeDoesNotWaitForAPoolersNextLogin(t *testing.T) {
	db, ctx, req := dialect.Apart(t).Database(t), t.Context(), sqltest.Request(1, "k")
	pooler := usualPooler(t, db.Address(), db, "server_login_retry = 600")
	store := open(t, pooler.StoreDSN(), count)
	sqltest.Check(t, store.Prepare(ctx, req))
	client := lend(t, pooler.DSN())
	db.RestartAfter(func() {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = client.Run(asking, `SELECT`) // which has the pooler log in
	})
	sqltest.Eventually(t, "the part commits", func() bool { return store.Commit(ctx, req.Part) == nil })
	db.WantTotal(1)
}

func TestAPoolerIsRefusedWithoutADirectRouteToTheSamePlace(t *testing.T) {
	dialect := dialect.Apart(t)
	db := dialect.Database(t)
	pooler := usualPooler(t, db.Address(), db)
	open(t, pooler.StoreDSN(), count) // the control
	db.Do(`CREATE ROLE stranger LOGIN SUPERUSER`)
	for dsn, want := range map[string]string{
		pooler.DSN(): "direct_host",
		pooler.DSN() + "&direct_host=" + pooler.Dir():                            "direct_host",
		pooler.StoreDSN() + "&direct_dbname=template1&direct_search_path=public": "another server or database",
		pooler.StoreDSN() + "&direct_user=stranger":                              "direct_user",
		pooler.StoreDSN() + "&direct_search_path=public":                         "direct_search_path",
	} {
		if err := postgres.Check(t.Context(), dsn); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %s, Check = %v, want it to say %q", dsn, err, want)
		}
	}
}

func TestAPoolersSessionThatWasLeftReadOnlyStopsNoStore(t *testing.T) {
	dialect := dialect.Apart(t)
	for kind, open := range switchedStores {
		t.Run(kind, func(t *testing.T) {
			db, ctx := dialect.Database(t), t.Context()
			if kind == "reserve" {
				db.Do(`ALTER TABLE counts DROP CONSTRAINT counts_pkey`)
			}
			pooler := usualPooler(t, db.Address(), db, "default_pool_size = 1")
			book := func(n uint32) error {
				store, err := open(ctx, pooler.DSN(), strings.TrimPrefix(pooler.StoreDSN(), pooler.DSN()))
				if err != nil {
					return err
				}
				req := sqltest.Request(n, fmt.Sprint(n))
				_, err = store.Identity(ctx, 7)
				return errors.Join(err, store.Prepare(ctx, req), store.Commit(ctx, req.Part), store.Close())
			}
			sqltest.Check(t, book(1)) // the control
			_, err := lend(t, pooler.DSN()).Run(ctx, `SET default_transaction_read_only = on`)
			if sqltest.Check(t, err); kind == "reserve" {
				knownbug.Fails(t, "conn-36001")
			}
			sqltest.Check(t, book(2))
		})
	}
}

// A pooler passes a change of the setting to whichever client has the session, and the change back to another.
func TestAPoolersReportOfAnotherSessionEndsNoHandler(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	pooler := usualPooler(t, db.Address(), db, "default_pool_size = 1")
	store := open(t, pooler.StoreDSN(), func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		return errors.Join(count(ctx, tx, req), count(ctx, tx, req))
	}, postgres.WithConnections(1))
	neighbour := lend(t, pooler.DSN())
	for n, value := range []string{"off", "on", "off"} { // the first is the control
		_, err := neighbour.Run(ctx, `SET default_transaction_read_only = `+value)
		req := sqltest.Request(uint32(n), "k")
		sqltest.Check(t, errors.Join(err, store.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	}
}

func TestEachConnectionReadsItsFilesAgain(t *testing.T) { dialect.EachConnectionReadsItsFilesAgain(t) }
