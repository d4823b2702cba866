// Safety: a mistake in this file can give a wrong answer.

package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// An application declares a table to be sharded by a function keelwright_slot, which takes its row. That also takes the row of
// a table that inherits from it, which unlike a partition has columns and triggers of its own, and so counts as another.
const shardedTables = `pg_class c WHERE c.relkind IN ('r', 'p', 'f') AND c.oid IN (WITH RECURSIVE sharded (id) AS (
	SELECT d.oid FROM pg_proc p JOIN pg_class d ON d.reltype = p.proargtypes[0] AND d.relkind IN ('r', 'p')
	WHERE p.proname = 'keelwright_slot' AND p.pronargs = 1 AND p.pronamespace = quote_ident(current_schema())::regnamespace
	UNION SELECT inhrelid FROM sharded JOIN pg_inherits ON inhparent = id JOIN pg_class heir ON heir.oid = inhrelid
	WHERE NOT heir.relispartition AND heir.relpersistence <> 't') TABLE sharded)`

var errNoTables = keelwright.Decline("it has no sharded table. For each, create the function keelwright_slot(TABLE) RETURNS int in the store's schema: see docs/guides/shards.md")

// The guard shares a row's slot as the fence does, so the drain waits for the writer. A closed slot passes, for the work that is
// being drained. No record is found if a drain has replaced it during the wait, or if the writer's snapshot is from before the split.
var guardFunction = fmt.Sprintf(`CREATE FUNCTION keelwright_slot_guard() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$
DECLARE
	slots int[];
	slot  int;
	phase int;
BEGIN
	IF TG_OP <> 'INSERT' THEN
		slots := array_append(slots, keelwright_slot(OLD)::int);
	END IF;
	IF TG_OP <> 'DELETE' THEN
		slot := keelwright_slot(NEW);
		slots := array_append(array_remove(slots, slot), slot);
	END IF;
	FOREACH slot IN ARRAY array_remove(slots, NULL) LOOP
		IF slot NOT BETWEEN 1 AND %d THEN
			RAISE check_violation USING MESSAGE = 'keelwright_slot gave ' || slot || ', which is not a slot';
		END IF;
		SELECT get_byte(value, 1) INTO phase FROM keelwright_claim WHERE k = '%s'::bytea || int2send(slot::int2) FOR KEY SHARE;
		IF NOT FOUND OR phase = %d THEN
			RAISE serialization_failure USING MESSAGE = '%s';
		ELSIF phase NOT IN (%d, %d) THEN
			RAISE '%s';
		END IF;
	END LOOP;
	RETURN NULL;
END
$$`, shard.Slots, sqlwork.SlotPrefix, shard.Drained, sqlwork.Moving, shard.Open, shard.Closed, sqlwork.NotOurs)

// moving is a setting of our own. It is on in a move's work, whose many rows would take the guard longer than a lease.
// The application's triggers may write any row, so they are guarded even there.
const moving = "keelwright.moving"

const findUnguarded = `SELECT count(*), to_regprocedure(quote_ident(current_schema()) || '.keelwright_slot_guard()') IS NOT NULL,
	array_agg(c.oid::regclass::text) FILTER (WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'keelwright_slot_guard' AND tgenabled IN ('O', 'A')))
	FROM ` + shardedTables

// GuardRows is for [keelwright.Serve].
func (s *Store) GuardRows(ctx context.Context) error {
	if err := s.addGuards(ctx); err != nil {
		return err
	}
	return s.guardReplicaRole(ctx)
}

// guardReplicaRole has the guards run in every session. Only a table's owner can.
func (s *Store) guardReplicaRole(ctx context.Context) error {
	var look pgx.Batch
	var statement string
	var owns bool
	var ours, theirs []string
	eachRow(look.Queue(`SELECT format('ALTER TABLE %s ENABLE ALWAYS TRIGGER keelwright_slot_guard', c.oid::regclass), pg_has_role(c.relowner, 'USAGE') FROM `+shardedTables+`
		AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'keelwright_slot_guard' AND tgenabled = 'O')`), []any{&statement, &owns}, func() error {
		if owns {
			ours = append(ours, statement)
		} else {
			theirs = append(theirs, statement)
		}
		return nil
	})
	if err := s.durably(ctx, &look); err != nil {
		return err
	}
	for _, statement := range ours {
		var alter pgx.Batch
		alter.Queue(limitLockWait)
		alter.Queue(statement)
		if err := s.durably(ctx, &alter); isConflict(err) {
			return sqlwork.ErrTableKept
		} else if err != nil {
			return err
		}
	}
	if theirs != nil {
		return keelwright.Decline("it cannot guard its tables against the replica role until their owner has run: %s", strings.Join(theirs, "; "))
	}
	return nil
}

func (s *Store) addGuards(ctx context.Context) error {
	var look pgx.Batch
	var declared int
	var hasFunction bool
	var unguarded []string
	look.Queue(findUnguarded).QueryRow(func(row pgx.Row) error { return row.Scan(&declared, &hasFunction, &unguarded) })
	if err := s.durably(ctx, &look); err != nil {
		return err
	} else if declared == 0 {
		return shard.NothingToGuard{Decline: errNoTables}
	}
	for _, table := range unguarded { // one at a time, since a writer may take them in another order
		// A guard that cannot call this would fail every write.
		if _, err := s.outcomes.Exec(ctx, `SELECT keelwright_slot(jsonb_populate_record(NULL::`+table+`, '{}'))`); strings.HasPrefix(sqlState(err), "42") {
			return keelwright.Decline("it cannot guard %s, since keelwright_slot fails under the store's role and search_path: %v", table, err)
		}
		denied := keelwright.Decline("it cannot guard %s until %s has TRIGGER on that table, and CREATE on the schema %s", table, s.user, s.schema)
		var allowed bool // the server would ask only once it had locked the table
		if err := s.outcomes.QueryRow(ctx, `SELECT has_table_privilege($1::text, 'TRIGGER')`, table).Scan(&allowed); err != nil || !allowed {
			return cmp.Or(err, denied)
		}
		var alter pgx.Batch
		if alter.Queue(limitLockWait); !hasFunction {
			alter.Queue(`SELECT set_config('search_path', current_setting('search_path') || ', pg_temp', true)`) // or a writer's temporary table would come first
			alter.Queue(guardFunction)
		}
		// Its lock waits for every transaction that has written to the table.
		alter.Queue(`CREATE OR REPLACE TRIGGER keelwright_slot_guard AFTER INSERT OR UPDATE OR DELETE ON ` + table + ` FOR EACH ROW
			WHEN (current_setting('` + moving + `', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0) EXECUTE FUNCTION keelwright_slot_guard()`)
		switch err := s.durably(ctx, &alter); {
		case sqlState(err) == noPrivilege:
			return denied
		case isConflict(err):
			return sqlwork.ErrTableKept
		case err != nil:
			return err
		}
		hasFunction = true
	}
	return nil
}

// sharingRows selects the tables under whose names a foreign key can refer to a row of c: itself, its partitions or heirs, and those that it is a partition of.
const sharingRows = `WITH RECURSIVE below (id) AS (SELECT c.oid UNION SELECT inhrelid FROM pg_inherits JOIN below ON inhparent = id)
	SELECT id FROM below UNION SELECT relid::oid FROM pg_partition_ancestors(c.oid)`

// tableName is the same in every shard. An heir in another schema may have its parent's name.
const tableName = `CASE WHEN c.relnamespace <> quote_ident(current_schema())::regnamespace AND c.oid IN (SELECT inhrelid FROM pg_inherits)
	THEN c.relnamespace::regnamespace || '.' ELSE '' END || c.relname`

// Columns go by their names, since shards may have them in different orders.
const describeTables = `SELECT '', json_build_object('Name', ` + tableName + `, 'From', CASE c.relkind WHEN 'p' THEN '' ELSE 'ONLY ' END || c.oid::regclass || ' AS t', 'Slot', 'keelwright_slot(t.*)',
	'Hash', format($$('x' || encode(sha256(convert_to(%L || ROW(%s)::text, 'UTF8')), 'hex'))::bit(60)::bigint$$, ` + tableName + `,
		(SELECT string_agg(format('t.%I', attname), ', ' ORDER BY attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)),
	'Referrers', (SELECT json_agg(json_build_object('Name', conrelid::regclass,
		'Join', conrelid::regclass || ' AS r ON ' || (SELECT string_agg(format('r.%I = t.%I', r.attname, t.attname), ' AND ') FROM unnest(conkey, confkey) AS k (own, other)
			JOIN pg_attribute r ON (r.attrelid, r.attnum) = (conrelid, own) JOIN pg_attribute t ON (t.attrelid, t.attnum) = (confrelid, other)),
		'Slot', CASE WHEN conrelid IN (SELECT c.oid FROM ` + shardedTables + `) THEN 'keelwright_slot(r.*)' ELSE 'NULL::int' END))
		FROM pg_constraint WHERE confrelid IN (` + sharingRows + `) AND conparentid = 0))::text
	FROM ` + shardedTables

func (t *slotTx) Tables(ctx context.Context) ([]sqlwork.Table, error) {
	rows, err := t.Call(ctx, describeTables)
	if err == nil && len(rows) == 0 {
		return nil, errNoTables
	}
	tables := make([]sqlwork.Table, len(rows))
	for i := 0; i < len(rows) && err == nil; i++ {
		err = json.Unmarshal(rows[i].Value, &tables[i])
	}
	return tables, err
}

func (t *slotTx) Deleted(ctx context.Context) (int64, error) {
	n, err := t.ReadNumber(ctx, `SELECT '', CASE WHEN current_setting('track_counts')::bool THEN sum(pg_stat_get_xact_tuples_deleted(oid)) ELSE -1 END::text
		FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'pg_catalog'::regnamespace`)
	if n < 0 {
		return 0, keelwright.Decline("it cannot check which rows a move deletes until track_counts is on")
	}
	return n, err
}
