package main

import (
	"errors"
	"fmt"

	_ "github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// Each server keeps its default as to the binary log, which MySQL writes and MariaDB does not.
// MySQL's threads for its redo log spin, which on cores that it shares took a third of the floor's CPU, so they are off.
// Like each MySQL of the tests it has binlog_order_commits off, as the guide advises.
var (
	mariaDB = xaEngine(localdb.MariaDB, "information_schema", "innodb_log_file_size=512M")
	mySQL   = xaEngine(localdb.MySQL, "performance_schema", "innodb_redo_log_capacity=512M", "innodb_log_writer_threads=OFF")
)

func xaEngine(kind localdb.Kind, statusSchema string, logSettings ...string) *engine {
	status := `SELECT variable_value FROM ` + statusSchema + `.global_status WHERE variable_name = `
	return &engine{
		driver:     "mysql",
		socket:     "socket",
		take:       `UPDATE stock SET free = free - 1 WHERE item = ? AND free > 0`,
		record:     `INSERT INTO bookings VALUES (?, ?)`,
		flushes:    status + `'INNODB_DATA_FSYNCS'`,
		statements: status + `'QUERIES'`,
		start: func(settings) (*localdb.Server, error) {
			return localdb.New(kind, append(logSettings, "max_connections=2000", "innodb_buffer_pool_size=1G",
				"innodb_flush_log_at_trx_commit=1", "character_set_server=utf8mb4", "transaction_isolation=READ-COMMITTED")...)
		},
		serviceDSN: func(dir, database string) string {
			return localdb.Address{Kind: kind, Dir: dir}.AsService().DSN(database)
		},
		dsn: func(dir, database string) string { return localdb.Address{Kind: kind, Dir: dir}.DSN(database) },
		create: func(s *server, database string, with settings) error {
			return errors.Join(s.CreateForService(database), s.run(database, append(unrelatedTables(with.Tables, "bigint AUTO_INCREMENT"), stockTable, bookingsTable,
				fmt.Sprintf(`INSERT INTO stock SELECT n - 1, %d FROM JSON_TABLE(CONCAT('[', REPEAT('0,', %d), '0]'), '$[*]' COLUMNS (n FOR ORDINALITY)) AS numbers`,
					stocked, with.rows()-1))...))
		},
		drop: func(s *server, database string) error {
			// A part that was left prepared keeps its tables, which then go with the server.
			_ = s.run("", "SET lock_wait_timeout = 1, innodb_lock_wait_timeout = 1", "DROP DATABASE "+database)
			return nil
		},
	}
}
