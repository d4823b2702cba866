package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

var postgreSQL = &engine{
	driver:  "pgx",
	socket:  ".s.PGSQL.5432",
	take:    `UPDATE stock SET free = free - 1 WHERE item = $1 AND free > 0`,
	record:  `INSERT INTO bookings VALUES ($1, $2)`,
	flushes: `SELECT wal_sync FROM pg_stat_wal`,
	waits: `SELECT CASE WHEN state <> 'active' THEN state ELSE coalesce(wait_event, 'running') END, count(*) FROM pg_stat_activity
		WHERE state <> 'idle' AND pid <> pg_backend_pid() GROUP BY 1 UNION ALL SELECT 'prepared', count(*) FROM pg_prepared_xacts`,
	start: startPostgres,
	dsn: func(dir, database string) string {
		return fmt.Sprintf("host=%s user=postgres dbname=%s sslmode=disable", dir, cmp.Or(database, "postgres"))
	},
	create: createInPostgres,
	drop:   dropFromPostgres,
}

func startPostgres(with settings) (*localdb.Server, error) {
	s, err := localdb.New(localdb.Postgres, "max_connections=3000", "max_prepared_transactions=4000", "shared_buffers=1GB",
		"min_wal_size=1GB", "max_wal_size=3GB", "checkpoint_timeout=1h", "jit=off")
	if err != nil {
		return nil, err
	}
	if err := s.GrowLog(with.LogSize / with.Servers); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// createInPostgres copies a template, which it makes when it is first needed.
func createInPostgres(s *server, database string, with settings) error {
	template := fmt.Sprintf("stocked_%d_%d", with.Items, with.Tables)
	var exists bool
	if err := s.admin.QueryRow(`SELECT EXISTS (SELECT FROM pg_database WHERE datname = $1)`, template).Scan(&exists); err != nil {
		return err
	}
	if !exists {
		// Bookings is not analysed, since statistics that call it empty would have it scanned whole.
		if err := errors.Join(s.run("", "CREATE DATABASE "+template), s.run(template, slices.Concat(
			[]string{`SET synchronous_commit = off`, stockTable + ` WITH (fillfactor = 80)`, bookingsTable},
			unrelatedTables(with.Tables, "bigserial"),
			[]string{fmt.Sprintf(`INSERT INTO stock SELECT generate_series(0, %d), %d`, with.rows()-1, stocked),
				`VACUUM (FREEZE, ANALYZE) stock, pg_depend, pg_constraint, pg_type, pg_attrdef, pg_trigger, pg_class`})...)); err != nil {
			return err
		}
	}
	return s.run("", fmt.Sprintf("CREATE DATABASE %s TEMPLATE %s", database, template), "CHECKPOINT")
}

func dropFromPostgres(s *server, database string) error {
	db, err := s.connect(database)
	if err != nil {
		return err
	}
	defer db.Close()
	for left := 1; left > 0; {
		if err := db.QueryRow(`SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity, pg_sleep(0.005)
			WHERE datname = current_database() AND pid <> pg_backend_pid()`).Scan(&left); err != nil {
			return err
		}
	}
	left, err := readPairs[string, string](db, `SELECT gid, format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE database = current_database()`)
	return errors.Join(err, db.Close(), s.run(database, slices.Collect(maps.Values(left))...), s.run("", "DROP DATABASE "+database+" WITH (FORCE)"))
}
