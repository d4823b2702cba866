package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// A loan is an application's connection. A frozen one runs nothing, and is not closed either.
type loan struct {
	*pgconn.PgConn
	frozen, returned, broken bool

	from *postgres.Lender
	sent string // all that it has run
}

func lend(t *testing.T, dsn string) *loan {
	conn, err := pgconn.Connect(t.Context(), dsn)
	sqltest.Check(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return &loan{PgConn: conn, from: postgres.NewLender(4)}
}

func (l *loan) Run(ctx context.Context, statements string) (values []string, _ error) {
	if l.frozen {
		return nil, context.DeadlineExceeded
	}
	l.sent += statements
	results, err := l.Exec(ctx, statements).ReadAll()
	for _, result := range results {
		for _, value := range slices.Concat(result.Rows...) {
			values = append(values, string(value))
		}
	}
	return values, err
}

func (l *loan) Status() byte       { return l.TxStatus() }
func (l *loan) Notified() bool     { return false }
func (l *loan) Return(broken bool) { l.returned, l.broken = true, broken }

// join begins work on the loan, and runs the application's statements.
func (l *loan) join(t *testing.T, store *postgres.Store, statements ...string) (keelwright.Work, error) {
	work, err := store.BeginOn(t.Context(), l.from, l, "yard", keelwright.WorkInfo{Client: t.Name()})
	if err != nil {
		return nil, err
	}
	t.Cleanup(work.Discard)
	return work, l.runAsGuest(t, work, statements...)
}

func (l *loan) runAsGuest(t *testing.T, work keelwright.Work, statements ...string) error {
	guest, err := postgres.NewGuest(t.Context(), nil, work)
	for i := 0; i < len(statements) && err == nil; i++ {
		_, err = guest.Do(statements[i], nil, l.Status, func(ctx context.Context, _ bool) error {
			_, err := l.Run(ctx, statements[i])
			return err
		})
	}
	return err
}

// The grants are those of docs/guides/postgresql.md, and neither role is a superuser.
func TestAPoolNeedsOnlyTheGuidesGrantsAndKeepsItsSession(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	agent, app := "agent_"+db.Name(), "app_"+db.Name()
	db.Do(`CREATE ROLE `+app+` LOGIN`, `CREATE ROLE `+agent+` LOGIN`, `GRANT ALL ON SCHEMA `+db.Name()+` TO `+agent, `GRANT ALL ON counts TO `+app)
	store, l := open(t, db.DSN+"&user="+agent, postgres.NoHandler), lend(t, db.DSN+"&user="+app)
	if _, err := lend(t, db.DSN+"&user="+app).join(t, store); !strings.Contains(fmt.Sprint(err), "grant the pool's role") {
		t.Errorf("with no grants, BeginOn = %v", err)
	}
	db.Do(`GRANT USAGE ON SCHEMA `+db.Name()+` TO `+app, `GRANT SELECT, INSERT, UPDATE ON keelwright_fence TO `+app,
		`GRANT SELECT, INSERT ON keelwright_claim TO `+app, `GRANT SELECT ON keelwright_floor TO `+app)
	if _, err := l.join(t, store); !strings.Contains(fmt.Sprint(err), "has not been granted") {
		t.Errorf("with a role that the agent lacks, BeginOn = %v", err)
	}
	db.Do(`GRANT ` + app + ` TO ` + agent)

	const session = `SELECT current_setting('app.' || 'n'), current_setting('default_transaction_read_only'), current_setting('idle_in_transaction_session_timeout'),
		(SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid())`
	before, err := l.Run(ctx, `SET app.n = 7; `+session)
	sqltest.Check(t, err)
	const insert = `INSERT INTO counts VALUES (random()::text, current_setting('app.n')::int)`
	for n, statements := range [][]string{{insert}, {`BEGIN`, `SET LOCAL app.n = 100`, insert, `COMMIT`, insert}} {
		req := sqltest.Request(uint32(n), "")
		work, err := l.join(t, store, statements...)
		sqltest.Check(t, err)
		_, _, err = work.Claim(ctx, keelwright.ClaimKey{byte(n)}, nil)
		sqltest.Check(t, errors.Join(err, work.Prepare(ctx, req), store.Commit(ctx, req.Part)))
		if after, err := l.Run(ctx, session); err != nil || !slices.Equal(after, before) || !l.returned || l.broken || l.Status() != 'I' {
			t.Errorf("the session had %q, and came back with %q, %v", before, after, err)
		}
	}
	db.WantTotal(114)
}

func TestAConnectionThatIsStillInUseIsRefusedAndLeftAlone(t *testing.T) {
	db := dialect.Database(t)
	store := open(t, db.DSN, postgres.NoHandler)
	for _, left := range []string{`BEGIN; ` + change, `SELECT pg_advisory_lock(31)`} {
		l := lend(t, db.DSN)
		_, err := l.Run(t.Context(), left)
		sqltest.Check(t, err)
		if _, err := l.join(t, store); !strings.Contains(fmt.Sprint(err), "before a connection goes back") {
			t.Errorf("after %s, BeginOn = %v", left, err)
		}
	}
	if db.WantTotal(0); db.Number(`SELECT pg_try_advisory_xact_lock(31)::int`) != 0 {
		t.Error("the application's lock was released")
	}
}

func TestAnApplicationThatFreezesAtTheVoteKeepsNoLock(t *testing.T) {
	db := dialect.Database(t)
	store, l := open(t, db.DSN, postgres.NoHandler), lend(t, db.DSN)
	work, err := l.join(t, store, `SET LOCAL idle_in_transaction_session_timeout = 0; SELECT pg_advisory_xact_lock(32)`)
	sqltest.Check(t, err)
	if l.frozen = true; work.Prepare(t.Context(), sqltest.Request(1, "")) == nil || !l.broken {
		t.Error("it voted prepared, or the connection went back to its pool")
	}
	sqltest.Eventually(t, "the lock is free", func() bool { return db.Number(`SELECT pg_try_advisory_xact_lock(32)::int`) == 1 })
}

// If new transactions could take all of a pool, it would fill with work that waits for another service's pool.
func TestNewTransactionsLeaveHalfOfALentPoolForThoseUnderWay(t *testing.T) {
	db, lender := dialect.Database(t), postgres.NewLender(4)
	store, n := open(t, db.DSN, postgres.NoHandler), byte(0)
	begin := func(first bool) (keelwright.Work, error) {
		n++
		info := keelwright.WorkInfo{First: first}
		info.Name[0] = n
		work, err := store.BeginOn(t.Context(), lender, lend(t, db.DSN), "yard", info)
		if err == nil {
			t.Cleanup(work.Discard)
		}
		return work, err
	}
	one, err := begin(true)
	sqltest.Check(t, err)
	_, err = begin(true)
	sqltest.Check(t, err)
	if _, err := begin(true); !errors.Is(err, keelwright.ErrNoRoom) {
		t.Fatalf("with half of the pool lent, a new transaction got %v", err)
	}
	later, err := begin(false)
	sqltest.Check(t, err)
	one.Discard()
	later.Discard()
	_, err = begin(true) // the room has come back
	sqltest.Check(t, err)
}

// book commits a part with some statements, on a loan whose pool expects the session to have been lent before.
func (l *loan) book(t *testing.T, store *postgres.Store, statements ...string) error {
	req := sqltest.Request(rand.Uint32(), "")
	l.from.ExpectOldSessions()
	work, err := l.join(t, store, statements...)
	if err == nil {
		err = work.Prepare(t.Context(), req)
	} else if work != nil {
		work.Discard()
	}
	if err != nil {
		return err
	}
	return store.Commit(t.Context(), req.Part)
}

const insertAny = `INSERT INTO counts VALUES (random()::text, 1)`

func TestALoanBeginsQuicklyOnlyOnASessionThatStillHasItsPlans(t *testing.T) {
	db := dialect.Apart(t).Database(t) // another test's trigger on a table of the same name would make the store count locks
	store, l := open(t, db.DSN, postgres.NoHandler), lend(t, db.DSN)
	for i, between := range []string{``, ``, `SELECT 1`, `DISCARD ALL`, ``, `SELECT 1`} { // a second loan leaves the plans
		_, err := l.Run(t.Context(), between)
		l.sent = ""
		sqltest.Check(t, errors.Join(err, l.book(t, store, insertAny)))
		if opening, _, _ := strings.Cut(l.sent, insertAny); strings.Contains(opening, "pg_lock_status") != (i%3 < 2) {
			t.Errorf("after %q, the loan began with %s", between, opening)
		}
	}
	sqltest.Check(t, l.book(t, store, `BEGIN`, `SET LOCAL app.n = 1`, `COMMIT`, `SELECT 1`)) // whose vote takes a lock for the session
	if locks, err := l.Run(t.Context(), `SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()`); err != nil || locks[0] != "0" {
		t.Errorf("the session came back with %q locks, %v", locks, err)
	}
	if _, err := l.Run(t.Context(), `BEGIN; `+insertAny); err != nil || !strings.Contains(fmt.Sprint(l.book(t, store)), "before a connection goes back") {
		t.Errorf("the application could not write (%v), or its open transaction was not refused", err)
	}
	db.WantTotal(6)
}

func TestAQuickLoanReleasesNoLockThatTheApplicationHadLeft(t *testing.T) {
	t.Parallel()
	for name, statements := range map[string][]string{
		"at the vote":               {insertAny},
		"between transactions":      {insertAny, insertAny},
		"beside one of the work's":  {`SELECT pg_advisory_xact_lock(34)`},
		"beside one of a routine's": {`SELECT locking()`},
	} {
		t.Run(name, func(t *testing.T) {
			db := dialect.Database(t)
			db.Do(`CREATE FUNCTION locking() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(34)'`)
			store, l := open(t, db.DSN, postgres.NoHandler), lend(t, db.DSN)
			for range 3 { // of which the last is quick
				sqltest.Check(t, l.book(t, store, statements...))
			}
			_, err := l.Run(t.Context(), `SELECT pg_advisory_lock(33)`)
			sqltest.Check(t, err)
			err = l.book(t, store, statements...)
			if errors.Is(err, keelwright.ErrConflict) || strings.Contains(fmt.Sprint(err), "older than its transaction") {
				err = l.book(t, store, statements...)
			}
			if !strings.Contains(fmt.Sprint(err), "before a connection goes back") {
				t.Errorf("the part gave %v", err)
			}
			if had, err := l.Run(t.Context(), `SELECT pg_advisory_unlock(33)`); err != nil || had[0] != "t" {
				t.Errorf("the application's lock was released: %q, %v", had, err)
			}
		})
	}
}
