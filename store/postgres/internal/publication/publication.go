// Package publication lets both PostgreSQL stores work beside logical replication, which refuses
// UPDATE and DELETE on a published table that has neither a primary key nor a replica identity.
package publication

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// Allow gives a replica identity to those of a store's tables that an earlier release made without.
// If it cannot, that is an error only for a table that is published.
func Allow(ctx context.Context, conn *pgx.Conn) error {
	type table struct {
		Name      string
		Published bool
	}
	rows, _ := conn.Query(ctx, `SELECT format('%I.%I', current_schema(), relname), EXISTS (SELECT FROM pg_publication_tables t JOIN pg_publication p USING (pubname)
			WHERE (p.pubupdate OR p.pubdelete) AND t.schemaname = current_schema() AND t.tablename = relname)
		FROM pg_class WHERE relnamespace = quote_ident(current_schema())::regnamespace AND relreplident = 'd'
		AND relname IN ('keelwright_clock', 'keelwright_format', 'keelwright_reserved')
		AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = pg_class.oid AND indisprimary)`)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[table])
	for _, t := range tables {
		alter := `ALTER TABLE ` + t.Name + ` REPLICA IDENTITY FULL`
		if _, err := conn.Exec(ctx, `SET LOCAL lock_timeout = '200ms'; `+alter); err != nil && t.Published {
			return fmt.Errorf("%s is published, so the store could neither update nor prune it: run %s as its owner: %w", t.Name, alter, err)
		}
	}
	return err
}
