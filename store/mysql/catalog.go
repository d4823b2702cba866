package mysql

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// catalogVersion changes when a statement begins that could add to the tables or the code of any database. It is read as
// each part or work begins.
const catalogVersion = `CONCAT(''/*M! , (SELECT SUM(variable_value) FROM information_schema.global_status WHERE variable_name IN ('COM_CREATE_TABLE',
	'COM_ALTER_TABLE', 'COM_RENAME_TABLE', 'COM_CREATE_VIEW', 'COM_CREATE_TRIGGER', 'COM_CREATE_PROCEDURE', 'COM_CREATE_FUNCTION', 'COM_CREATE_PACKAGE_BODY', 'COM_GRANT')) */)`

// settleTime is how long such a statement is taken to run, during which no reading of the catalog is used twice. The
// patrol finds what a slower one has done.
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
	engines map[string]string         // of the tables that are not InnoDB
	code    map[string]sqlwork.Tokens // named as in [sqlwork.Refusals]
	names   []string                  // of all these, with no prefix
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

// hiddenCode stands for a text that the server does not show to the store's user. It is like one that a routine builds.
const hiddenCode = "EXECUTE IMMEDIATE hidden"

func readSchema(ctx context.Context, conn *sql.Conn, databases []string) (*schema, error) {
	found := &schema{engines: map[string]string{}, code: map[string]sqlwork.Tokens{}}
	for _, database := range databases {
		rows, err := conn.QueryContext(ctx, impatiently+`SELECT 'table', LOWER(table_name), engine FROM information_schema.tables
				WHERE table_schema = ? AND `+lacksTransactions+`
			UNION ALL SELECT '', LOWER(routine_name), routine_definition FROM information_schema.routines WHERE routine_schema = ?
			UNION ALL SELECT '`+sqlwork.TriggersOf+`', LOWER(event_object_table), action_statement FROM information_schema.triggers WHERE event_object_schema = ?
			UNION ALL SELECT '`+sqlwork.View+`', LOWER(table_name), view_definition FROM information_schema.views WHERE table_schema = ?`,
			database, database, database, database)
		if err != nil {
			return nil, err
		}
		for err == nil && rows.Next() {
			var kind, name string
			var text sql.NullString
			err = rows.Scan(&kind, &name, &text)
			if found.names = append(found.names, name); kind == "table" {
				found.engines[name] = text.String
				continue
			}
			if text.String == "" {
				text.String = hiddenCode
			}
			found.code[kind+name] = append(append(found.code[kind+name], ";"), gate.ScanCode(text.String)...)
		}
		if err := errors.Join(err, rows.Err(), rows.Close()); err != nil {
			return nil, err
		}
	}
	return found, nil
}
