package postgres

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The store makes a wait for a lock fail early, and relies on seeing that error. Code that catches OTHERS would go on without
// the write, where in a database of its own it would have waited. So it does wait, until the lease or the vote's deadline ends it.
const withoutTimeout = `SET LOCAL lock_timeout = 0`

var errSwallows = errors.New("it may swallow a lock time-out")

var swallowGate = sqlwork.Gate{Syntax: sqlwork.Postgres, Words: []string{"others"}, Judge: findSwallowing}

// findSwallowing looks for a handler of OTHERS that is not sure to raise an error in its turn.
func findSwallowing(t sqlwork.Tokens) error {
	for i := range t {
		if t[i] == "others" && (t.At(i-1) == "when" || t.At(i-1) == "or") && !raises(t[i:]) {
			return errSwallows
		}
	}
	return nil
}

// raises reports whether some code comes to an error before it can branch or end.
func raises(t sqlwork.Tokens) bool {
	for i, token := range t {
		switch token {
		case "raise":
			if !slices.Contains([]string{"debug", "log", "info", "notice", "warning"}, t.At(i+1)) {
				return true
			}
		case "end", "if", "case", "loop", "begin", "return", "exit", "continue":
			return false
		}
	}
	return false
}

// swallows reports whether a statement reaches such code.
func (r *routines) swallows(query string) bool { return swallowGate.Check(query, r.swallowing) != nil }

// swallowsWrite reports whether a query reaches both such code and a write.
func (r *routines) swallowsWrite(query string) bool {
	if !r.swallows(query) {
		return false
	}
	_, err := r.writing.Of(gate.ScanCode(query))
	return err != nil
}

// routinesLife is how long a part that is submitted whole relies on one reading of the routines. Work looks each time.
const routinesLife = time.Second

// recentRoutines is for such a part, whose connection has no transaction yet.
func (s *Store) recentRoutines(ctx context.Context, conn *pgx.Conn) (*routines, error) {
	if last := s.recent.Load(); last != nil && time.Since(last.at) < routinesLife {
		return last.routines, nil
	}
	now := &reading{routines: &routines{}, at: time.Now()}
	row, err := values(ctx, conn, `SELECT CASE WHEN EXISTS (SELECT `+ownRoutines+` AND prosrc ~* '(when|or)[[:space:]]+others') THEN `+routinesVersion+` END`)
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
