package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Schema makes the store's tables. Run it as a migration if the service's role may not create
// tables; that role then needs SELECT, INSERT, UPDATE and DELETE on them.
const Schema = `
CREATE TABLE IF NOT EXISTS keelwright_fence (part bytea PRIMARY KEY);
CREATE TABLE IF NOT EXISTS keelwright_floor (series bytea PRIMARY KEY, below bytea NOT NULL);
CREATE TABLE IF NOT EXISTS keelwright_format (version) AS SELECT 1;`

// setUp checks the server and the tables, and works out the store's prefix.
func (s *Store) setUp(ctx context.Context) error {
	if err := s.checkServer(ctx); err != nil {
		return err
	}
	if err := s.makeTables(ctx); err != nil {
		return err
	}
	if err := sqlstore.CheckFormat(s.outcomes.QueryRow(ctx, sqlstore.FormatQuery)); err != nil {
		return err
	}
	// Prepared transactions share one name space for the whole server. Object ids tell this store's
	// apart, and unlike names they survive a renaming.
	return s.outcomes.QueryRow(ctx, `SELECT format('keelwright:%s.%s:', oid, 'keelwright_fence'::regclass::oid)
		FROM pg_database WHERE datname = current_database()`).Scan(&s.prefix)
}

func (s *Store) checkServer(ctx context.Context) error {
	var disabled, unsynced, standby bool
	err := s.outcomes.QueryRow(ctx, `SELECT
		current_setting('max_prepared_transactions') = '0', current_setting('fsync') = 'off', pg_is_in_recovery()`,
	).Scan(&disabled, &unsynced, &standby)
	if err != nil {
		return err
	}
	var problems []error
	if disabled {
		problems = append(problems, errors.New("max_prepared_transactions is 0, so the server cannot hold a vote: "+
			"run ALTER SYSTEM SET max_prepared_transactions = 1000 and restart it"))
	}
	if unsynced {
		problems = append(problems, errors.New("fsync is off, so a power cut could lose a vote: "+
			"run ALTER SYSTEM SET fsync = on and SELECT pg_reload_conf()"))
	}
	if standby {
		problems = append(problems, errors.New("the server is a standby: connect to the primary"))
	}
	return errors.Join(problems...)
}

// makeTables runs [Schema], unless that has been done.
func (s *Store) makeTables(ctx context.Context) error {
	var made bool
	err := s.outcomes.QueryRow(ctx, `SELECT EXISTS (
		SELECT FROM pg_tables WHERE schemaname = current_schema() AND tablename = 'keelwright_format')`).Scan(&made)
	if err != nil || made {
		return err
	}
	// IF NOT EXISTS does not keep apart two replicas that start together.
	err = pgx.BeginFunc(ctx, s.outcomes, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext('keelwright'));`+Schema)
		return err
	})
	if err != nil {
		return fmt.Errorf("creating the store's tables (grant CREATE on the schema, or run postgres.Schema as its owner): %w", err)
	}
	return nil
}
