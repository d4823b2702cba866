package main

import (
	"errors"
	"fmt"

	_ "github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

var mariaDB = &engine{
	driver:     "mysql",
	socket:     "socket",
	take:       `UPDATE stock SET free = free - 1 WHERE item = ? AND free > 0`,
	record:     `INSERT INTO bookings VALUES (?, ?)`,
	flushes:    `SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'INNODB_DATA_FSYNCS'`,
	statements: `SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'QUERIES'`,
	start: func(settings) (*localdb.Server, error) {
		return localdb.New(localdb.MariaDB, "max_connections=2000", "innodb_buffer_pool_size=1G", "innodb_log_file_size=512M",
			"innodb_flush_log_at_trx_commit=1", "character_set_server=utf8mb4", "transaction_isolation=READ-COMMITTED")
	},
	dsn: func(dir, database string) string {
		return localdb.Address{Kind: localdb.MariaDB, Dir: dir}.DSN(database)
	},
	create: func(s *server, database string, with settings) error {
		return errors.Join(s.Create(database), s.run(database, append(unrelatedTables(with.Tables, "bigint AUTO_INCREMENT"), stockTable, bookingsTable,
			fmt.Sprintf(`INSERT INTO stock SELECT seq, %d FROM seq_0_to_%d`, stocked, with.rows()-1))...))
	},
	drop: func(s *server, database string) error {
		// A part that was left prepared keeps its tables, which then go with the server.
		_ = s.run("", "SET lock_wait_timeout = 1, innodb_lock_wait_timeout = 1", "DROP DATABASE "+database)
		return nil
	},
}
