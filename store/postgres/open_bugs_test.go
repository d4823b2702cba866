package postgres_test

import (
	"context"
	"net/url"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestAPartIsRecoveredWhateverTablesAMigrationLocks(t *testing.T) {
	t.Parallel()
	recoverBeside := func(t *testing.T, tables string) {
		db := dialect.Database(t)
		req, successor := leftHeld(t, db), db.Store()
		startWaiting(t, db, 1, func(ctx context.Context) { _, _ = db.ExecContext(ctx, `SELECT; LOCK `+tables) })
		soon, stop := context.WithTimeout(t.Context(), 5*time.Second)
		defer stop()
		if record, err := successor.Recover(soon, req.Part, keelwright.Register{Promised: "1"}); record.State != keelwright.PartHeld {
			t.Errorf("Recover = %v, %v", record, err)
		}
		sqltest.Check(t, successor.Commit(t.Context(), req.Part))
	}
	t.Run("control", func(t *testing.T) { recoverBeside(t, "keelwright_fence") })
	t.Run("the register first", func(t *testing.T) {
		knownbug.Fails(t, "check-22")
		recoverBeside(t, "keelwright_register, keelwright_fence")
	})
}

func TestALoanThroughAPoolerIsRefused(t *testing.T) {
	t.Parallel()
	t.Run("control", func(t *testing.T) {
		db := dialect.Database(t)
		sqltest.Check(t, lend(t, db.DSN).book(t, open(t, db.DSN, postgres.NoHandler), insertAny))
	})
	t.Run("PgBouncer", func(t *testing.T) {
		db := dialect.Database(t)
		dsn, err := url.Parse(db.DSN)
		sqltest.Check(t, err)
		pooler, err := localdb.NewPooler(localdb.Address{Kind: localdb.Postgres, Dir: dsn.Query().Get("host")}, db.Name())
		sqltest.Check(t, err)
		defer pooler.Close()
		if lend(t, pooler.DSN()).book(t, open(t, db.DSN, postgres.NoHandler), insertAny) == nil {
			t.Error("the loan was accepted, so a vote of no could leave one of the pooler's sessions read-only")
		}
	})
}

func TestAJoinedCallIsAdmittedThoughMaintenanceLocksTheClaims(t *testing.T) {
	admitBeside := func(t *testing.T, maintenance time.Duration) {
		db := dialect.Database(t)
		store := open(t, db.DSN, postgres.NoHandler)
		reindex, err := db.BeginTx(t.Context(), nil)
		sqltest.Check(t, err)
		_, err = reindex.Exec(`REINDEX TABLE keelwright_claim`)
		sqltest.Check(t, err)
		defer time.AfterFunc(maintenance, func() { _ = reindex.Commit() }).Stop()
		for _, want := range []bool{true, false} {
			if isNew, err := store.UseTicket(t.Context(), [32]byte{1}); isNew != want || err != nil {
				t.Fatalf("UseTicket = %v, %v, want %v", isNew, err, want)
			}
		}
	}
	t.Run("for half a second", func(t *testing.T) { admitBeside(t, time.Second/2) })
	t.Run("for longer than a lease", func(t *testing.T) {
		knownbug.Fails(t, "sql-3305")
		admitBeside(t, 30*time.Second)
	})
}

// A replica that starts must list the held parts before it can finish them. The control is in TestNoVoteRestsOnAStandbyThatDoesNotSync.
func TestAHeldPartIsFoundWhileTheStandbyCannotBeAsked(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "sql-4105")
	db := dialect.Pair(t).Database(t)
	leftHeld(t, db)
	db.Do(`UPDATE keelwright_standby SET address = '` + t.TempDir() + `:5432'`)
	if held, err := db.Store().Held(t.Context()); len(held) != 1 {
		t.Errorf("Held = %v, %v", held, err)
	}
}
