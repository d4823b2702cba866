package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// A oneSession store runs all of its parts in the same session of the server's.
type oneSession struct {
	*postgres.Store
	t     *testing.T
	db    *sqltest.Database
	parts uint32

	statement string // that each part runs, with a new key
	before    func() // is called once the part has its reading of the catalog
}

func newOneSession(t *testing.T, db *sqltest.Database, statement string) *oneSession {
	s := &oneSession{t: t, db: db, statement: statement, before: func() {}}
	s.Store = open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		s.before()
		_, err := tx.Exec(ctx, s.statement, string(req.Payload))
		return err
	}, postgres.WithConnections(1))
	return s
}

func (s *oneSession) whole() error {
	s.parts++
	req := sqltest.Request(s.parts, fmt.Sprint(s.parts))
	if err := s.Prepare(s.t.Context(), req); err != nil {
		return err
	}
	return s.Commit(s.t.Context(), req.Part)
}

func (s *oneSession) join() (joiner, error) {
	s.parts++
	j := newJoiner(s.t, s.Store, s.parts)
	s.before()
	return j, j.exec(strings.ReplaceAll(s.statement, "$1", fmt.Sprintf("'%d'", s.parts)))
}

func (s *oneSession) joined() error {
	j, err := s.join()
	if err != nil {
		j.Discard()
		return err
	}
	return j.commit(s.Store)
}

// wasPlain reports whether nothing has followed the last vote.
func (s *oneSession) wasPlain() bool {
	return s.db.Number(`SELECT count(*) FROM pg_stat_activity
		WHERE datname = current_database() AND query LIKE 'PREPARE TRANSACTION%'`) == 1
}

// warmUp runs parts until the session has loaded all that they use, and a reading has seen that.
func (s *oneSession) warmUp(part func(*oneSession) error) {
	sqltest.Eventually(s.t, "a part takes the thin path", func() bool {
		sqltest.Check(s.t, errors.Join(s.ReadCode(s.t.Context()), part(s)))
		return s.wasPlain()
	})
}

// migrateInNextPart changes the schema when the part can no longer learn of that from a reading.
func (s *oneSession) migrateInNextPart(statements ...string) {
	s.before = func() {
		s.db.Do(statements...)
		s.before = func() {}
	}
}

func routine(name, body string) string {
	return `CREATE OR REPLACE FUNCTION ` + name + ` LANGUAGE plpgsql AS $$ BEGIN ` + body + `; END $$`
}

const (
	addTrigger = `CREATE TRIGGER hook BEFORE INSERT ON counts FOR EACH ROW EXECUTE FUNCTION hook()`
	takeLock   = `PERFORM pg_advisory_lock(7); RETURN NEW`
)

func wantLockRefused(t *testing.T, when string, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "pg_advisory_xact_lock") {
		t.Errorf("%s, the vote was %v", when, err)
	}
}

func TestALockForTheSessionIsRefusedThoughAMigrationHasJustBroughtIt(t *testing.T) {
	t.Parallel()
	harmless, locking := routine("hook() RETURNS trigger", `RETURN NEW`), routine("hook() RETURNS trigger", takeLock)
	const tryLock = `pg_try_advisory_lock(7)`
	for name, tc := range map[string]struct{ schema, migration []string }{
		"a new trigger": {[]string{locking}, []string{addTrigger}},
		"a new body":    {[]string{harmless, addTrigger}, []string{locking}},
		"a default":     {nil, []string{`ALTER TABLE counts ADD locked bool`, `ALTER TABLE counts ALTER locked SET DEFAULT ` + tryLock}},
		"a check":       {nil, []string{`ALTER TABLE counts ADD CHECK (` + tryLock + `) NOT VALID`}},
		"a rule":        {nil, []string{`CREATE RULE locking AS ON INSERT TO counts DO ALSO SELECT ` + tryLock}},
		"a domain's check": {[]string{`CREATE DOMAIN flag AS int`, `ALTER TABLE counts ADD flagged flag DEFAULT 1`},
			[]string{`ALTER DOMAIN flag ADD CHECK (` + tryLock + `) NOT VALID`}},
		"an index": {[]string{routine("same(k text) RETURNS text IMMUTABLE", `RETURN k`), `CREATE INDEX ON counts (same(k))`},
			[]string{routine("same(k text) RETURNS text IMMUTABLE", `PERFORM `+tryLock+`; RETURN k`)}},
		"another table's name": {[]string{locking, `CREATE TABLE other (LIKE counts)`, strings.Replace(addTrigger, "counts", "other", 1)},
			[]string{`ALTER TABLE counts RENAME TO old`, `ALTER TABLE other RENAME TO counts`}},
	} {
		t.Run(name, func(t *testing.T) {
			db := dialect.Private(t)
			db.Do(tc.schema...)
			s := newOneSession(t, db, insertCount)
			s.warmUp((*oneSession).joined)
			s.migrateInNextPart(tc.migration...)
			wantLockRefused(t, "as the session loaded the code", s.joined())
			wantLockRefused(t, "once the session had the code", s.joined())
			for range 8 { // by when the server has made its last plan
				sqltest.Check(t, s.ReadCode(t.Context()))
				wantLockRefused(t, "once the store had read the code", s.joined())
			}
		})
	}
}

func TestALockForTheSessionIsRefusedThoughItsCodeHasComeAndGone(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	harmless := routine("hook() RETURNS trigger", `RETURN NEW`)
	db.Do(harmless, addTrigger)
	s := newOneSession(t, db, insertCount)
	s.warmUp((*oneSession).joined)
	s.migrateInNextPart(routine("hook() RETURNS trigger", takeLock))
	j, err := s.join()
	sqltest.Check(t, err)
	db.Do(harmless)
	wantLockRefused(t, "after the code had gone", j.commit(s.Store))
}

func TestNoSettingOfNewCodeReachesTheNextPart(t *testing.T) {
	t.Parallel()
	const insertTenant = `INSERT INTO counts VALUES ($1, length(concat(current_setting('app.tenant', true))))`
	for name, part := range map[string]func(*oneSession) error{"whole": (*oneSession).whole, "joined": (*oneSession).joined} {
		t.Run(name, func(t *testing.T) {
			db := dialect.Private(t)
			db.Do(routine("hook() RETURNS trigger", `RETURN NEW`), addTrigger)
			s := newOneSession(t, db, insertTenant)
			s.warmUp(part)
			s.migrateInNextPart(routine("hook() RETURNS trigger", `SET app.tenant = 'acme'; RETURN NEW`))
			for n := range 12 {
				if sqltest.Check(t, part(s)); n > 2 {
					sqltest.Check(t, s.ReadCode(t.Context()))
				}
			}
			db.WantTotal(0)
		})
	}
}

func TestOnlyPlainStatementsTakeTheThinPath(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	db.Do(routine("hook() RETURNS trigger", `UPDATE counts SET n = n WHERE false; RETURN NEW`), addTrigger,
		routine("choose() RETURNS int", `SET app.tenant = 'acme'; RETURN 1`), `CREATE VIEW chosen AS SELECT choose() AS n`,
		`CREATE VIEW direct AS SELECT length(set_config('app.tenant', 'acme', false)) AS n`,
		`CREATE VIEW knobs AS SELECT name, setting FROM pg_settings`,
		routine("built() RETURNS int", `EXECUTE 'SELECT 1'; RETURN 1`))
	s := newOneSession(t, db, insertCount)
	for _, control := range []string{insertCount, `/* a; b */ SELECT pg_advisory_xact_lock(length($1::text));`} {
		s.statement = control
		s.warmUp((*oneSession).joined)
	}
	for _, s.statement = range []string{
		`SET work_mem = '5MB'`,
		`SELECT 1; RESET work_mem`,
		`SELECT set_config('app.tenant', $1, false)`,
		`UPDATE pg_settings SET setting = '5MB' WHERE name = 'work_mem'`,
		`UPDATE knobs SET setting = '5MB' WHERE name = 'work_mem'`,
		`SELECT * FROM chosen`,
		`SELECT * FROM direct`,
		`SELECT U&"ch\006Fose"()`,
		`SELECT built()`,
		`DO $$ BEGIN END $$`,
	} {
		for range 3 {
			if sqltest.Check(t, errors.Join(s.ReadCode(t.Context()), s.joined())); s.wasPlain() {
				t.Errorf("the session was not reset after %s", s.statement)
			}
		}
	}
}

func TestNoPartTakesTheThinPathOnAServerThatKeepsNoCounts(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	db.Restart("track_counts=off")
	s := newOneSession(t, db, insertCount)
	for range 10 {
		for _, part := range []func() error{s.whole, s.joined} {
			if sqltest.Check(t, errors.Join(s.ReadCode(t.Context()), part())); s.wasPlain() {
				t.Fatal("the session was not reset")
			}
		}
	}
}
