package sqltest

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// AKeyCommitsOnceThoughAReplicaHasAnotherDatabase starts a replica with the wrong connection string. That leads to an
// empty database, or to one that has the first's floors and identity, as a copy would.
func (d *Dialect) AKeyCommitsOnceThoughAReplicaHasAnotherDatabase(t *testing.T) {
	for _, name := range []string{"control, one database", "two databases", "a copy"} {
		t.Run(name, func(t *testing.T) {
			shared := name == "control, one database"
			cluster, db := keelwrighttest.New(t), d.Database(t)
			profile := cluster.ServiceProfile("vessel")
			original := db
			for replica := range 2 {
				if replica == 1 && !shared {
					db = d.Database(t)
				}
				store, err := d.Open(t.Context(), db.DSN)
				Check(t, err)
				defer store.Close()
				if replica == 1 && name == "a copy" {
					original.copyFloors(db)
				}
				service, err := keelwright.Start(context.Background(), profile, store)
				if err == nil {
					defer service.Close()
					select {
					case err = <-Go(service.Wait):
					case <-time.After(time.Second):
					}
				}
				if err != nil && (replica == 0 || shared) { // to refuse the other database is right
					t.Fatal(err)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			firsts := 0
			for range 40 {
				result, err := cluster.Client().Exec(ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", "order-1"))
				if err == nil && !result.Repeated {
					firsts++
				}
			}
			if firsts != 1 {
				t.Errorf("of 40 tries with one key, %d committed", firsts)
			}
		})
	}
}

func (db *Database) copyFloors(to *Database) {
	rows, err := db.Query(`SELECT series, below FROM keelwright_floor`)
	Check(db.t, err)
	defer rows.Close()
	for rows.Next() {
		var series, below []byte
		Check(db.t, rows.Scan(&series, &below))
		to.Do(`INSERT INTO keelwright_floor VALUES (` + to.bytes(series) + `, ` + to.bytes(below) + `)`)
	}
	Check(db.t, rows.Err())
}

// ANewConnectionMustLeadToTheSameDatabase changes what the database would show if its address came to lead elsewhere.
// Only a store that keeps connections for new work apart asks them for its mark.
func (d *Dialect) ANewConnectionMustLeadToTheSameDatabase(t *testing.T, asksForMark bool) {
	mark := keelwright.Epoch{Series: 0xffff<<48 | 7, Number: 2}
	markSeries, _ := sqlstore.Range(mark)
	changed := map[string][]byte{"control": nil, "it has another identity": sqlstore.IdentitySeries}
	if asksForMark {
		changed["it lacks the last mark"] = markSeries
	}
	for name, series := range changed {
		t.Run(name, func(t *testing.T) {
			db, ctx := d.Database(t), t.Context()
			store, proxy := db.Proxied()
			_, err := store.Identity(ctx, 1)
			Check(t, errors.Join(err, store.Forget(ctx, []keelwright.Epoch{mark})))
			db.Do(`UPDATE keelwright_floor SET below = ` + db.bytes(sqlstore.IdentityRow(2)) + ` WHERE series = ` + db.bytes(series))
			proxy.HangUp()
			for n := range uint32(20) { // the first may find a connection that has been closed
				if err = store.Prepare(ctx, Request(n+1, "k")); err == nil {
					Eventually(t, "it aborts", func() bool { return store.Abort(ctx, Request(n+1, "k").Part) == nil })
					break
				}
				time.Sleep(10 * time.Millisecond)
			}
			if (err == nil) != (series == nil) || err != nil && !strings.Contains(err.Error(), "a new connection leads to") {
				t.Errorf("Prepare returned %v", err)
			}
		})
	}
}

// AFailoverNeedsAnOperatorOnlyIfItLostSomething promotes a standby under a running service. desynchronize has the primary
// wait for it no longer.
func (d *Dialect) AFailoverNeedsAnOperatorOnlyIfItLostSomething(t *testing.T, desynchronize ...string) {
	for name, lost := range map[string]bool{"control, it has everything": false, "it lacks the last commit": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cluster, pair := keelwrighttest.New(t), d.Pair(t)
			db, profile := pair.Database(t), cluster.ServiceProfile("vessel")
			store, proxy := db.Proxied()
			service, err := keelwright.Start(ctx, profile, store)
			Check(t, err)
			defer service.Close()
			cluster.Await("vessel")
			commit := func() error {
				id, err := cluster.Client().Commit(ctx, keelwright.Op{Service: "vessel"})
				if err == nil {
					_, err = cluster.Client().Await(ctx, id, "vessel")
				}
				return err
			}
			if lost {
				db.Do(desynchronize...)
				Check(t, pair.Cut())
			}
			Eventually(t, "it commits", func() bool { return commit() == nil })
			Check(t, pair.FailOver())
			proxy.Redirect(pair.Standby.Address)
			proxy.HangUp()

			if lost {
				if err = service.Wait(); !errors.Is(err, keelwright.ErrWrongStore) || !strings.Contains(err.Error(), "KEELWRIGHT_STORE_GENERATION=1") {
					t.Fatalf("the service ended with %v", err)
				}
				service, err = keelwright.Start(ctx, profile, pair.Promoted(db).Store(), word.In(err))
				Check(t, err)
				defer service.Close()
			}
			Eventually(t, "it commits on the standby", func() bool { return commit() == nil })
			time.Sleep(2 * time.Second) // for the next mark
			Check(t, errors.Join(commit(), service.Close()))
		})
	}
}

// A slowToConfirm store takes its time to say what it lacks, once it is told to. It hides all that a wrapper would.
type slowToConfirm struct {
	keelwright.WorkStore
	slow *atomic.Bool
}

func (s slowToConfirm) Confirm(ctx context.Context, part keelwright.Part) error {
	if s.slow.Load() {
		time.Sleep(quiet)
	}
	return s.WorkStore.Confirm(ctx, part)
}

// NoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost promotes a standby that has the last mark. Clients are already trying, and
// one of them repeats the key of the last commit.
func (d *Dialect) NoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost(t *testing.T, desynchronize ...string) {
	for name, lost := range map[string]bool{"control, it has everything": false, "it lacks the last commit": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cluster, pair := keelwrighttest.New(t), d.Pair(t)
			db, profile, slow := pair.Database(t), cluster.ServiceProfile("vessel"), new(atomic.Bool)
			var proxies []*localdb.Proxy
			var stopped []<-chan error
			for range 2 {
				store, proxy := db.Proxied()
				service, err := keelwright.Start(ctx, profile, slowToConfirm{store.(keelwright.WorkStore), slow})
				Check(t, err)
				defer service.Close()
				proxies, stopped = append(proxies, proxy), append(stopped, Go(service.Wait))
			}
			cluster.Await("vessel")
			if lost {
				db.Do(desynchronize...)
			}
			client, ops, key := cluster.Client(), []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", "order-1")
			time.Sleep(time.Second)
			for range 10 { // each replica raises its mark now, and not again for a second
				_, _ = client.Commit(ctx, ops...)
			}
			if time.Sleep(quiet); lost {
				Check(t, pair.Cut())
			}
			_, err := client.Exec(ctx, ops, key, keelwright.ReadYourWrites())
			Check(t, errors.Join(err, pair.FailOver()))

			trying, stop := context.WithCancel(ctx)
			defer stop()
			until := func(try func() error) <-chan error {
				return Go(func() (err error) {
					for err = try(); err != nil && trying.Err() == nil; err = try() {
						time.Sleep(time.Millisecond)
					}
					return err
				})
			}
			committed := until(func() error { _, err := client.Commit(trying, ops...); return err })
			answered := until(func() error {
				switch result, err := client.Exec(trying, ops, key); {
				case err == nil && !result.Repeated:
					t.Error("the key has committed twice")
				case err != nil && !errors.Is(err, keelwright.ErrUnknown):
					t.Errorf("the key has committed, and a try with it was told %v", err)
				default:
					return err
				}
				return nil
			})
			slow.Store(true)
			for _, proxy := range proxies {
				proxy.Redirect(pair.Standby.Address)
				proxy.HangUp()
			}
			if !lost {
				Check(t, errors.Join(<-committed, <-answered))
				return
			}
			for _, ended := range stopped {
				if err := <-ended; !errors.Is(err, keelwright.ErrWrongStore) {
					t.Errorf("a replica ended with %v", err)
				}
			}
			stop()
			if <-answered; <-committed == nil {
				t.Error("a database that lacks a commit has taken new work")
			}
		})
	}
}
