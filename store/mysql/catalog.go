package mysql

import (
	"context"
	"database/sql"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// catalogVersion changes when a statement begins that could add to the tables or the code of any database. It is read as
// each part or work begins, and before each statement.
const catalogVersion = `CONCAT(''/*M! , (SELECT SUM(variable_value) FROM information_schema.global_status WHERE variable_name IN ('COM_CREATE_TABLE',
	'COM_ALTER_TABLE', 'COM_RENAME_TABLE', 'COM_CREATE_INDEX', 'COM_CREATE_VIEW', 'COM_CREATE_TRIGGER', 'COM_CREATE_PROCEDURE', 'COM_CREATE_FUNCTION', 'COM_CREATE_PACKAGE_BODY',
	'COM_ALTER_PROCEDURE', 'COM_ALTER_FUNCTION', 'COM_GRANT')) */)`

// settleTime is how long such a statement is taken to run, during which no reading of the catalog is used twice. The
// patrol finds what a slower one has done, unless [pins] do first.
const settleTime = 300 * time.Millisecond

// A catalog is what the store knows of the application's tables and code.
type catalog struct {
	version         string
	changed, readAt time.Time // when that version was first seen, and when this reading began
	unfit           error     // why no part may be prepared

	own       string              // the store's database, in lower case
	databases map[string][]string // the names of all, by the same in lower case
	schemas   sync.Map            // those that statements have reached, likewise
}

// A schema is one database, with its names in lower case.
type schema struct {
	engines        map[string]string   // of the tables that are not InnoDB
	indexed        map[string][]string // the tables that have a full-text index, and the columns by which an UPDATE may change it
	vouched        map[string]bool     // see checkIndex
	versionedByID  map[string]bool     // see readTables
	aboveIndexed   ancestors
	aboveVersioned ancestors
	code           map[string]sqlwork.Tokens // named as in [sqlwork.Refusals]
	texts          map[string]string         // of that code, as it is spelled
	unreadable     map[string]error          // why some of that code is not all that would run
	anothers       map[string]bool           // which of it runs with another user's rights
	showsTriggers  bool                      // even of tables that the store's user may not write
	objects        map[string][]object       // see [pins]
	names          []string                  // of all these, with no prefix
}

// freshenCatalog reads the catalog again, unless it is known to be that of the given version.
func (s *Store) freshenCatalog(ctx context.Context, version string) error {
	asked := time.Now()
	if c := s.catalog.Load(); c.version == version && c.readAt.Sub(c.changed) >= settleTime {
		return nil
	}
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	return s.readCatalogSince(ctx, asked)
}

// readCatalogSince lets callers share a reading that began after they asked.
func (s *Store) readCatalogSince(ctx context.Context, asked time.Time) error {
	select {
	case s.readingCatalog <- struct{}{}:
		defer func() { <-s.readingCatalog }()
	case <-ctx.Done():
		return ctx.Err()
	}
	last := s.catalog.Load()
	if last != nil && last.readAt.After(asked) {
		return nil
	}
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	c := &catalog{readAt: time.Now(), databases: map[string][]string{}}
	var name string
	if err := conn.QueryRowContext(ctx, `SELECT DATABASE(), `+catalogVersion).Scan(&name, &c.version); err != nil {
		return err
	}
	if c.own = strings.ToLower(name); last != nil && last.version == c.version {
		c.changed = last.changed
	} else if last != nil {
		c.changed = time.Now()
	}
	own, ownErr := readSchema(ctx, conn, []string{name})
	c.schemas.Store(c.own, own)
	// The server leaves out a table that a migration or maintenance has locked, which may be waiting for a held part.
	if skipped, _ := hasWarning(ctx, conn, lockWaitTimeout); skipped { // if the connection has failed, so does the next read
		c.changed = time.Now()
	}
	engines, enginesErr := checkEngines(ctx, conn)
	keys, keysErr := checkKeys(ctx, conn)
	c.unfit = errors.Join(engines, keys)
	err = read(ctx, conn, clean, `SHOW DATABASES`, []any{&name}, func() {
		c.databases[strings.ToLower(name)] = append(c.databases[strings.ToLower(name)], name)
	})
	if err = errors.Join(ownErr, enginesErr, keysErr, err); err == nil {
		s.catalog.Store(c)
	}
	return err
}

// schema returns one of the catalog's databases, which it reads when that is first needed.
func (s *Store) schema(c *catalog, database string) (*schema, error) {
	if known, ok := c.schemas.Load(database); ok {
		return known.(*schema), nil
	}
	ctx, cancel := s.watch.Bound(context.Background())
	defer cancel()
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	found, err := readSchema(ctx, conn, c.databases[database])
	if err == nil {
		c.schemas.Store(database, found)
	}
	return found, err
}

// seesEverything is whether the server lists all its tables and routines for the store's user. REFERENCES
// shows a table, and allows nothing else. Columns show privileges that come from a role too.
const seesEverything = `EXISTS (SELECT 1 FROM information_schema.columns WHERE table_schema = 'mysql' AND table_name = 'db' AND privileges LIKE '%references%')
	/*M! AND EXISTS (SELECT 1 FROM information_schema.columns WHERE table_schema = 'mysql' AND table_name = 'proc' AND privileges LIKE '%select%') */`

var (
	triggerGrant = regexp.MustCompile("^GRANT [A-Z_, ]*(?:TRIGGER|ALL PRIVILEGES)[A-Z_, ]* ON (?:\\*|[`\"](.*?)[`\"])\\.\\* TO ")
	likeToRegexp = strings.NewReplacer(`\\_`, `_`, `\\%`, `%`, `_`, `.`, `%`, `.*`)
)

// grantsTrigger takes the rows of SHOW GRANTS, which unlike information_schema has those of the user's role.
func grantsTrigger(grants []string, database string) bool {
	return slices.ContainsFunc(grants, func(grant string) bool {
		on := triggerGrant.FindStringSubmatch(grant)
		if on == nil || on[1] == "" {
			return on != nil
		}
		matches, _ := regexp.MatchString("^"+likeToRegexp.Replace(regexp.QuoteMeta(on[1]))+"$", database) // false after an error
		return matches
	})
}

// otherReading gives what else the server may have meant in showing some code. A no-break space is a space in a character set such as
// latin1, and is shown as itself or as a question mark. In a string, a backslash at the end of a line is shown as one before an n is.
var otherReading = strings.NewReplacer("\u00a0", " ", "?", " ", `\\n`, `\\\n`)

// readSchema takes code for unreadable if it has another user's rights, with which it may reach what this one does not see.
func readSchema(ctx context.Context, conn *sql.Conn, databases []string) (*schema, error) {
	found := &schema{engines: map[string]string{}, code: map[string]sqlwork.Tokens{}, unreadable: map[string]error{}, anothers: map[string]bool{},
		objects: map[string][]object{}, texts: map[string]string{}, indexed: map[string][]string{},
		aboveIndexed: ancestors{}, aboveVersioned: ancestors{}, vouched: map[string]bool{}, versionedByID: map[string]bool{}}
	var seesAll bool
	if err := conn.QueryRowContext(ctx, impatiently+`SELECT `+seesEverything).Scan(&seesAll); err != nil {
		return nil, err
	}
	var grant string
	var grants []string
	if err := read(ctx, conn, clean, `SHOW GRANTS`, []any{&grant}, func() { grants = append(grants, grant) }); err != nil {
		return nil, err
	}
	found.showsTriggers = !slices.ContainsFunc(databases, func(database string) bool { return !grantsTrigger(grants, database) })
	const asAnother = `definer <> CURRENT_USER()`
	for _, database := range databases {
		if err := found.readObjects(ctx, conn, database); err != nil {
			return nil, err
		}
		if err := found.readTables(ctx, conn, database); err != nil {
			return nil, err
		}
		if err := found.readIndexed(ctx, conn, database); err != nil {
			return nil, err
		}
		if err := found.readCascades(ctx, conn, database); err != nil {
			return nil, err
		}
		rows, err := conn.QueryContext(ctx, impatiently+`SELECT 'table', LOWER(table_name), engine, '', '', FALSE FROM information_schema.tables
				WHERE table_schema = ? AND `+lacksTransactions+`
			UNION ALL SELECT '', LOWER(routine_name), routine_definition, routine_comment, sql_mode, security_type = 'DEFINER' AND `+asAnother+`
				FROM information_schema.routines WHERE routine_schema = ?
			UNION ALL SELECT '`+sqlwork.TriggersOf+`', LOWER(event_object_table), action_statement, '', sql_mode, `+asAnother+`
				FROM information_schema.triggers WHERE event_object_schema = ?
			UNION ALL SELECT '`+sqlwork.View+`', LOWER(table_name), view_definition, '', '', security_type = 'DEFINER' AND `+asAnother+`
				FROM information_schema.views WHERE table_schema = ?`,
			database, database, database, database)
		if err != nil {
			return nil, err
		}
		for err == nil && rows.Next() {
			var kind, name, mode string
			var text, comment sql.NullString
			var isAnothers sql.NullBool
			err = rows.Scan(&kind, &name, &text, &comment, &mode, &isAnothers)
			if found.names = append(found.names, name); kind == "table" {
				found.engines[name] = text.String
				continue
			}
			syntax := sqlwork.MariaDBIn(mode)
			// The server shows 'a\\' as 'a\', and doubles every quote in a string.
			if name = kind + name; kind != sqlwork.View && !strings.Contains(mode, "NO_BACKSLASH_ESCAPES") {
				text.String = escapeBackslashes(text.String)
			}
			if other := otherReading.Replace(text.String); other != text.String {
				text.String += "\n;" + other
			}
			found.anothers[name] = found.anothers[name] || isAnothers.Bool
			found.texts[name] += text.String + ";"
			code := syntax.ScanCode(text.String)
			found.code[name] = append(append(found.code[name], ";", ";"), code...) // an empty statement shows where a text begins
			if text.String == "" || isAnothers.Bool && !seesAll {
				found.unreadable[name] = errHidden
			} else if err := checkBuilt(syntax, text.String, code); err != nil && !strings.Contains(comment.String, sqlwork.Trusted) {
				found.unreadable[name] = err
			}
		}
		if err := errors.Join(err, rows.Err(), rows.Close()); err != nil {
			return nil, err
		}
	}
	return found, nil
}
