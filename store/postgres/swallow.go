package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The store makes a wait for a lock fail early, and relies on seeing that error. Code that catches OTHERS would go on without
// the write, where in a database of its own it would have waited. So it does wait, until the lease or the vote's deadline ends it.
// A longer time-out than the store's is the application's own, and stays.
const withoutTimeout = `SELECT pg_catalog.set_config('lock_timeout',
	CASE WHEN had::interval > pg_catalog.set_config('lock_timeout', NULL, true)::interval THEN had ELSE '0' END, true)
	FROM (SELECT pg_catalog.current_setting('lock_timeout') OFFSET 0) AS setting (had)`

// catching has each condition that takes in a lock time-out.
var catching = []string{"others", "lock_not_available", "object_not_in_prerequisite_state", "55p03", "55000"}

var errSwallows = errors.New("it may swallow a lock time-out")

// findSwallowing looks for a handler of one of those that is not sure to raise the same error again. Code in another language may have one.
func findSwallowing(t sqlwork.Tokens) error {
	if t.Has(otherLanguage) {
		return errSwallows
	}
	for i, condition := range t {
		if condition == "sqlstate" {
			condition = strings.TrimPrefix(t.At(i+1), "'")
		}
		if (t.At(i-1) == "when" || t.At(i-1) == "or") && slices.Contains(catching, condition) && !raises(t[i:]) {
			return errSwallows
		}
	}
	return nil
}

// raises reports whether some code comes to a plain RAISE before it can branch or end. Its caller may swallow any other error.
func raises(t sqlwork.Tokens) bool {
	for i, token := range t {
		switch token {
		case "raise":
			if !slices.Contains([]string{"debug", "log", "info", "notice", "warning"}, t.At(i+1)) {
				return t.At(i+1) == ";"
			}
		case "end", "if", "case", "loop", "begin", "return", "exit", "continue":
			return false
		}
	}
	return false
}

// swallows reports whether a statement reaches such code.
func (r *routines) swallows(query string) bool {
	if r.links == nil || !r.links.swallows {
		return sqlwork.Mentions(query, catching...) && findSwallowing(scanCode(query)) != nil
	}
	return r.links.swallowing[anyStatement] || r.links.swallowsIn(r.links.read(scanCode(query), true))
}

var errWaits = errors.New("it may wait for a lock")

// findWait looks for a word with which some code could ask for a lock.
func findWait(t sqlwork.Tokens) error {
	if findWrite(t) != nil || slices.ContainsFunc(t, func(token string) bool {
		return strings.Contains(token, "advisory") || slices.Contains(runsText, token) || slices.Contains([]string{"from", "table", "lock", otherLanguage}, token)
	}) {
		return errWaits
	}
	return nil
}

// findWrite adds changes of schema and of sequences to [sqlwork.FindWrite].
func findWrite(t sqlwork.Tokens) error {
	for i, token := range t {
		if t.At(i+1) == "(" && (token == "nextval" || token == "setval") ||
			(token == "truncate" || slices.Contains(migrating, token)) && beginsStatement(t, i) {
			return sqlwork.ErrWrites
		}
	}
	return sqlwork.FindWrite(t)
}

// findSwallowing fills in l.swallowing. The code of casts and domains counts for every statement. It often catches errors
// only to test a value, so it is left out unless it could wait for a lock.
func (l *links) findSwallowing() {
	l.swallowing = map[string]bool{}
	for known := -1; known < len(l.swallowing); {
		known = len(l.swallowing)
		for name, pieces := range l.pieces {
			if name != anyStatement && !l.swallowing[name] && slices.ContainsFunc(pieces, func(p placed) bool { return l.swallowsIn(p.piece) }) {
				l.swallowing[name] = true
			}
		}
	}
	waits := func(p *piece) error { return p.waits }
	if l.checkFrom(&piece{uses: []string{anyStatement}}, path{anySchema: true}, func(p *piece) error {
		if p.swallows == nil {
			return nil
		}
		return l.checkFrom(p, path{anySchema: true}, waits)
	}) != nil {
		l.swallowing[anyStatement] = true
	}
}

func (l *links) swallowsIn(p *piece) bool {
	return p.swallows != nil || slices.ContainsFunc(p.uses, func(name string) bool { return l.swallowing[name] })
}

// swallowsWrite reports whether a query reaches both such code and a write.
func (r *routines) swallowsWrite(query string) bool {
	return r.swallows(query) && r.reaches(query, func(p *piece) error { return p.writes })
}

// reaches looks in every schema, since a handler may have any search path. It leaves out casts and domains.
func (r *routines) reaches(query string, fault func(*piece) error) bool {
	return r.links.checkFrom(r.links.read(scanCode(query), true), path{anySchema: true}, fault) != nil
}

// routinesLife is how long a part that is submitted whole relies on one reading of the routines. Work looks each time.
const routinesLife = time.Second

// recentRoutines is for such a part, whose connection has no transaction yet.
func (s *Store) recentRoutines(ctx context.Context, conn *pgx.Conn) (*routines, error) {
	if last := s.recent.Load(); last != nil && time.Since(last.at) < routinesLife {
		return last.routines, nil
	}
	at := time.Now()
	found, err := s.swallowingRoutines(ctx, conn)
	if err == nil {
		s.recent.Store(&reading{found, at})
	}
	return found, err
}

// swallowingRoutines reads the routines only if one of them could swallow a time-out.
func (s *Store) swallowingRoutines(ctx context.Context, conn *pgx.Conn) (*routines, error) {
	row, err := values(ctx, conn, `SELECT `+swallowingVersion)
	if err != nil || row[0] == "" {
		return &routines{}, err
	}
	if known := s.routines.Load(); known != nil && known.version == row[0] {
		return known, nil
	}
	// A table that this has to read may be locked by the very work that waits for it.
	if _, err := conn.Exec(ctx, `BEGIN; SET LOCAL enable_seqscan = on; SET LOCAL lock_timeout = `+milliseconds(s.workWait)); err != nil {
		return nil, err
	}
	found, err := s.readRoutines(ctx, conn, row[0])
	_, undone := conn.Exec(ctx, `ROLLBACK`)
	return found, errors.Join(err, undone)
}

// swallowingVersion is routinesVersion, or NULL if no routine could swallow a time-out.
var swallowingVersion = `CASE WHEN EXISTS (SELECT ` + ownRoutines + ` AND NOT starts_with(proname, 'keelwright_')
	AND (prosrc ~* '` + strings.Join(catching, "|") + `' OR ` + inOtherLanguage + `)) THEN ` + routinesVersion + ` END`

// codeChanged is the SQLSTATE with which [routines.requireCurrent] fails.
const codeChanged = "KW005"

// requireCurrent returns the last statement before a whole part is held. Code that is newer than this reading may have swallowed
// a time-out, but only in a part that has taken that long. The exception does what afterCatalog does.
func (r *routines) requireCurrent(lockWait time.Duration) string {
	return fmt.Sprintf(`DO $$ DECLARE version text; BEGIN
		IF %d <> 0 AND clock_timestamp() >= now() + interval '%[1]d ms' THEN
			BEGIN version := %s; RAISE raise_exception; EXCEPTION WHEN raise_exception THEN END;
			IF version <> '%s' THEN RAISE SQLSTATE '%s'; END IF;
		END IF;
	END $$`, lockWait.Milliseconds(), swallowingVersion, r.version, codeChanged)
}

// checkCurrent does the same for work, which only its client can run again. It uses another connection, since a change
// of schema that the work has made itself would fail every try.
func (w *work) checkCurrent(ctx context.Context) error {
	if time.Since(w.began) < w.store.workWait {
		return nil
	}
	conn, err := w.store.outcomes.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	now, err := w.store.swallowingRoutines(ctx, conn.Conn())
	if isConflict(err) {
		return fmt.Errorf("postgres: %w: %w", keelwright.ErrConflict, err)
	}
	if err != nil || now.links == nil {
		return err
	}
	for name := range now.links.swallowing {
		if !w.routines.links.swallowing[name] {
			return fmt.Errorf("postgres: %w: %s was changed while the transaction ran", keelwright.ErrConflict, name)
		}
	}
	return nil
}

type reading struct {
	*routines
	at time.Time
}
