package postgres

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// What the application sets with SET LOCAL must end with its own transaction, which is only a savepoint. Otherwise it could
// hide the store's tables, or leave a later call with another tenant's role. So the store resets the settings there.
//
// That also undoes a SET for the session, and until the work ends nothing on the server tells the two apart. But a reset
// that is itself local only masks the session's value, and RESET ALL then passes that setting by. PREPARE TRANSACTION brings
// the value back, whatever SQL made it. If there is one, the part is rolled back.
//
// This needs the settings' names, and PostgreSQL does not list those that the application has made up. They are taken from
// the database's code and from the statements, in any of which a setting would be either made or read.

var errSessionSetting = errors.New("postgres: a statement in a Keelwright transaction has no session of its own to change: " +
	"use SET LOCAL, or set_config with true, inside a database transaction")

const (
	// changesMeaning picks the rows of pg_settings that change what a statement does.
	changesMeaning = `name !~ 'timeout$|^client_min_messages$|^transaction_|^plpgsql[.]'
		AND (category ~ '^(Client Connection Defaults|Version and Platform)' OR name LIKE '%.%' AND context = 'user')`

	// watchedSettings lists those that the store's user may set.
	watchedSettings = `SELECT name FROM pg_settings WHERE ` + changesMeaning + `
		AND (context = 'user' OR name = 'session_replication_role' AND current_setting('is_superuser')::bool)`

	settingsInCode = `SELECT DISTINCT lower(custom) FROM (WITH code (text) AS (` + sqlwork.PostgresCode + `) ` + sqlwork.NamesInCode + `) AS named (custom)
		WHERE custom ~ '^[[:alpha:]_]\w*(\.\w+)+$'`

	resetRest = `RESET ALL; SET LOCAL ` + readOnlyDefault + ` = off`

	// maxNames bounds the names that are taken from statements, whose data may look the same. Those that are used as settings get more room.
	maxNames = 500
)

var customName = regexp.MustCompile(`(?i)(?:^|['"]|((?:set|session|local|show)\s+"?|(?:current_setting|set_config)\s*\(\s*'+))([a-z_]\w*(?:\.\w+)+)`)

// settingNames are the names that are watched.
type settingNames struct {
	builtIn, inCode []string
	extensions      []string // the server's own names that have a dot
}

func readSettingNames(ctx context.Context, conn *pgx.Conn) (n settingNames, _ error) {
	if _, err := conn.Exec(ctx, sqlwork.LoadExtensions); err != nil {
		return n, err
	}
	err := conn.QueryRow(ctx, `SELECT array(`+watchedSettings+`), array(`+settingsInCode+`),
		array(SELECT lower(name) FROM pg_settings WHERE name LIKE '%.%')`).Scan(&n.builtIn, &n.inCode, &n.extensions)
	n.inCode = slices.DeleteFunc(n.inCode, func(name string) bool { return !n.isCustom(name) })
	return n, err
}

func (n settingNames) isCustom(name string) bool {
	return !slices.Contains(n.extensions, name) && !strings.HasPrefix(name, "keelwright.") && !strings.HasPrefix(name, "plpgsql.")
}

// with adds the names that were seen in statements to some others.
func (n settingNames) with(others, seen []string) []string {
	return slices.Concat(others, n.inCode, slices.DeleteFunc(slices.Clone(seen), func(name string) bool { return !n.isCustom(name) }))
}

// addNames adds whatever in some text may be the name of a setting.
func addNames(seen []string, text string) []string {
	if !strings.Contains(text, ".") {
		return seen
	}
	isSure := func(before string) bool { return before != "" && len(seen) < 4*maxNames }
	for _, match := range customName.FindAllStringSubmatch(text, -1) {
		if name := strings.ToLower(match[2]); (len(seen) < maxNames || isSure(match[1])) && !slices.Contains(seen, name) {
			seen = append(seen, name)
		}
	}
	return seen
}

// each is a table of names. Resetting one that the session lacks would bring it into being.
func each(names []string) string {
	return ` FROM pg_catalog.unnest('{` + strings.Join(names, ",") + `}'::pg_catalog.text[]) AS name WHERE pg_catalog.current_setting(name, true) IS NOT NULL`
}

// changed lists the settings whose values are not those that the session began with. Its resets end with the statement.
func changed(names []string) string {
	return `SELECT name` + each(slices.Concat([]string{"role", "session_authorization"}, names)) + `
		AND CASE WHEN pg_catalog.current_setting(name, true) IS NOT NULL THEN pg_catalog.current_setting(name) <> pg_catalog.set_config(name, NULL, true) END`
}

func (w *work) watched() []string {
	return w.routines.settings.with(w.routines.settings.builtIn, w.names)
}

// resetSettings ends one of the application's transactions.
func (w *work) resetSettings() string {
	reset := `SET LOCAL SESSION AUTHORIZATION DEFAULT; SET LOCAL role TO DEFAULT;
		SELECT pg_catalog.count(pg_catalog.set_config(name, NULL, true))` + each(w.watched()) + `; ` + resetRest
	if w.locking || w.routines.locking {
		reset += "; " + checkLocks
	}
	return reset
}

const (
	// readAccess gives the settings that decide which tables a statement finds, and whether it may use them.
	readAccess = `SELECT pg_catalog.current_setting('session_authorization'), pg_catalog.current_setting('role'), pg_catalog.current_setting('search_path')`
	setAccess  = `SELECT pg_catalog.set_config('session_authorization', $1, true), pg_catalog.set_config('role', $2, true), pg_catalog.set_config('search_path', $3, true)`
)

// asTheStore puts aside those of a handler's settings that could hide the store's tables. They must come back, since
// the handler's deferred triggers have yet to run.
func asTheStore(ctx context.Context, conn *sql.Conn) (restore func() error, _ error) {
	var row []string
	err := withPgx(conn, func(conn *pgx.Conn) (err error) {
		row, err = values(ctx, conn, readAccess+`; SET LOCAL SESSION AUTHORIZATION DEFAULT; SET LOCAL role TO DEFAULT; SET LOCAL search_path TO DEFAULT; `+readAccess)
		return err
	})
	return func() (err error) {
		if !slices.Equal(row[:3], row[3:]) {
			_, err = conn.ExecContext(ctx, setAccess, row[0], row[1], row[2])
		}
		return err
	}, err
}

// A sentry implements [sqlwork.Sentry]. It asks again after any plain statement, and for each new name.
type sentry struct {
	store   *Store
	seen    []string
	path    path
	checked *routines // nil if it has to ask
	unnamed bool      // a plain statement may have made a setting that it did not name
}

func (s *Store) newSentry() sqlwork.Sentry { return &sentry{store: s, path: path{}} }

func (s *sentry) note(statement string, args []driver.NamedValue) {
	s.seen = addNames(s.seen, statement)
	for _, arg := range args {
		if text, ok := arg.Value.(string); ok && sqlwork.Mentions(statement+text, "set") {
			s.seen = addNames(s.seen, text)
		}
	}
}

func (s *sentry) BeforePlain(_ context.Context, _ sqlwork.Ask, statement string, args []driver.NamedValue) error {
	s.note(statement, args)
	s.checked = nil
	s.unnamed = s.unnamed || (sqlwork.Mentions(statement, runsText...) || sqlwork.Mentions(statement, "set_config")) && maySetUnnamed(scanCode(statement), true)
	return nil
}

func (s *sentry) BeforeJoined(ctx context.Context, ask sqlwork.Ask, _ *sqlwork.Session, statement string, args []driver.NamedValue) (string, error) {
	if len(s.seen) >= maxNames && s.checked != nil { // all were found unchanged, so they can make room
		s.seen = nil
	}
	known, code := len(s.seen), cmp.Or(s.store.routines.Load(), &routines{links: &links{}})
	if l := code.links; (s.unnamed || l.sets) && (l.reads || sqlwork.Mentions(statement, "current_setting")) {
		if err := l.check(statement, s.path, func(p *piece) error { return p.reads }); err != nil {
			return "", err
		}
	}
	if s.note(statement, args); s.checked == code && len(s.seen) == known {
		return "", nil
	}
	s.checked = nil
	names, err := ask(ctx, `SELECT name FROM pg_catalog.pg_settings WHERE setting <> reset_val AND source = 'session' AND `+changesMeaning+`
		UNION ALL `+changed(code.settings.with(nil, s.seen)))
	if err != nil {
		return "", err
	}
	if len(names) > 0 {
		return "", sqlwork.ErrPoolSetting
	}
	s.checked = code
	return "", nil
}
