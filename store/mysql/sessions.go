package mysql

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A session begins with the server's defaults and the data source name's settings, which are the application's to choose.
// So the store sets each variable that it relies on.
const (
	// everySession is for all of the store's connections. The idle limit also detaches what a frozen replica has prepared,
	// for another to finish. For unique_checks, see errBulk.
	everySession = `autocommit = 1, unique_checks = 1, skip_replication = 0, tx_isolation = 'READ-COMMITTED',
		idle_write_transaction_timeout = 0, idle_readonly_transaction_timeout = 0, idle_transaction_timeout = %.0f`

	// unlimited lifts the limits that would cut one of the store's own statements short, or refuse it.
	unlimited = `sql_safe_updates = 0, sql_big_selects = 1, sql_select_limit = 18446744073709551615, max_statement_time = 0`

	// ownSession is for the connections that run none of the application's SQL.
	ownSession = unlimited + `, NAMES utf8mb4, sql_mode = 'STRICT_ALL_TABLES,NO_ENGINE_SUBSTITUTION', sql_auto_is_null = 0, tx_read_only = 0,
		completion_type = 'NO_CHAIN', default_regex_flags = DEFAULT, max_error_count = 64, lock_wait_timeout = 86400, innodb_lock_wait_timeout = 1`

	// partSession is for those that do. A wait there lasts until the lease or the vote's deadline ends it; see [transaction.limited].
	partSession = `innodb_lock_wait_timeout = 3600`
)

// ifAllowed are settings that need a privilege, or that older servers lack. See logsStatements for the first. With the second,
// which MariaDB 11.6 turned on, work whose reads lock would fail at any row that has changed since its first read.
var ifAllowed = []string{logRows, `SET SESSION innodb_snapshot_isolation = OFF`}

// sessions sets up each new connection.
type sessions struct {
	driver.Connector
	settings       string // ownSession or partSession
	namesIsolation bool   // the data source name does
}

// A session is one such connection.
type session struct {
	driverConn
	conflict atomic.Pointer[error] // see watchRows

	// These are for a connection that runs the application's SQL, and belong to whoever has taken it from the pool.
	isolation string // the level that was chosen for the session, if any
	settings  string // its first settingsDigest
	expected  traces // if only the store has left any
	spotless  bool   // the vote has found no others
}

func (s sessions) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := s.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	made := &session{driverConn: conn.(driverConn)}
	if err := s.setUp(ctx, made); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return made, nil
}

func (s sessions) setUp(ctx context.Context, c *session) error {
	for _, statement := range ifAllowed {
		if _, err := c.ExecContext(ctx, statement, nil); err != nil && number(err) != accessDenied && number(err) != unknownVariable {
			return err
		}
	}
	var level, serversLevel string
	if err := c.scan(ctx, `SELECT @@tx_isolation, @@global.tx_isolation LIMIT 1`, &level, &serversLevel); err != nil {
		return err
	}
	if s.namesIsolation || level != serversLevel {
		c.isolation = level
	}
	_, err := c.ExecContext(ctx, fmt.Sprintf(`SET `+everySession+`, `+s.settings, sqlstore.IdleLimit.Seconds()), nil)
	if err != nil || s.settings == ownSession {
		return err
	}
	if err := c.scan(ctx, `SELECT `+settingsDigest+` LIMIT 1`, &c.settings); err != nil {
		return err
	}
	return c.scan(ctx, `SET STATEMENT `+unlimited+` FOR SELECT `+traceColumns+fromTraces, c.expected.columns()...)
}

// scan reads the one row of a query, before package sql has the connection.
func (c *session) scan(ctx context.Context, query string, columns ...any) error {
	rows, err := c.driverConn.QueryContext(ctx, query, nil)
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
const settingsDigest = `MD5(CONCAT_WS(',', @@sql_select_limit, DATABASE(), CURRENT_ROLE(), @@sql_mode, @@time_zone, @@lc_time_names,
	@@foreign_key_checks, @@unique_checks, @@character_set_client, @@character_set_results, @@collation_connection, @@max_join_size,
	@@max_sort_length, @@sql_safe_updates, @@sql_auto_is_null, @@div_precision_increment, @@group_concat_max_len, @@default_week_format,
	@@auto_increment_increment, @@auto_increment_offset, ABS(@@timestamp - UNIX_TIMESTAMP(SYSDATE())) > 60, @@tx_read_only, @@autocommit,
	@@old_mode, @@max_recursive_iterations, @@check_constraint_checks, @@system_versioning_asof))`

// traces are the server's account of what has been done in a session that no rollback undoes. It counts statements of each kind,
// also those in routines and those that it refuses.
type traces struct {
	endings   int64  // see [ErrEnded]
	changes   int64  // to the session. The driver cannot reset one, so after any of these the connection is closed.
	variables string // likewise; a digest, since a query can assign them too
}

const (
	changeCounters = `'COM_SET_OPTION', 'COM_CHANGE_DB', 'COM_CREATE_TEMPORARY_TABLE', 'COM_PREPARE_SQL', 'COM_HA_OPEN'`

	traceColumns = `endings, changes, (SELECT BIT_XOR(CAST(CONV(LEFT(MD5(CONCAT(variable_name, '=', variable_value)), 15), 16, 10) AS UNSIGNED))
		FROM information_schema.user_variables)`
	fromTraces = ` FROM (SELECT CAST(SUM(IF(variable_name IN (` + changeCounters + `), 0, variable_value)) AS SIGNED) AS endings,
		CAST(SUM(IF(variable_name IN (` + changeCounters + `), variable_value, 0)) AS SIGNED) AS changes
		FROM information_schema.session_status WHERE variable_name IN (` + changeCounters + `, ` + endingCounters + `)) AS counts`
)

func (t *traces) columns(after ...any) []any {
	return append([]any{&t.endings, &t.changes, &t.variables}, after...)
}
