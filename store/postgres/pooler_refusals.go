package postgres

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// ErrNeedsSession refuses what a pooler such as PgBouncer cannot give. None of the part's changes are kept.
var ErrNeedsSession = errors.New("postgres: the store connects through a pooler, which gives it no session of its own")

func needsSession(what, instead string) error {
	return fmt.Errorf("%w, so it cannot take %s: %s, or connect directly", ErrNeedsSession, what, instead)
}

var (
	errPooledShard = needsSession("a shard, whose guards need one", "serve the whole service from this database")

	errPooledCommand = needsSession("a cursor WITH HOLD, or code that has a command for the session, such as PREPARE or LISTEN", "do without it")

	errPooledRole = needsSession("a transaction that ends under another role than its own, which it could not commit",
		"end with SET LOCAL ROLE to the store's role")
)

// foundPooledRole is how a vote reports that.
const foundPooledRole = "pooled"

var takesSessionLock = regexp.MustCompile(`^pg_(try_)?advisory_lock(_shared)?$`).MatchString

// checkPooled takes each of the application's calls, before that is sent through a pooler. What the reading lacks does
// no more than it would in the application's own transaction there, since no code can end a transaction block.
func (c *code) checkPooled(sql string, args []any) error {
	if checkControl(sql) != nil {
		return ErrEnded
	}
	for _, t := range sqlwork.Postgres.Beginnings(sql) {
		switch verb := t.At(0); verb {
		case "end":
			return ErrEnded
		case "prepare", "execute", "deallocate", "discard", "listen", "unlisten", "load":
			return needsSession(strings.ToUpper(verb), "do without it")
		case "declare", "do":
			if outlastsTransaction(sqlwork.Postgres.Scan(sql)) {
				return errPooledCommand
			}
		}
	}
	switch {
	case c.reachesLateRole(sql):
		return needsSession("a statement on a table whose deferred trigger takes a role, under which it could not finish the part",
			"make the trigger's function SECURITY DEFINER instead")
	case c.reachesLasting(sql):
		return errPooledCommand
	case slices.ContainsFunc(args, rewritesUnseen),
		strings.Contains(sql, `\'`) && strings.Contains(strings.TrimRight(sql, "; \t\r\n"), ";"):
		return needsSession("SQL whose commands it cannot tell apart", "pass values as arguments, and use no QueryRewriter")
	case slices.ContainsFunc(args, func(arg any) bool { return arg == pgx.QueryExecModeCacheStatement }):
		return needsSession("a statement that is prepared by name", "leave out the mode")
	case c.setsSession(sql, args), c.reachesSession(sql):
		return needsSession("a setting for the session, in the statement or in code that it leads to",
			"use SET LOCAL, or set_config with true")
	case sqlwork.Mentions(sql, "advisory_lock") && slices.ContainsFunc(sqlwork.Postgres.Scan(sql), takesSessionLock):
		return needsSession("an advisory lock for the session", "use pg_advisory_xact_lock")
	}
	return nil
}

// outlastsTransaction reports whether some code, or a string that it may run, has a command that changes its session. It goes
// by each command's shape, since a variable or a column may have such a name. Settings are left to [code.showsSession].
func outlastsTransaction(t sqlwork.Tokens) bool {
	for i, token := range t {
		if !beginsCommand(t, i) || t.At(i+1) == "end" {
			continue
		}
		switch third := t.At(i + 2); token {
		case "prepare":
			if third == "as" || third == "(" || third == ";" || t.At(i+1) == "%" { // in a string, the rest may be built
				return true
			}
		case "deallocate", "discard", "listen", "unlisten", "load":
			if third == ";" || third == "" || t.At(i+1) == "prepare" {
				return true
			}
		}
	}
	inner := stringsRunBy(t)
	return t.Has("with", "hold", "for") || inner != nil && outlastsTransaction(inner)
}

// A pooledSentry is a [sqlwork.Sentry] for a connection that leads through a pooler. That keeps a few settings for each
// of its clients, and reports them. No other outlasts a plain statement.
type pooledSentry struct {
	conn  *pgconn.PgConn
	first []string
}

func (s *pooledSentry) kept() (values []string) {
	for _, name := range []string{"TimeZone", "DateStyle", "IntervalStyle", "client_encoding", "standard_conforming_strings", "search_path"} {
		values = append(values, s.conn.ParameterStatus(name))
	}
	return values
}

// Watch implements [sqlwork.ConnWatcher].
func (s *pooledSentry) Watch(conn driver.Conn) {
	s.conn = conn.(leasedConn).Conn().PgConn()
	s.first = s.kept()
}

func (s *pooledSentry) BeforePlain(ctx context.Context, _ sqlwork.Ask, statement string, _ []driver.NamedValue) error {
	return enterBefore(ctx, s.conn, statement)
}

func (s *pooledSentry) BeforeJoined(context.Context, sqlwork.Ask, *sqlwork.Session, string, []driver.NamedValue) (string, error) {
	if !slices.Equal(s.first, s.kept()) {
		return "", sqlwork.ErrPoolSetting
	}
	return "", nil
}
