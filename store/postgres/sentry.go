package postgres

import (
	"context"
	"database/sql/driver"
	"slices"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A sentry implements [sqlwork.Sentry]. It asks again after any plain statement, and for each new name.
type sentry struct {
	store   *Store
	seen    []string
	checked string // the version of the code whose settings it has found unchanged, or "" if it has to ask
}

func (s *Store) newSentry() sqlwork.Sentry { return &sentry{store: s} }

// note keeps the names of settings. It has only so much room, since a statement's data may look the same.
func (s *sentry) note(statement string, args []driver.NamedValue) {
	values := make([]any, len(args))
	for i, arg := range args {
		values[i] = arg.Value
	}
	names, _ := settingsIn(statement, values)
	for _, name := range names {
		if len(s.seen) < maxWatched && !slices.Contains(s.seen, name) {
			s.seen, s.checked = append(s.seen, name), ""
		}
	}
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
	if s.note(statement, args); err != nil || s.checked == code.version {
		return "", err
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
