package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestNothingIsReportedBeforeTheStandbyHasIt(t *testing.T) {
	dialect.Apart(t).NothingIsReportedBeforeTheStandbyHasIt(t)
}

func TestAFailoverKeepsEveryVote(t *testing.T) { dialect.Apart(t).AFailoverKeepsEveryVote(t) }

func TestBookingsStayWholeAcrossAFailover(t *testing.T) {
	dialect.Apart(t).BookingsStayWholeAcrossAFailover(t)
}

func TestAFailoverUnderLoadKeepsEveryClaim(t *testing.T) {
	dialect.Apart(t).AFailoverUnderLoadKeepsEveryClaim(t)
}

// Neither the connection's settings, nor a handler's, nor a deferred trigger's may skip the wait, or hide that it was cancelled.
func TestNoSettingSkipsTheStandby(t *testing.T) {
	noSettingSkipsTheStandby(t, `SELECT`)
	t.Run("with a deferred trigger", func(t *testing.T) {
		noSettingSkipsTheStandby(t, `CREATE FUNCTION hurry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET LOCAL synchronous_commit = off; RETURN NULL; END';
			CREATE CONSTRAINT TRIGGER hurry AFTER INSERT ON counts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hurry()`)
	})
}

func noSettingSkipsTheStandby(t *testing.T, migration string) {
	pair := dialect.Pair(t)
	db := pair.Database(t)
	db.Do(migration)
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

// A replica that has lost its database is still connected to the acceptors. The other replica is well.
func TestAHealthyReplicaAnswersForOneThatHasLostItsDatabase(t *testing.T) {
	for name, cut := range map[string]bool{"control: both are well": false, "one has lost its database": true} {
		t.Run(name, func(t *testing.T) {
			db, cluster := dialect.Database(t), keelwrighttest.New(t)
			serve := func(dsn string) {
				store, err := postgres.Open(t.Context(), dsn, func(_ context.Context, _ postgres.Tx, req keelwright.Request) error {
					return req.SetResult(req.Payload)
				})
				sqltest.Check(t, err)
				t.Cleanup(func() { sqltest.Check(t, store.Close()) })
				cluster.Serve(store, "yard")
			}
			serve(db.DSN)
			var ids []keelwright.ID
			for range 40 {
				result, err := cluster.Client().Exec(t.Context(), []keelwright.Op{{Service: "yard", Payload: []byte("bay 7")}}, keelwright.ReadYourWrites())
				sqltest.Check(t, err)
				ids = append(ids, result.ID)
			}
			proxy, dsn := db.Proxy()
			serve(dsn)
			time.Sleep(time.Second) // for it to connect to every acceptor
			if cut {
				proxy.Redirect(localdb.Address{Kind: localdb.Postgres, Dir: t.TempDir()}) // where nothing listens
				db.Do(`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()`)
			}

			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			client, waits := cluster.Client(), []<-chan error{}
			for _, id := range ids {
				waits = append(waits, sqltest.Go(func() error {
					_, err := client.Await(ctx, id, "yard")
					return err
				}))
			}
			var failures []error
			for _, wait := range waits {
				if err := <-wait; err != nil {
					failures = append(failures, err)
				}
			}
			if len(failures) > 0 {
				t.Errorf("%d of %d calls of Await had no result after 8 s, for commits that were applied long before: %v", len(failures), len(ids), failures[0])
			}
		})
	}
}

func TestAPartIsFinishedWithinFiveSecondsOfAFailoverFromASilentServer(t *testing.T) {
	dialect.APartIsFinishedSoonAfterAFailoverFromASilentServer(t)
}

func TestAUsedTicketOutlastsACrash(t *testing.T) { dialect.AUsedTicketOutlastsACrash(t) }

func TestNoVoteRestsOnAServerThatHasStoppedFlushing(t *testing.T) {
	dialect.NoVoteRestsOnAServerThatHasStoppedFlushing(t)
	t.Run("queued", queueing(t).NoVoteRestsOnAServerThatHasStoppedFlushing)
}

// The guide says that a connection string may list all the hosts, "and the store finds the primary". The first
// host has frozen or vanished: it refuses no connection, and never answers.
func TestTheStoreFindsThePrimaryWhenTheFirstHostIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} { // in the control the first host refuses connections
		t.Run(fmt.Sprint("silent=", silent), func(t *testing.T) {
			db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
			first, _ := db.Proxy()
			store := open(t, strings.Replace(db.DSN, "host=", "host="+first.Dir+",", 1), count)
			sqltest.Check(t, store.Prepare(ctx, req))
			next := localdb.Address{Kind: localdb.Postgres, Dir: filepath.Join(first.Dir, "next")}
			sqltest.Check(t, os.Mkdir(next.Dir, 0o700))
			first.Redirect(next)
			if first.HangUp(); silent {
				listener, err := net.Listen("unix", filepath.Join(next.Dir, ".s.PGSQL.5432"))
				sqltest.Check(t, err)
				defer listener.Close()
			}
			if took := sqltest.Took(15*time.Second, func() bool { return store.Commit(ctx, req.Part) == nil }); took > 5*time.Second {
				t.Errorf("the second host had been the primary for %v, and the part was still held", took)
			}
		})
	}
}

// After the guide's failover, the first host of the connection string is a standby.
func TestTheApplicationsPoolFindsThePrimaryAsTheStoreDoes(t *testing.T) {
	pair, silent := dialect.Pair(t), t.TempDir()
	listener, err := net.Listen("unix", filepath.Join(silent, ".s.PGSQL.5432"))
	sqltest.Check(t, err)
	defer listener.Close()
	for name, first := range map[string]string{"control": pair.Primary.Dir, "a standby": pair.Standby.Dir, "a silent host": silent} {
		t.Run(name, func(t *testing.T) {
			store := open(t, strings.Replace(pair.Database(t).DSN, "host=", "host="+first+",", 1), postgres.NoHandler)
			service, err := keelwright.Start(t.Context(), keelwrighttest.New(t).ServiceProfile("yard"), store)
			sqltest.Check(t, err)
			defer service.Close()
			pool := store.DB(service)
			defer pool.Close()
			ctx, cancel := context.WithTimeout(keelwright.Outside(t.Context()), 15*time.Second)
			defer cancel()
			sqltest.Check(t, exec(ctx, pool, `INSERT INTO counts VALUES ('k', 1)`))
		})
	}
}

func TestAReviewTakesNoRoundTripForEachFloor(t *testing.T) {
	dialect.AReviewTakesNoRoundTripForEachFloor(t)
}

func TestNoVoteRestsOnAStandbyThatDoesNotSync(t *testing.T) {
	dialect.NoVoteRestsOnAStandbyThatDoesNotSync(t)
}
