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
}

// A setting with no name in any text cannot be asked about. A larger pool might have given another session anyway.
var errOnlySession = errors.New("postgres: this pool has one session, which has run statements outside the Keelwright transaction, and the statement or the database's code " +
	"reads a setting whose name it builds. The transaction's work has another session, which could lack that: spell the name out, or allow the pool more connections")

// note keeps the names of settings. It has only so much room, since a statement's data may look the same.
func (s *sentry) note(statement string, args []driver.NamedValue) {
	names, _ := settingsIn(statement, valuesIn(args))
	for _, name := range names {
		if len(s.seen) < maxWatched && !slices.Contains(s.seen, name) {
			s.seen, s.checked = append(s.seen, name), ""
		}
	}
}

func valuesIn(args []driver.NamedValue) []any {
	values := make([]any, len(args))
	for i, arg := range args {
		values[i] = arg.Value
	}
	return values
}

func (s *sentry) BeforePlain(_ context.Context, _ sqlwork.Ask, statement string, args []driver.NamedValue) error {
	s.note(statement, args)
	s.checked = ""
	return nil
}

func (s *sentry) BeforeJoined(ctx context.Context, ask sqlwork.Ask, _ *sqlwork.Session, statement string, args []driver.NamedValue) (string, error) {
	if len(s.seen) == maxWatched && s.checked != "" { // all were found unchanged, so they can make room
		s.seen = nil
	}
	code, err := s.store.code(ctx)
	switch s.note(statement, args); {
	case err != nil:
		return "", err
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
