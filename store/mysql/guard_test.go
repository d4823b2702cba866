package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

const change = `INSERT INTO counts VALUES ('stray', 1)`

func TestAHandlerCannotKeepAChangeByEndingItsTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	for _, statement := range []string{
		"COMMIT", "ROLLBACK", "BEGIN", "ROLLBACK AND CHAIN", "CALL commits()", "EXECUTE IMMEDIATE 'COMMIT'",
		"CREATE TABLE more (k INT)", "TRUNCATE counts", "LOCK TABLES counts WRITE", "ANALYZE TABLE counts",
	} {
		if !understood(statement) {
			continue
		}
		t.Run(statement, func(t *testing.T) {
			db := dialect.Database(t)
			db.Do(`CREATE PROCEDURE commits() COMMIT`)
			store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				sqltest.Check(t, count(ctx, tx, req))
				_, err := tx.ExecContext(ctx, statement)
				_, _ = tx.ExecContext(ctx, change)
				return err
			})
			err := store.Prepare(t.Context(), sqltest.Request(1, "k"))
			db.WantTotal(0)
			if !errors.Is(err, mysql.ErrEnded) {
				t.Errorf("Prepare = %v", err)
			}
		})
	}
}

// Between the rollback and the connection's return to the pool, a statement would commit by itself. The
// strays keep trying, so that one is waiting for the connection at that moment.
func TestAHandlerCannotWriteAfterItReturns(t *testing.T) {
	dialect := dialect.Apart(t)
	db, ctx := dialect.Database(t), t.Context()
	const add = change + ` ON DUPLICATE KEY UPDATE n = n + 1`
	for n := range uint32(20) {
		var strays sync.WaitGroup
		var done atomic.Bool
		store := open(t, db.DSN, func(_ context.Context, tx mysql.Tx, _ keelwright.Request) error {
			prepared, err := tx.PrepareContext(ctx, add)
			sqltest.Check(t, err)
			for _, stray := range []func(){func() { _, _ = tx.ExecContext(ctx, add) }, func() { _, _ = prepared.Exec() }} {
				strays.Go(func() {
					for !done.Load() {
						stray()
						runtime.Gosched()
					}
				})
			}
			time.Sleep(time.Millisecond)
			return keelwright.ErrDeclined
		})
		err := store.Prepare(ctx, sqltest.Request(n, "k"))
		done.Store(true)
		strays.Wait()
		if !errors.Is(err, keelwright.ErrDeclined) {
			t.Fatal(err)
		}
		db.WantTotal(0)
	}
}

// The procedure is a common one. It notes any failure, goes on, and rolls back at the end.
func TestARoutineCannotKeepHalfOfAChangeBySwallowingItsRefusedRollback(t *testing.T) {
	dialect := dialect.Apart(t)
	const steps = `BEGIN
		DECLARE failed BOOL DEFAULT FALSE;
		DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET failed = TRUE;
		%s; INSERT INTO counts VALUES ('debit', 1); INSERT INTO counts VALUES ('credit', NULL);
		IF failed THEN %s; END IF;
	END`
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE PROCEDURE transfer() `+fmt.Sprintf(steps, "START TRANSACTION", "ROLLBACK"),
		`CREATE PROCEDURE clear() `+fmt.Sprintf(steps, "DO 0", "TRUNCATE counts"),
		`CREATE PROCEDURE enrol() `+fmt.Sprintf(steps, "CREATE USER IF NOT EXISTS clerk", "DO 0"),
		`CREATE PROCEDURE provide() `+fmt.Sprintf(steps, "CREATE DATABASE IF NOT EXISTS tenant", "DO 0"),
		`CREATE PROCEDURE number() `+fmt.Sprintf(steps, either("CREATE SEQUENCE IF NOT EXISTS invoices", "CREATE TABLE IF NOT EXISTS invoices (n INT)"), "DO 0"),
		`CREATE PROCEDURE distribute() `+fmt.Sprintf(steps, "XA START 'own'", "XA END 'own'; XA ROLLBACK 'own'"),
		`CREATE PROCEDURE control() `+fmt.Sprintf(steps, "CREATE TEMPORARY TABLE scratch (n INT); DROP TEMPORARY TABLE scratch; SAVEPOINT s", "ROLLBACK TO s"))
	db := serve(t, cluster, outside.DSN)
	store := open(t, outside.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		if _, err := tx.ExecContext(ctx, string(req.Payload)); req.Tx[27] == 0 {
			return errors.Join(err, keelwright.ErrDeclined)
		}
		return nil
	}, mysql.WithConnections(1))
	// A part that never came to its vote leaves nothing that counts against the connection's next.
	if err := store.Prepare(t.Context(), sqltest.Request(0, "CALL transfer()")); !errors.Is(err, keelwright.ErrDeclined) {
		t.Fatal(err)
	}
	for i, statement := range []string{"CALL control()", "CALL transfer()", "CALL clear()", "CALL enrol()", "CALL provide()", "CALL number()", "CALL distribute()", "ROLLBACK"} {
		_, joined := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			_, err := db.ExecContext(ctx, statement)
			return err
		}, keelwright.ReadYourWrites())
		req := sqltest.Request(uint32(i+1), statement)
		vote := store.Prepare(t.Context(), req)
		if vote == nil {
			sqltest.Check(t, store.Commit(t.Context(), req.Part))
		}
		if isControl := i == 0; isControl != (joined == nil) || isControl != (vote == nil) || !isControl && !errors.Is(vote, mysql.ErrEnded) {
			t.Errorf("%s: Run = %v, and Prepare = %v", statement, joined, vote)
		}
		outside.WantTotal(0)
	}
}

// The second part begins beside the first, so it does not ask about migrations, and takes its INSERT for one that runs no code.
func TestATriggerThatIsNewToTheStoreLeavesNothingInASession(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	var zone string
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		return errors.Join(tx.QueryRowContext(ctx, `SELECT @@time_zone`).Scan(&zone), count(ctx, tx, req))
	}, mysql.WithConnections(2))
	first, err := store.Begin(ctx, "yard", keelwright.WorkInfo{})
	sqltest.Check(t, err)
	defer first.Discard()
	db.Do(`CREATE TRIGGER go_east BEFORE INSERT ON counts FOR EACH ROW SET time_zone = '+07:00'`)
	for n := range uint32(2) {
		req := sqltest.Request(n, "k")
		if err := store.Prepare(ctx, req); err != nil && (n > 0 || !errors.Is(err, keelwright.ErrConflict)) || zone == "+07:00" {
			t.Errorf("part %d began in the time zone %s, and Prepare = %v", n, zone, err)
		}
		sqltest.Check(t, store.Abort(ctx, req.Part))
	}
}

// Alone, each procedure makes both its changes. The clerk has the guide's grants.
// The last two follow on the same store, to show that a refusal counts against no later part.
func TestARoutineCannotKeepHalfOfAChangeBySwallowingAnyRefusal(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	db.Do(`CREATE USER guest`, `CREATE ROLE visitor`, `GRANT visitor TO guest`, `CREATE TABLE logins (password TEXT)`)
	store := open(t, asUser(db, "clerk", requiredGrants(db)...), runLines, mysql.WithConnections(1))
	for n, c := range []struct {
		statement string
		refused   bool
	}{
		{`CREATE TEMPORARY TABLE scratch (n INT)`, false},
		{`DROP SERVER IF EXISTS remote`, true},
		{`SET PASSWORD FOR guest = ''`, true},
		{`SET DEFAULT ROLE visitor ` + either("FOR", "TO") + ` guest`, true},
		{`DO 0`, false},
		{"SET @new = 'a'; UPDATE logins\nSET password = @new", false},
	} {
		db.Do(fmt.Sprintf(`CREATE PROCEDURE transfer%d() BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN END;
			INSERT INTO counts VALUES (UUID(), -1); %s; INSERT INTO counts VALUES (UUID(), 1); END`, n, c.statement))
		req := sqltest.Request(uint32(n), fmt.Sprintf(`CALL transfer%d()`, n))
		err := store.Prepare(ctx, req)
		if err == nil {
			err = store.Commit(ctx, req.Part)
		}
		if errors.Is(err, mysql.ErrEnded) != c.refused || err != nil && !c.refused {
			t.Errorf("%s: %v", c.statement, err)
		}
	}
	db.WantTotal(0)
}
