package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
	"github.com/keelwright/keelwright/store/postgres"
)

// checkedInsert has a setting that must be put back, so its part is checked once it is prepared.
const checkedInsert = `SET LOCAL app.tenant = 'acme'; INSERT INTO counts VALUES ('k', 1)`

// hiddenSetting makes a local one that no text names until readsHidden does, in a later database transaction. So only that check finds it.
const (
	hiddenSetting = `DO $$ BEGIN EXECUTE reverse('7 = etal.ppa LACOL TES'); END $$`
	readsHidden   = `SELECT current_setting('app.late', true)`
)

// The session has prepared its part and found a setting, and its rollback is on the way. A deferred trigger may have freed
// the session's advisory locks, and one that defers itself again does that as late as PREPARE TRANSACTION.
func TestNobodyVotesForAPartThatIsAboutToBeRolledBack(t *testing.T) {
	for name, trigger := range map[string]string{
		"control":        ``,
		"unlocked":       `PERFORM pg_advisory_unlock_all();`,
		"unlocked later": `PERFORM pg_advisory_unlock_all(); SET CONSTRAINTS tidy DEFERRED; INSERT INTO counts SELECT 'again', 0 WHERE NEW.n = 1;`,
	} {
		t.Run(name, func(t *testing.T) {
			db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
			db.Do(`CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+trigger+` RETURN NULL; END $$`,
				`CREATE CONSTRAINT TRIGGER tidy AFTER INSERT ON counts DEFERRABLE FOR EACH ROW EXECUTE FUNCTION tidy()`)
			store, proxy := db.Proxied()
			other := db.Store()
			statements := []string{hiddenSetting, readsHidden + `; SET CONSTRAINTS tidy DEFERRED; INSERT INTO counts VALUES ('k', 1)`, `SELECT 1`}
			if name == "unlocked later" {
				statements = statements[:2]
			}
			work := workOf(t, store, statements...)
			caught := proxy.Catch("ROLLBACK PREPARED")
			vote := sqltest.Go(func() error { return work.Prepare(ctx, req) })
			select {
			case rollback := <-caught:
				record, err := other.Recover(ctx, req.Part, keelwright.Register{})
				isVetoed := name == "unlocked later" && err == nil && record.State == keelwright.PartVetoed // with no lock, it looks abandoned
				if !errors.Is(err, keelwright.ErrConflict) && !isVetoed || other.Prepare(ctx, req) == nil {
					t.Errorf("another replica voted for it: Recover = %v, %v", record, err)
				}
				if rollback.Deliver(); <-vote == nil {
					t.Error("it voted prepared")
				}
				if record, err := other.Recover(ctx, req.Part, keelwright.Register{}); err != nil || record.State != keelwright.PartVetoed {
					t.Errorf("afterwards Recover = %v, %v", record, err)
				}
			case err := <-vote:
				t.Errorf("there was no rollback, and Prepare = %v", err)
				sqltest.Check(t, other.Abort(ctx, req.Part))
			}
		})
	}
}

// The server has shown that the work made a setting, and the service or the server dies before the rollback.
func TestNobodyVotesForAPartWhoseSessionDiedBeforeItsRollback(t *testing.T) {
	const rollback, rejection = "ROLLBACK PREPARED", "RETURNING roster ="
	for dies, before := range map[string]string{"control": "", "service": rollback, "service, sooner": rejection, "server": rejection} {
		t.Run(dies, func(t *testing.T) {
			db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
			store, proxy := db.Proxied()
			req.Roster = []byte("yard and bank")
			want, statement := keelwright.PartHeld, checkedInsert
			if dies == "control" { // it dies after a check that has passed
				sqltest.Check(t, joinedWork(t, store, statement).Prepare(ctx, req))
			} else {
				want = keelwright.PartVetoed
				work := workOf(t, store, hiddenSetting, readsHidden+"; "+statement)
				caught := proxy.Catch(before)
				sqltest.Go(func() error { return work.Prepare(ctx, req) })
				<-caught
			}
			if proxy.HangUp(); !strings.HasPrefix(dies, "service") {
				db.Restart()
			}
			other := db.Store()
			var record keelwright.Record
			sqltest.Eventually(t, "another replica has an answer", func() bool {
				var err error
				record, err = other.Recover(ctx, req.Part, keelwright.Register{})
				return err == nil
			})
			if record.State != want || sqltest.Holds(t, other, req.Part) != (dies == "control") || dies == "control" && string(record.Roster) != string(req.Roster) {
				t.Errorf("Recover = %v", record)
			}
			sqltest.Check(t, other.Abort(ctx, req.Part))
		})
	}
}

// A session that has lost its lock looks dead. If it is rejected just before it saves its roster, it must not vote either.
func TestAPartThatWasRejectedGetsNoVote(t *testing.T) {
	db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
	store := db.Store()
	db.Do(fmt.Sprintf(`INSERT INTO keelwright_register (part, roster) VALUES (decode('%x', 'hex'), 'rejected')`, sqlstore.Key(req.Part)))
	if err := joinedWork(t, store, checkedInsert).Prepare(ctx, req); !errors.Is(err, keelwright.ErrVetoed) {
		t.Errorf("Prepare = %v", err)
	}
	if record, err := store.Recover(ctx, req.Part, keelwright.Register{}); err != nil || record.State != keelwright.PartVetoed {
		t.Errorf("Recover = %v, %v", record, err)
	}
}

// abandon has a part fail its check. Its replica gets as far as to send the rejection, which never arrives.
func abandon(t *testing.T, db *sqltest.Database, req keelwright.Request) *localdb.Proxy {
	store, proxy := db.Proxied()
	work := workOf(t, store, hiddenSetting, readsHidden)
	caught := proxy.Catch("RETURNING roster =")
	sqltest.Go(func() error { return work.Prepare(t.Context(), req) })
	<-caught
	return proxy
}

func wantVetoSoon(t *testing.T, store keelwright.Store, part keelwright.Part) {
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if took := sqltest.Took(8*time.Second, func() bool {
		record, err := store.Recover(ctx, part, keelwright.Register{})
		return err == nil && record.State == keelwright.PartVetoed
	}); took > 5*time.Second {
		t.Errorf("the part had kept its locks for %v", took)
	}
}

// Its session lives on, and looks as if it were still at work.
func TestAPartThatFailedItsCheckIsFreedThoughItsReplicaFreezes(t *testing.T) {
	db, req := dialect.Apart(t).Database(t), sqltest.Request(1, "k")
	other := db.Store()
	proxy := abandon(t, db, req)
	defer proxy.HangUp()
	proxy.Silence()
	wantVetoSoon(t, other, req.Part)
}

// The maintenance waits for the part, and every inspection waits for the maintenance.
func TestAnAbandonedPartIsFreedWhileMaintenanceWaitsForIt(t *testing.T) {
	db, req := dialect.Apart(t).Database(t), sqltest.Request(1, "k")
	other := db.Store()
	abandon(t, db, req).HangUp()
	sqltest.Go(func() error {
		_, err := db.ExecContext(t.Context(), `VACUUM FULL keelwright_fence`)
		return err
	})
	awaitWaiters(t, db, 1)
	wantVetoSoon(t, other, req.Part)
}

// After a failover, an idle connection may still lead to the old primary. What is written there never reaches the new one.
func TestAPartThatWasVotedForIsNotRejectedForARosterThatWentElsewhere(t *testing.T) {
	db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
	proxy, dsn := db.Proxy()
	store := open(t, dsn, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		_, err := tx.Exec(ctx, `INSERT INTO counts VALUES ('k', 1); SET ROLE pg_monitor`) // which may not save a roster
		return err
	})
	req.Roster = []byte(strings.Repeat("too long for a name ", 10))
	work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{})
	sqltest.Check(t, err)
	sqltest.Check(t, work.Call(ctx, req))
	caught := proxy.Catch("PREPARE TRANSACTION")
	vote := sqltest.Go(func() error { return work.Prepare(ctx, req) })
	prepare := <-caught
	db.Do(`DELETE FROM keelwright_register`)
	prepare.Deliver()
	sqltest.Check(t, <-vote)
	if record, err := db.Store().Recover(ctx, req.Part, keelwright.Register{}); err != nil || string(record.Roster) != string(req.Roster) {
		t.Errorf("Recover = %v, %v", record, err)
	}
	sqltest.Check(t, store.Commit(ctx, req.Part))
	db.WantTotal(1)
}

// joinedWork returns work that has run some of the application's SQL.
func joinedWork(t *testing.T, store keelwright.Store, statement string) keelwright.Work {
	return workOf(t, store, statement, `SELECT 1`) // only a later transaction can lose a setting
}

func workOf(t *testing.T, store keelwright.Store, statements ...string) keelwright.Work {
	work, err := store.(keelwright.WorkStore).Begin(t.Context(), "yard", keelwright.WorkInfo{})
	sqltest.Check(t, err)
	t.Cleanup(work.Discard)
	guest, err := sqlwork.NewGuest(t.Context(), nil, work)
	sqltest.Check(t, err)
	for _, statement := range statements {
		sqltest.Check(t, guest.Run(statement, func(ctx context.Context, conn *sql.Conn) error {
			_, err := conn.ExecContext(ctx, statement)
			return err
		}))
	}
	return work
}
