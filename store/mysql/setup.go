package mysql

import (
	"context"
	"crypto/sha256"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Schema makes the store's tables. Run it as a migration if the service's user may not create
// tables; that user then needs SELECT, INSERT, UPDATE and DELETE on them.
const Schema = `
CREATE TABLE IF NOT EXISTS keelwright_fence (part VARBINARY(92) PRIMARY KEY, vetoed BOOL NOT NULL DEFAULT FALSE, roster BLOB) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_register (part VARBINARY(92) PRIMARY KEY,
	promised VARBINARY(32) NOT NULL, accepted VARBINARY(32) NOT NULL) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_floor (series BINARY(8) PRIMARY KEY, below BINARY(12) NOT NULL) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_flush (id TINYINT PRIMARY KEY, count BIGINT NOT NULL) ENGINE = InnoDB;
` + workTables + `
CREATE TABLE IF NOT EXISTS keelwright_format (version INT PRIMARY KEY) ENGINE = InnoDB SELECT 3 AS version;
` + sqlstore.Upgrade

const workTables = `CREATE TABLE IF NOT EXISTS keelwright_work (part VARBINARY(92) PRIMARY KEY, xid VARBINARY(64) NOT NULL, KEY (xid)) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_claim (k BINARY(32) PRIMARY KEY, value MEDIUMBLOB NOT NULL, stamp BIGINT, KEY (stamp)) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_clock (id TINYINT PRIMARY KEY, micros BIGINT NOT NULL) ENGINE = InnoDB SELECT 0 AS id, 0 AS micros;`

// sessions sets up each new connection.
type sessions struct {
	driver.Connector
	lockTimeout time.Duration
}

const readCommitted = `SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED`

func (s sessions) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := s.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	for _, statement := range []string{
		readCommitted,
		// The idle limit also detaches what a frozen replica has prepared, for another to finish.
		// MySQL skips that comment, and detaches a transaction as soon as it is prepared.
		fmt.Sprintf(`SET autocommit = 1, innodb_lock_wait_timeout = %.0f /*M! , idle_transaction_timeout = %.0f */`,
			s.lockTimeout.Seconds(), sqlstore.IdleLimit.Seconds()),
	} {
		if _, err := conn.(driver.ExecerContext).ExecContext(ctx, statement, nil); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
	}
	return conn, nil
}

// setUp checks the server and the tables, and works out the store's scope.
func (s *Store) setUp(ctx context.Context) error {
	if err := s.checkServer(ctx); err != nil {
		return err
	}
	if err := s.makeTables(ctx); err != nil {
		return err
	}
	err := sqlstore.CheckFormat(s.outcomes.QueryRowContext(ctx, sqlstore.FormatQuery))
	if errors.Is(err, sqlstore.ErrOldFormat) {
		err = s.migrate(ctx, workTables+sqlstore.Upgrade)
	}
	if err != nil {
		return err
	}
	var database string
	if err := s.outcomes.QueryRowContext(ctx, `SELECT DATABASE()`).Scan(&database); err != nil {
		return err
	}
	sum := sha256.Sum256([]byte(database))
	s.scope = fmt.Sprintf("%x", sum[:4])
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := s.listed(ctx, conn); err != nil {
		return fmt.Errorf("listing prepared transactions (on MySQL, grant XA_RECOVER_ADMIN): %w", err)
	}
	return checkEngines(ctx, conn)
}

func (s *Store) checkServer(ctx context.Context) error {
	var release string
	var unflushed, unsyncedBinlog, binlog, readOnly, replicated, asynchronous bool
	err := s.outcomes.QueryRowContext(ctx, `SELECT VERSION(), @@innodb_flush_log_at_trx_commit IN (0, 2), @@log_bin AND @@sync_binlog <> 1,
		@@log_bin AND @@sql_log_bin, `+serverRole+`, /*M! NOT @@rpl_semi_sync_master_enabled AND EXISTS (
			SELECT 1 FROM information_schema.global_status WHERE variable_name = 'Slaves_connected' AND variable_value > 0) OR */ FALSE`).
		Scan(&release, &unflushed, &unsyncedBinlog, &binlog, &readOnly, &replicated, &asynchronous)
	if err != nil {
		return err
	}
	if asynchronous {
		sqlstore.WarnOfAsynchronousStandby(ctx, "set rpl_semi_sync_master_enabled on the primary, and rpl_semi_sync_slave_enabled on a standby")
	}
	s.mariaDB = strings.Contains(release, "MariaDB")
	problems := []error{checkRelease(release)}
	if readOnly {
		problems = append(problems, errReadOnly)
	}
	if replicated && !binlog {
		problems = append(problems, errors.New("semi-synchronous replication is enabled, but nothing is logged for the standby: "+
			"set log_bin in the server's configuration, and leave sql_log_bin on"))
	}
	if unflushed {
		problems = append(problems, errors.New("the server does not flush its log at each commit, so a crash could lose a vote: "+
			"run SET GLOBAL innodb_flush_log_at_trx_commit = 1, and set that in its configuration"))
	}
	if unsyncedBinlog {
		problems = append(problems, errors.New("the binary log is not synced at each commit, so a crash could lose a vote: "+
			"run SET GLOBAL sync_binlog = 1, and set that in the server's configuration"))
	}
	return errors.Join(problems...)
}

func checkRelease(release string) error {
	got, least := make([]int, 3), []int{8, 0, 30}
	if strings.Contains(release, "MariaDB") {
		least = []int{10, 6, 0}
	}
	if _, err := fmt.Sscanf(release, "%d.%d.%d", &got[0], &got[1], &got[2]); err != nil || slices.Compare(got, least) < 0 {
		return fmt.Errorf("the server is version %s, whose XA the store cannot rely on: upgrade to MariaDB 10.6 or MySQL 8.0.30", release)
	}
	return nil
}

// makeTables runs [Schema], unless that has been done.
func (s *Store) makeTables(ctx context.Context) error {
	var made bool
	err := s.outcomes.QueryRowContext(ctx, `SELECT EXISTS (
		SELECT 1 FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name = 'keelwright_format')`).Scan(&made)
	if err != nil || made {
		return err
	}
	return s.migrate(ctx, Schema)
}

func (s *Store) migrate(ctx context.Context, statements string) error {
	for statement := range strings.SplitSeq(statements, ";") {
		if _, err := s.outcomes.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("creating the store's tables (grant CREATE on the database, or run mysql.Schema as its owner): %w", err)
		}
	}
	return nil
}
