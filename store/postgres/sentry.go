package postgres

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"slices"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A sentry implements [sqlwork.Sentry]. It asks again after any plain statement, and for each new name.
type sentry struct {
	store   *Store
	pool    *sql.DB
	seen    []string
	checked string // the version of the code whose settings it has found unchanged, or "" if it has to ask

	unjudged  map[string]bool // plain statements that it has yet to compare with the code
	ranUnread bool            // one may have made a setting that no text names
}

// A setting with no name in any text cannot be asked about. A larger pool is refused only after code that could have made one.
var errOnlySession = errors.New("postgres: this pool has one session, which has run statements outside the Keelwright transaction, and the statement or the database's code " +
	"reads a setting whose name it builds. The transaction's work has another session, which could lack that: spell the name out, or allow the pool more connections")

// note keeps the names of settings. It has only so much room, since a statement's data may look the same.
func (s *sentry) note(statement string, args []driver.NamedValue) (buildsName bool) {
	names, buildsName := settingsIn(statement, valuesIn(args))
	for _, name := range names {
		if len(s.seen) < maxWatched && !slices.Contains(s.seen, name) {
			s.seen, s.checked = append(s.seen, name), ""
		}
	}
	return buildsName
}

func valuesIn(args []driver.NamedValue) []any {
	values := make([]any, len(args))
	for i, arg := range args {
		values[i] = arg.Value
	}
	return values
}

func (s *sentry) BeforePlain(ctx context.Context, _ sqlwork.Ask, statement string, args []driver.NamedValue) error {
	s.ranUnread = s.note(statement, args) || s.ranUnread
	s.checked = ""
	if len(s.unjudged) == maxUnjudged {
		code := s.store.codes.latest.Load() // a plain statement should not wait for a newer one
		if code == nil {
			code, _ = s.store.code(ctx) // nor fail for want of one
		}
		s.judge(code)
	}
	if s.unjudged == nil {
		s.unjudged = map[string]bool{}
	}
	s.unjudged[statement] = true
	return nil
}

const maxUnjudged = 64

// judge takes a reading of the code, or nil if there has been none.
func (s *sentry) judge(c *code) {
	for statement := range s.unjudged {
		s.ranUnread = s.ranUnread || c == nil || c.reachesBuilder(statement) || c.reachesUnread(statement) || buildsSQL(statement) && isDo(statement)
	}
	clear(s.unjudged)
}

func isDo(statement string) bool {
	return slices.ContainsFunc(sqlwork.Postgres.Beginnings(statement), func(t sqlwork.Tokens) bool { return t.At(0) == "do" })
}

func (s *sentry) BeforeJoined(ctx context.Context, ask sqlwork.Ask, _ *sqlwork.Session, statement string, args []driver.NamedValue) (string, error) {
	if len(s.seen) == maxWatched && s.checked != "" { // all were found unchanged, so they can make room
		s.seen = nil
	}
	code, err := s.store.code(ctx)
	if err != nil {
		return "", err
	}
	s.judge(code)
	switch s.note(statement, args); {
	case s.ranUnread && code.readsUnnamed(statement, valuesIn(args)):
		return "", errUnnamedSetting
	case s.pool.Stats().MaxOpenConnections == 1 && (code.readsBuilt || readsBuiltName(statement, valuesIn(args))):
		return "", errOnlySession
	case s.checked == code.version:
		return "", nil
	}
	// The server lists its own settings, with those of any extension that this session has loaded. The resets end with the statement.
	var unlisted watched
	custom := slices.DeleteFunc(slices.Concat(code.watched, code.unseen(code.watched, slices.Clone(s.seen))), func(name string) bool { return code.settable[name] })
	unlisted.addUnread(slices.Concat([]string{"role", "session_authorization"}, custom))
	changed, err := ask(ctx, `SELECT name FROM pg_catalog.pg_settings WHERE setting <> reset_val AND source = 'session' AND `+changesMeaning+`
		UNION ALL SELECT name`+unlisted.putBack())
	if s.checked = ""; err != nil {
		return "", err
	} else if len(changed) > 0 {
		return "", sqlwork.ErrPoolSetting
	}
	s.checked = code.version
	return "", nil
}
