package postgres_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestConformanceUnderAwkwardSettings(t *testing.T) { dialect.RunOnAwkwardPostgres(t) }

func TestAnEarlierStoreIsPrunedBesideAPublication(t *testing.T) {
	dialect.Apart(t).AnEarlierStoreIsPrunedBesideAPublication(t, "keelwright_clock", "keelwright_format")
}

func TestALoanReadsAKeysValueWhateverItsOutputFormat(t *testing.T) {
	value := []byte("\\x00\x00\xff'")
	for _, format := range []string{"hex", "escape"} {
		db, req := dialect.Database(t), sqltest.Request(1, "")
		store, l := open(t, db.DSN, postgres.NoHandler), lend(t, db.DSN+"&standard_conforming_strings=off&bytea_output="+format)
		for _, want := range [][]byte{nil, value} {
			work, err := l.join(t, store)
			sqltest.Check(t, err)
			if got, _, err := work.Claim(t.Context(), keelwright.ClaimKey{1}, value); err != nil || !bytes.Equal(got, want) {
				t.Errorf("with %s, Claim = %q, %v; want %q", format, got, err, want)
			}
			if want == nil {
				sqltest.Check(t, errors.Join(work.Prepare(t.Context(), req), store.Commit(t.Context(), req.Part)))
			}
			work.Discard()
		}
	}
}

// twoRoles makes the roles of an agent and of its application's pool, and returns their connection strings.
func twoRoles(db *sqltest.Database, appOptions string) (agentDSN, appDSN string) {
	db.Do(fmt.Sprintf(`CREATE ROLE app_%[1]s LOGIN %[2]s; CREATE ROLE agent_%[1]s LOGIN IN ROLE app_%[1]s; GRANT ALL ON SCHEMA %[1]s TO app_%[1]s;
		GRANT ALL ON counts TO app_%[1]s; ALTER DEFAULT PRIVILEGES FOR ROLE agent_%[1]s GRANT ALL ON TABLES TO app_%[1]s`, db.Name(), appOptions))
	return db.DSN + "&user=agent_" + db.Name(), db.DSN + "&user=app_" + db.Name()
}

// No store watches the statement, as after its agent's death. A superuser's session cannot be ended, and must not fail the review.
func TestAReviewEndsAStalledLoanOfAnotherRole(t *testing.T) {
	db := dialect.Apart(t).Database(t)
	agent, app := twoRoles(db, "")
	store := open(t, agent, postgres.NoHandler)
	db.Do(`CREATE ROLE boss LOGIN SUPERUSER ROLE agent_` + db.Name())
	stall := func(dsn string) <-chan error {
		l := lend(t, dsn)
		_, err := l.Run(t.Context(), `BEGIN; INSERT INTO keelwright_fence VALUES (int4send(pg_backend_pid())); SELECT pg_advisory_xact_lock(pg_backend_pid())`)
		sqltest.Check(t, err)
		return sqltest.Go(func() error { return l.Exec(t.Context(), `SELECT pg_sleep(60)`).Close() })
	}
	superusers, apps := stall(db.DSN+"&user=boss"), stall(app)
	if took := sqltest.Took(15*time.Second, func() bool {
		_, err := store.Held(t.Context())
		sqltest.Check(t, err)
		return len(apps) > 0
	}); took > 5*time.Second {
		t.Errorf("the session still had its locks after %v", took)
	}
	db.Do(`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'`)
	<-superusers
	<-apps
}

func TestNoPartIsPreparedUnderARoleThatItsStoreCannotTake(t *testing.T) {
	db := dialect.Database(t)
	agent, app := twoRoles(db, "SUPERUSER")
	store, l, tenant := open(t, agent, postgres.NoHandler), lend(t, app), "tenant_"+db.Name()
	db.Do(`CREATE ROLE `+tenant, `GRANT USAGE ON SCHEMA `+db.Name()+` TO `+tenant)
	err := l.book(t, store, insertAny+`; SET LOCAL ROLE `+tenant)
	if held, _ := store.Held(t.Context()); len(held) > 0 || !strings.Contains(fmt.Sprint(err), "grant that role") {
		t.Fatalf("the booking got %v, and %d parts are held", err, len(held))
	}
	db.Do(`GRANT ` + tenant + ` TO app_` + db.Name())
	sqltest.Check(t, l.book(t, store, insertAny+`; SET LOCAL ROLE `+tenant))
	db.WantTotal(1)
}

// The deferred trigger catches the store's cancel, so the server releases the savepoint of a COMMIT that the store must fail.
func TestAFailedCommitUndoesNoEarlierTransaction(t *testing.T) {
	db, ctx, req := dialect.Apart(t).Database(t), t.Context(), sqltest.Request(1, "")
	db.Do(`CREATE TABLE notes (); CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN PERFORM FROM counts WHERE k = 'busy' FOR UPDATE; RETURN NULL; EXCEPTION WHEN query_canceled THEN RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER wait AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION wait(); INSERT INTO counts VALUES ('busy', 0)`)
	_, err := lend(t, db.DSN).Run(ctx, `BEGIN; SELECT FROM counts FOR UPDATE`)
	sqltest.Check(t, err)
	store, l := open(t, db.DSN, postgres.NoHandler), lend(t, db.DSN)
	work, err := l.join(t, store)
	sqltest.Check(t, err)
	_, _, err = work.Claim(ctx, keelwright.ClaimKey{1}, nil)
	sqltest.Check(t, err)
	if err := l.runAsGuest(t, work, insertAny, `BEGIN`, `INSERT INTO notes DEFAULT VALUES`, `COMMIT`); !strings.Contains(fmt.Sprint(err), "55P03") {
		t.Fatalf("COMMIT = %v", err)
	}
	if work.Prepare(ctx, req) == nil {
		sqltest.Check(t, store.Commit(ctx, req.Part))
		db.WantTotal(1)
	}
}

// A review waits for this call, and finishes no dead replica's parts meanwhile.
func TestACheckOfIdentityEndsSoonAfterItsServerFallsSilent(t *testing.T) {
	t.Parallel()
	store, proxy := dialect.Database(t).Proxied()
	defer proxy.HangUp()
	identify := func() error {
		_, err := store.Identity(context.Background(), 7)
		return err
	}
	(<-proxy.Catch("-- ping")).Deliver() // the watch has its connection
	sqltest.Check(t, identify())
	proxy.Silence()
	if took := sqltest.Took(time.Minute, func() bool { return identify() == nil }); took > 5*time.Second {
		t.Errorf("new connections worked at once, and the check took %v", took)
	}
}
