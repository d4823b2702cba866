package mysql

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A session begins with the server's defaults and the data source name's settings, which are the application's to choose.
// So the store sets each variable that it relies on.
const (
	// everySession is for all of the store's connections, which get their flavor's assignments too. For unique_checks, see errBulk.
	// Each flavor has a limit on idleness, which also detaches what a frozen replica has prepared, for another to finish.
	everySession = `autocommit = 1, unique_checks = 1`

	// ownSession is for the connections that run none of the application's SQL.
	ownSession = `NAMES utf8mb4, sql_mode = 'STRICT_ALL_TABLES,NO_ENGINE_SUBSTITUTION', sql_auto_is_null = 0, sql_quote_show_create = 1,
		completion_type = 'NO_CHAIN', lock_wait_timeout = 86400, innodb_lock_wait_timeout = 1`

	// partSession is for those that do. A wait there lasts until the lease or the vote's deadline ends it; see [transaction.limited].
	partSession = `innodb_lock_wait_timeout = 3600`

	noRowLimit = `18446744073709551615`
)

// ifAllowed are settings that need a privilege, or that some servers lack. See logsStatements for the first. With the second,
// which MariaDB 11.6 turned on, work whose reads lock would fail at any row that has changed since its first read.
var ifAllowed = []string{logRows, `SET SESSION innodb_snapshot_isolation = OFF`, stopDetaching}

// sessions sets up each new connection.
type sessions struct {
	driver.Connector
	store    *Store
	forParts bool // and so for the application's SQL
}

// A session is one such connection.
type session struct {
	driverConn
	store    *Store
	id       uint64
	server   string // see serverName
	version  string // the server's
	semiSync semiSync
	conflict atomic.Pointer[error] // see watchRows
	patience atomic.Int64          // see limitWaits
	spoiled  atomic.Bool           // see watch

	isCurrent func(context.Context) bool // if it is set, see [session.ResetSession]

	records   bool // see [session.record]
	recording sync.Mutex
	ran       record

	wantsSingle bool        // see checkSingle
	inBatch     atomic.Bool // of the store's own

	// These are for a connection that runs the application's SQL, and belong to whoever has taken it from the pool.
	life         string // see serverLife; empty until it has been read
	checked      lockCheck
	isolation    string // the level that was chosen for the session, if any
	serversLevel string // the server's default, when it was last read
	asStatements bool   // likewise; see logsStatements
	limits       string // assignments that give it its first limits on rows
	settings     string // its first settingsDigest
	expected     traces // if only the store has left any
	isTraced     bool   // they have been read once
}

// IsValid implements [driver.Validator].
func (c *session) IsValid() bool { return !c.spoiled.Load() && c.driverConn.IsValid() }

func (s sessions) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := s.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	made := &session{driverConn: conn.(driverConn), store: s.store}
	if err := s.setUp(ctx, made); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return made, nil
}

func (s sessions) setUp(ctx context.Context, c *session) error {
	var connection, results string
	if err := scan(ctx, c.driverConn, `SELECT `+characterSets+` LIMIT 1`, &connection, &results); err != nil {
		return err
	}
	if err := checkCharacterSets(connection, results); err != nil {
		return err
	}
	for _, statement := range ifAllowed {
		if _, err := c.ExecContext(ctx, statement, nil); err != nil && number(err) != accessDenied && number(err) != unknownVariable {
			return err
		}
	}
	f := s.store.flavor
	var level string
	err := scan(ctx, c.driverConn, fmt.Sprintf(`SELECT CONNECTION_ID(), CONCAT('sql_select_limit = ', @@sql_select_limit, ', sql_big_selects = ', @@sql_big_selects + 0),
		 @@%s, @@global.%[1]s, VERSION(), %s LIMIT 1`, f.isolation, serverName), &c.id, &c.limits, &level, &c.serversLevel, &c.version, &c.server)
	if err == nil {
		err = c.findSemiSync(ctx)
	}
	if err != nil {
		return err
	}
	if s.store.namesIsolation || level != c.serversLevel {
		c.isolation = level
	}
	settings := ownSession + `, ` + f.ownSession
	if s.forParts {
		settings = partSession
	}
	_, err = c.ExecContext(ctx, `SET `+everySession+`, `+f.everySession+`, `+settings, nil)
	if err != nil || !s.forParts {
		return err
	}
	c.wantsSingle, c.records = s.store.wantsSingle, f.hasShortPath
	var detaches bool
	err = scan(ctx, c.driverConn, `SELECT `+f.settingsDigest()+`, `+f.detaches+` LIMIT 1`, &c.settings, &detaches)
	if err == nil && detaches {
		return s.store.refuseDetaching(ctx)
	}
	return err
}

// characterSets are the arguments of checkCharacterSets, in a form that neither of them changes.
const characterSets = `CAST(@@character_set_connection AS BINARY), COALESCE(CAST(@@character_set_results AS BINARY), X'')`

// checkCharacterSets refuses those in which ASCII has other bytes. The store's own statements have no other text, so any of the rest will do.
func checkCharacterSets(connection, results string) (err error) {
	for variable, set := range map[string]string{"character_set_connection": connection, "character_set_results": results} {
		if slices.Contains([]string{"ucs2", "utf16", "utf16le", "utf32", "swe7", "filename"}, set) {
			err = errors.Join(err, fmt.Errorf("the session's %s is %s, which would garble the store's own statements: use utf8mb4", variable, set))
		}
	}
	return err
}

// scan reads the one row of a query, before package sql has the connection.
func scan(ctx context.Context, conn driverConn, query string, columns ...any) error {
	rows, err := conn.QueryContext(ctx, query, nil)
	if err != nil {
		return err
	}
	defer rows.Close()
	row := make([]driver.Value, len(columns))
	err = rows.Next(row)
	for i := 0; err == nil && i < len(row); i++ {
		var text sql.NullString
		err = text.Scan(row[i])
		if column, ok := columns[i].(*string); ok {
			*column = text.String
		} else if err == nil {
			_, err = fmt.Sscan(text.String, columns[i])
		}
	}
	return err
}

func sessionOf(conn *sql.Conn) (c *session, _ error) {
	err := conn.Raw(func(raw any) error { c = raw.(*session); return nil })
	return c, err
}

func namesIsolation(config *mysql.Config) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(config.Params)), func(name string) bool { return sqlwork.Mentions(name, "isolation") })
}

// settingsDigest covers the settings that change what a statement means. A compound statement does not show the first.
func (f *flavor) settingsDigest() string {
	return `SHA2(CONCAT_WS(',', @@sql_select_limit, DATABASE(), CURRENT_ROLE(), @@sql_mode, @@time_zone, @@lc_time_names,
	@@foreign_key_checks, @@unique_checks, @@character_set_client, @@character_set_results, @@collation_connection, @@max_join_size,
	@@max_sort_length, @@sql_safe_updates, @@sql_auto_is_null, @@div_precision_increment, @@group_concat_max_len, @@default_week_format,
	@@auto_increment_increment, @@auto_increment_offset, ABS(@@timestamp - UNIX_TIMESTAMP(SYSDATE())) > 60, @@autocommit, ` + f.moreSettings + `), 256)`
}
