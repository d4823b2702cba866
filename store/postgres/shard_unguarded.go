// Safety: a mistake in this file can give a wrong answer.

package postgres

import (
	"context"
	"fmt"

	"github.com/keelwright/keelwright/internal/shard"
)

// This file finds the tables that a migration has added since the last guards, so that nothing is written there.

var _ shard.Guarded = (*slotTx)(nil)

// unguardedTables follows FROM, and gives the id of each. It reads only the catalog, which no maintenance locks.
var unguardedTables = `(WITH sharded AS (SELECT c.oid FROM ` + shardedTables + `)
	SELECT oid FROM sharded c WHERE NOT ` + rowGuard.isWhole() + `
	UNION ALL SELECT oid FROM ` + eventGuard("").tables + ` AND NOT ` + eventGuard("").isWhole() + `
	AND EXISTS (TABLE sharded)) AS unguarded (id)`

var findUnguarded = `SELECT coalesce(min(id::regclass::text), '') FROM ` + unguardedTables

// FindUnguarded is for [keelwright.Serve].
func (s *Store) FindUnguarded(ctx context.Context) (table string, err error) {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	if err = s.outcomes.QueryRow(ctx, findUnguarded).Scan(&table); table != "" {
		err = s.prepares.QueryRow(ctx, findUnguarded+` WHERE `+slotStatements.LacksASlot()).Scan(&table)
	}
	return table, err
}

// isWritten tells whether the session has written to that table, or straight to one of its partitions.
const isWritten = `EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
	AND (relation = id OR id IN (SELECT relid FROM pg_partition_ancestors(relation))))`

// CheckGuarded implements [shard.Guarded]. The table of locks is dear, so it is read last.
func (t *slotTx) CheckGuarded(ctx context.Context) error {
	table, err := t.ReadText(ctx, findUnguarded)
	if table != "" {
		table, err = t.ReadText(ctx, findUnguarded+` WHERE CASE WHEN `+slotStatements.LacksASlot()+`
			THEN `+isWritten+` END`)
	}
	if table != "" {
		return shard.Unguarded(table)
	}
	return err
}

// AwaitGuardStatement returns SQL for a connection of another program's, which must be in no transaction. It waits
// until FindUnguarded would find nothing, and fails after ten seconds.
func (s *Store) AwaitGuardStatement() string {
	return `DO ` + quote(fmt.Sprintf(`DECLARE name text; BEGIN
	PERFORM pg_catalog.set_config('search_path', %s, true);
	FOR look IN 1..200 LOOP
		name := (%s);
		IF name = '' THEN RETURN; END IF;
		IF NOT %s THEN RETURN; END IF;
		PERFORM pg_sleep(0.05);
	END LOOP;
	RAISE 'keelwright: nothing was done, since this shard has not guarded its table %%: see its agent''s log', name;
END`, quote(s.schema), findUnguarded, slotStatements.LacksASlot()))
}
