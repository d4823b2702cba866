package mysql

import (
	"context"
	"database/sql/driver"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A sentry implements [sqlwork.Sentry]. It refuses a connection whose settings have changed. Its user variables are copied
// to the work instead, since most are a query's scratch space, which nobody puts back.
type sentry struct {
	store    *Store
	settings string   // a query
	original []string // its answer before the first statement
	used     bool     // since the server was last asked
	copiedTo *sqlwork.Session

	variables []string // the names of the user variables that have had a value
	copy      string   // a statement that sets them
}

func (s *Store) newSentry() sqlwork.Sentry {
	// A session may fall from the server's default to READ COMMITTED, but not rise from that.
	isRaised := fmt.Sprintf(`@@%s = 'SERIALIZABLE' OR @@%[1]s = 'REPEATABLE-READ' AND (%t OR @@global.%[1]s <> @@%[1]s)`, s.flavor.isolation, s.namesIsolation)
	return &sentry{store: s, settings: `SELECT CONCAT_WS(',', ` + isRaised + `, ` + s.flavor.settingsDigest() + `) LIMIT 1`}
}

func (s *sentry) BeforePlain(ctx context.Context, ask sqlwork.Ask, _ string, _ []driver.NamedValue) (err error) {
	if s.used = true; s.original == nil {
		s.original, err = ask(ctx, s.settings)
	}
	return err
}

func (s *sentry) BeforeJoined(ctx context.Context, ask sqlwork.Ask, work *sqlwork.Session, statement string, _ []driver.NamedValue) (first string, _ error) {
	if s.used {
		if err := s.inspect(ctx, ask); err != nil {
			return "", err
		}
		s.used, s.copiedTo = false, nil
	}
	if s.copiedTo != work && s.copy != "" && s.mayUseVariables(statement) {
		first, s.copiedTo = s.copy, work
	}
	// What the statement replaces in the work must not come back from here in the next.
	for _, name := range s.replacedBy(statement) {
		if _, err := ask(ctx, `SET `+variable(name)+` = NULL`); err != nil {
			s.copiedTo = nil
			return "", err
		}
		s.variables = slices.DeleteFunc(s.variables, func(other string) bool { return other == name })
		if err := s.readVariables(ctx, ask); err != nil {
			s.used = true
			return "", err
		}
	}
	return first, nil
}

// mayUseVariables keeps a connection's scratch space out of work that has no use for it, where it would get in the way of another's; see errOthersState.
func (s *sentry) mayUseVariables(statement string) bool {
	own, stored := s.store.surveyed.Load().code.traitsOf(statement)
	return (own|stored)&usesSession != 0
}

func (s *sentry) inspect(ctx context.Context, ask sqlwork.Ask) error {
	switch now, err := ask(ctx, s.settings); {
	case err != nil:
		return err
	case !slices.Equal(now, s.original):
		return sqlwork.ErrPoolSetting
	}
	return s.take(ctx, ask)
}

func (s *sentry) take(ctx context.Context, ask sqlwork.Ask) error {
	names, err := ask(ctx, `SELECT LOWER(variable_name) FROM `+s.store.flavor.userVariables+` WHERE variable_value IS NOT NULL LIMIT 1000000`)
	if err != nil {
		return err
	}
	s.variables = slices.Compact(slices.Sorted(slices.Values(append(s.variables, names...))))
	return s.readVariables(ctx, ask)
}

// readVariables has the server write each value as a literal of the same type. Digits alone would be read as a signed integer.
func (s *sentry) readVariables(ctx context.Context, ask sqlwork.Ask) error {
	var assignments []string
	for _, name := range s.variables {
		literal, err := ask(ctx, fmt.Sprintf(`SELECT CAST(CASE WHEN %[1]s IS NULL THEN 'NULL'
			WHEN kind = 'INT UNSIGNED' THEN CONCAT('CAST(', CAST(%[1]s AS BINARY), ' AS UNSIGNED)')
			WHEN kind = 'DECIMAL' AND LOCATE('.', CAST(%[1]s AS BINARY)) = 0 THEN CONCAT(CAST(%[1]s AS BINARY), '.')
			WHEN kind LIKE 'INT%%' OR kind = 'DECIMAL' THEN CAST(%[1]s AS BINARY)
			WHEN kind = 'DOUBLE' THEN CONCAT('CAST(''', CAST(%[1]s AS BINARY), ''' AS DOUBLE)')
			ELSE CONCAT('_', CHARSET(%[1]s), ' X''', HEX(CAST(%[1]s AS BINARY)), ''' COLLATE ''', COLLATION(%[1]s), '''') END AS BINARY)
			FROM (SELECT `+s.store.flavor.variableKind+` AS kind) AS one`, variable(name), name))
		if err != nil {
			return err
		}
		assignments = append(assignments, variable(name)+" = "+literal[0])
	}
	if s.copy = ""; assignments != nil {
		s.copy = "SET " + strings.Join(assignments, ", ")
	}
	return nil
}

func variable(name string) string { return "@" + quoteName(name) }

// replacedBy lists the variables that a statement assigns.
func (s *sentry) replacedBy(statement string) (names []string) {
	if len(s.variables) == 0 || !strings.Contains(statement, "@") {
		return nil
	}
	t := syntax.Scan(statement)
	for i, name := range t {
		assigned := t.At(i+1) == ":" || t.At(i+1) == "=" && t.At(0) == "set" || slices.Contains(t[:i], "into") && t.At(0) == "select"
		if t.At(i-1) == "@" && assigned && slices.Contains(s.variables, name) {
			names = append(names, name)
		}
	}
	return names
}
