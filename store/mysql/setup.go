package mysql

import (
	"context"
	"crypto/sha256"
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
CREATE TABLE IF NOT EXISTS keelwright_fence (part VARBINARY(100) PRIMARY KEY, vetoed BOOL NOT NULL DEFAULT FALSE, roster BLOB,
	xid VARBINARY(64)) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_register (part VARBINARY(100) PRIMARY KEY,
	promised VARBINARY(32) NOT NULL, accepted VARBINARY(32) NOT NULL) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_floor (series BINARY(8) PRIMARY KEY, below BINARY(12) NOT NULL) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_flush (id TINYINT PRIMARY KEY, count BIGINT NOT NULL) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_work (part VARBINARY(100) PRIMARY KEY, xid VARBINARY(64) NOT NULL, roster BLOB, KEY (xid)) ENGINE = InnoDB;
` + copiesTable + `;
CREATE TABLE IF NOT EXISTS keelwright_claim (k BINARY(32) PRIMARY KEY, value MEDIUMBLOB NOT NULL, stamp BIGINT, KEY (stamp)) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_clock (id TINYINT PRIMARY KEY, micros BIGINT NOT NULL) ENGINE = InnoDB SELECT 0 AS id, 0 AS micros;
CREATE TABLE IF NOT EXISTS keelwright_format (version INT PRIMARY KEY) ENGINE = InnoDB SELECT 4 AS version`

// setUp checks the server and the tables, and works out the store's scope.
func (s *Store) setUp(ctx context.Context) error {
	if err := s.checkServer(ctx); err != nil {
		return err
	}
	if err := s.readBuiltins(ctx); err != nil {
		return err
	}
	if err := s.makeTables(ctx); err != nil {
		return err
	}
	if err := sqlstore.CheckFormat(s.outcomes.QueryRowContext(ctx, sqlstore.FormatQuery)); err != nil {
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
	if err := s.readCatalogSince(ctx, time.Now()); err != nil {
		return err
	}
	return s.catalog.Load().unfit
}

func (s *Store) checkServer(ctx context.Context) error {
	var release string
	var asynchronous bool
	var on server
	err := s.outcomes.QueryRowContext(ctx, `SELECT VERSION(), /*M! NOT @@rpl_semi_sync_master_enabled AND EXISTS (
			SELECT 1 FROM information_schema.global_status WHERE variable_name = 'Slaves_connected' AND variable_value > 0) OR */ FALSE, `+serverColumns).
		Scan(on.columns(&release, &asynchronous)...)
	if err != nil {
		return err
	}
	if asynchronous {
		sqlstore.WarnOfAsynchronousStandby(ctx, "set rpl_semi_sync_master_enabled on the primary, and rpl_semi_sync_slave_enabled on a standby")
	}
	s.mariaDB = strings.Contains(release, "MariaDB")
	return errors.Join(checkRelease(release), on.check())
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
	const exists = `EXISTS (SELECT 1 FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name = '%s')`
	var made, hasCopies bool
	err := s.outcomes.QueryRowContext(ctx, fmt.Sprintf(`SELECT `+exists+`, `+exists, "keelwright_format", "keelwright_copy")).Scan(&made, &hasCopies)
	if err != nil || made && hasCopies {
		return err
	}
	missing := Schema
	if made { // this table came later, and no answer depends on what it had
		if err := sqlstore.CheckFormat(s.outcomes.QueryRowContext(ctx, sqlstore.FormatQuery)); err != nil {
			return err
		}
		missing = copiesTable
	}
	for statement := range strings.SplitSeq(missing, ";") {
		if _, err := s.outcomes.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("creating the store's tables (grant CREATE on the database, or run mysql.Schema as its owner): %w", err)
		}
	}
	return nil
}
