package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// ErrNotUndone is the vote of a part whose handler failed after writing to a table that has no
// transactions, such as one of MyISAM, Aria or MEMORY. That write is kept, and must be repaired by hand.
// The store also logs this error, as it does when such a part is aborted later.
var ErrNotUndone = errors.New("mysql: the handler wrote to a table that has no transactions, and that write was kept although the part was rolled back: " +
	"repair the data, and convert the table with ALTER TABLE ... ENGINE = InnoDB")

// incompleteRollback is the number of the server's warning that it could not undo everything.
const incompleteRollback = 1196

// A catalog is what the store knows of the application's tables and routines. The patrol reads it again and again,
// since a migration may change it.
type catalog struct {
	unfit     error // why no part may be prepared
	routines  sqlwork.Refusals
	variables []string // the user variables that routines and triggers use
	engines   sync.Map // of the tables in other databases that have been asked about, by [2]string
}

func (s *Store) readCatalog(ctx context.Context, conn *sql.Conn) error {
	engines, enginesErr := checkEngines(ctx, conn)
	keys, keysErr := checkKeys(ctx, conn)
	var name, body string
	var variables []string
	bodies := map[string]sqlwork.Tokens{}
	// The server shows a routine's text only to its definer, and to those who may read mysql.proc.
	err := read(ctx, conn, clean, `SELECT LOWER(routine_name), routine_definition FROM information_schema.routines
		WHERE routine_schema = DATABASE() AND routine_definition IS NOT NULL
		UNION ALL SELECT CONCAT('`+sqlwork.TriggersOf+`', LOWER(event_object_table)), action_statement FROM information_schema.triggers
		WHERE event_object_schema = DATABASE() AND action_statement IS NOT NULL
		UNION ALL SELECT CONCAT('`+sqlwork.View+`', LOWER(table_name)), view_definition FROM information_schema.views WHERE table_schema = DATABASE()`, []any{&name, &body}, func() {
		bodies[name] = append(append(bodies[name], ";"), gate.ScanCode(body)...)
		variables = append(variables, userVariables(bodies[name])...)
	})
	if err := errors.Join(enginesErr, keysErr, err); err != nil {
		return err
	}
	s.catalog.Store(&catalog{unfit: errors.Join(engines, keys), routines: sqlwork.JudgeRoutines(bodies, judge), variables: variables})
	return nil
}

// checkKeys refuses a table whose rows a semi-synchronous standby could find only by a scan. The scan would wait for the
// row of another held part, whose outcome is later in the relay log, and the standby would apply nothing more.
func checkKeys(ctx context.Context, conn *sql.Conn) (unfit, err error) {
	var name string
	var names []string
	// A unique key with no NULLs counts as a primary one.
	err = read(ctx, conn, clean, `SELECT table_name FROM information_schema.tables
		WHERE (`+isReplicated+`) AND table_schema = DATABASE() AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED')
		AND table_name IN (SELECT table_name FROM information_schema.columns WHERE table_schema = DATABASE()
			GROUP BY table_name HAVING SUM(column_key = 'PRI') = 0)
		ORDER BY table_name LIMIT 20`, []any{&name}, func() { names = append(names, name) })
	if err != nil || len(names) == 0 {
		return nil, err
	}
	return fmt.Errorf("two held parts could stop the standby for good: add a primary key to %s", strings.Join(names, ", ")), nil
}

// checkEngines refuses a database in which a handler could make a change that no abort undoes. The
// server has no setting that forbids such a write, and nothing can take it back.
func checkEngines(ctx context.Context, conn *sql.Conn) (unfit, err error) {
	var name, engine string
	var fixes []string
	// A view has no engine, and a sequence is not meant to be rolled back.
	err = read(ctx, conn, clean, `SELECT table_name, engine FROM information_schema.tables
		WHERE table_schema = DATABASE() AND engine <> 'InnoDB' AND table_type <> 'SEQUENCE' ORDER BY table_name LIMIT 20`, []any{&name, &engine}, func() {
		fixes = append(fixes, fmt.Sprintf("ALTER TABLE `%s` ENGINE = InnoDB (it is %s)", strings.ReplaceAll(name, "`", "``"), engine))
	})
	if err != nil || len(fixes) == 0 {
		return nil, err
	}
	return fmt.Errorf("the database has tables that are not InnoDB, so an abort might not undo a handler's writes: "+
		"move them to a database that handlers do not write to, or run %s", strings.Join(fixes, ", ")), nil
}

// qualifiedTarget matches a write to a table whose database is named.
var qualifiedTarget = regexp.MustCompile("(?i)\\b(?:insert|replace|into|update|ignore|delete\\s+from)\\s+(\\w+|`[^`]+`)\\.(\\w+|`[^`]+`)")

// checkTargets does for those what checkEngines does for the store's own database, before the statement is sent.
func (s *Store) checkTargets(query string) error {
	if !strings.Contains(query, ".") {
		return nil
	}
	known := &s.catalog.Load().engines
	for _, match := range qualifiedTarget.FindAllStringSubmatch(query, -1) {
		table := [2]string{strings.Trim(match[1], "`"), strings.Trim(match[2], "`")}
		engine, ok := known.Load(table)
		if !ok {
			var name string
			ctx, cancel := s.watch.Bound(context.Background())
			err := s.outcomes.QueryRowContext(ctx, `SELECT COALESCE(MAX(engine), 'InnoDB') FROM information_schema.tables
				WHERE table_schema = ? AND table_name = ?`, table[0], table[1]).Scan(&name)
			if cancel(); err != nil {
				return err
			}
			engine = name
			known.Store(table, name)
		}
		if engine != "InnoDB" {
			return fmt.Errorf("mysql: no abort could undo a write to a table that is %s: run ALTER TABLE %s.%s ENGINE = InnoDB", engine, match[1], match[2])
		}
	}
	return nil
}

// checkUndone follows a rollback. It catches a table that those checks could not see, because it is only
// seconds old, or is in another database and written indirectly.
func checkUndone(ctx context.Context, conn *sql.Conn, part keelwright.Part) error {
	var level, message string
	var code int
	var kept bool
	err := read(ctx, conn, clean, `SHOW WARNINGS`, []any{&level, &code, &message}, func() { kept = kept || code == incompleteRollback })
	if !kept {
		return err
	}
	slog.ErrorContext(ctx, "keelwright: an aborted part was not wholly undone", "tx", part.Tx, "service", part.Service, "error", ErrNotUndone)
	return ErrNotUndone
}
