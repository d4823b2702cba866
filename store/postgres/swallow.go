package postgres

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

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

// findSwallowing looks for a handler of one of those that is not sure to raise the same error again.
func findSwallowing(t sqlwork.Tokens) error {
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
	return r.reaches(query, func(p *piece) error { return p.swallows })
}

// swallowsWrite reports whether a query reaches both such code and a write.
func (r *routines) swallowsWrite(query string) bool {
	return r.swallows(query) && r.reaches(query, func(p *piece) error { return p.writes })
}

// reaches looks in every schema, since a handler may have any search path. It leaves out casts and domains, whose code often
// catches errors to test a value, and would count for every statement.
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
	now := &reading{routines: &routines{}, at: time.Now()}
	row, err := values(ctx, conn, `SELECT CASE WHEN EXISTS (SELECT `+ownRoutines+` AND NOT starts_with(proname, 'keelwright_') AND prosrc ~* '`+strings.Join(catching, "|")+`') THEN `+routinesVersion+` END`)
	if err == nil && row[0] != "" {
		if _, err = conn.Exec(ctx, `BEGIN`); err == nil {
			now.routines, err = s.readRoutines(ctx, conn, row[0])
			_, undone := conn.Exec(ctx, `ROLLBACK`)
			err = errors.Join(err, undone)
		}
	}
	if err == nil {
		s.recent.Store(now)
	}
	return now.routines, err
}

type reading struct {
	*routines
	at time.Time
}
