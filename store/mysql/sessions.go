package mysql

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// sessions sets up each new connection.
type sessions struct {
	driver.Connector
	lockTimeout    time.Duration
	namesIsolation bool // the data source name does
	modes          *modes
}

// modes has the syntax of each sql_mode that a connection began with. One keeps its own when the server's is changed, so from
// then on a statement is read in both.
type modes struct {
	mu   sync.Mutex
	seen []sqlwork.Syntax
}

func (m *modes) note(ctx context.Context, conn driver.QueryerContext) error {
	rows, err := conn.QueryContext(ctx, `SELECT @@sql_mode, @@character_set_client LIMIT 1`, nil)
	if err != nil {
		return err
	}
	defer rows.Close()
	row := make([]driver.Value, 2)
	if err := rows.Next(row); err != nil {
		return err
	}
	syntax := sqlwork.MariaDBIn(fmt.Sprintf("%s", row[0]))
	if !sqlwork.Mentions(fmt.Sprintf("%s", row[1]), "utf8") {
		syntax = syntax.NotInUTF8()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Contains(m.seen, syntax) {
		m.seen = append(m.seen, syntax)
	}
	return nil
}

func (m *modes) syntaxes() []sqlwork.Syntax {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clip(m.seen)
}

func namesIsolation(config *mysql.Config) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(config.Params)), func(name string) bool { return sqlwork.Mentions(name, "isolation") })
}

const (
	// The two servers have different names for the isolation level, and each skips the other's comment.
	sessionIsolation = `/*M! @@tx_isolation */ /*!80000 @@transaction_isolation */`
	globalIsolation  = `/*M! @@global.tx_isolation */ /*!80000 @@global.transaction_isolation */`

	// chosenIsolation is the level that somebody has chosen for the application's own connections, if any. Every
	// server comes with REPEATABLE READ, so that counts only if it is chosen for the session.
	chosenIsolation = `COALESCE(@keelwright_isolation, NULLIF(` + globalIsolation + `, 'REPEATABLE-READ'), '')`

	// sessionSettings are those that change what a statement means.
	sessionSettings = `DATABASE(), CURRENT_ROLE(), @@sql_mode, @@time_zone, @@lc_time_names, @@foreign_key_checks, @@unique_checks,
		@@character_set_client, @@character_set_results, @@collation_connection, @@max_join_size, @@max_sort_length, @@sql_safe_updates, @@sql_auto_is_null,
		@@div_precision_increment, @@group_concat_max_len, @@default_week_format, @@auto_increment_increment, @@auto_increment_offset,
		ABS(@@timestamp - UNIX_TIMESTAMP(SYSDATE())) > 60 /*M! , @@tx_read_only, @@old_mode, @@max_recursive_iterations, @@check_constraint_checks, @@system_versioning_asof */`

	// sessionState adds the store's own settings, user variables, temporary tables, uses of PREPARE and endingsTried. No rollback undoes those, and
	// code that would put them back cannot once its transaction has aborted. The driver cannot reset a session,
	// so a connection is used again only if its sessionIsFresh.
	sessionState = `MD5(CONCAT_WS(',', ` + sessionSettings + `, ` + sessionIsolation + `, @@autocommit, @@innodb_lock_wait_timeout
		/*M! , @@max_statement_time, @@idle_transaction_timeout,
		(SELECT GROUP_CONCAT(variable_name, '=', variable_value) FROM information_schema.user_variables WHERE variable_name NOT LIKE 'keelwright%'),
		(SELECT SUM(variable_value) FROM information_schema.session_status WHERE variable_name IN ('COM_CREATE_TEMPORARY_TABLE', 'COM_PREPARE_SQL', ` + endingCounters + `)) */))`
	sessionIsFresh = `CAST(@keelwright_session AS BINARY) <=> CAST(` + sessionState + ` AS BINARY)`

	// settingsDigest is kept in @keelwright_settings as a connection begins; see handOver.
	settingsDigest = `CAST(MD5(CONCAT_WS(',', @@sql_select_limit, ` + sessionSettings + `)) AS BINARY)`

	// A compound statement neither shows this setting nor keeps a change to it, so it takes a round trip of its own.
	resetSelectLimit = `SET sql_select_limit = @keelwright_select_limit`
)

func (s sessions) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := s.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	_, _ = conn.(driver.ExecerContext).ExecContext(ctx, logRows, nil) // needs a privilege; see logsStatements
	for _, statement := range []string{
		// The idle limit also detaches what a frozen replica has prepared, for another to finish.
		// MySQL skips that comment, and detaches a transaction as soon as it is prepared. For unique_checks, see checkBulk.
		fmt.Sprintf(`SET @keelwright_isolation = IF(%t OR %[2]s <> %s, %[2]s, NULL),
			@keelwright_select_limit = @@sql_select_limit, autocommit = 1, unique_checks = 1, innodb_lock_wait_timeout = %.0[4]f /*M! , idle_transaction_timeout = %.0f */`,
			s.namesIsolation, sessionIsolation, globalIsolation, s.lockTimeout.Seconds(), sqlstore.IdleLimit.Seconds()),
		`SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED`,
		`SET @keelwright_settings = ` + settingsDigest + `, @keelwright_session = ` + sessionState + ` /*M! , @keelwright_endings = ` + endingsTried + ` */`,
	} {
		if _, err := conn.(driver.ExecerContext).ExecContext(ctx, statement, nil); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
	}
	if err := s.modes.note(ctx, conn.(driver.QueryerContext)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &watchedConn{driverConn: conn.(driverConn)}, nil
}
