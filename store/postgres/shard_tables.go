// Safety: a mistake in this file can give a wrong answer.

package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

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

// sharingRows selects the tables under whose names a foreign key can refer to a row of c: itself, its partitions or heirs, and those that it is a partition of.
const sharingRows = `WITH RECURSIVE below (id) AS (SELECT c.oid UNION SELECT inhrelid FROM pg_inherits JOIN below ON inhparent = id)
	SELECT id FROM below UNION SELECT relid::oid FROM pg_partition_ancestors(c.oid)`

// tableName is the same in every shard. An heir in another schema may have its parent's name.
const tableName = `CASE WHEN c.relnamespace <> quote_ident(current_schema())::regnamespace AND c.oid IN (SELECT inhrelid FROM pg_inherits)
	THEN c.relnamespace::regnamespace || '.' ELSE '' END || c.relname`

// columnText is the SQL for a column's value, in a row's hash. A large object's number counts only with its contents.
const columnText = `CASE WHEN atttypid IN (WITH RECURSIVE numbers (id) AS (SELECT 'oid'::regtype::oid
		UNION SELECT y.oid FROM pg_type y JOIN numbers ON id IN (y.typbasetype, y.typelem)) TABLE numbers)
	THEN format('t.%1$I, ARRAY(SELECT sha256(lo_get(l.oid)) FROM pg_largeobject_metadata l WHERE l.oid = %2$s ORDER BY l.oid)', attname,
		format(CASE (SELECT typcategory FROM pg_type WHERE oid = atttypid) WHEN 'A' THEN 'ANY (t.%I::oid[])' ELSE 't.%I::oid' END, attname))
	ELSE format('t.%I', attname) END`

// describeTables gives SQL for a row's key, and a [sqlwork.Table]. Columns go by their names, since shards may have
// them in different orders.
const describeTables = `SELECT coalesce((SELECT 'concat_ws('' '', ' || string_agg(format('t.%I', attname), ', ') || ')'
	FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
	WHERE indrelid = c.oid AND indisprimary), '(t.*)::text'),
	json_build_object('Name', ` + tableName + `,
	'From', CASE c.relkind WHEN 'p' THEN '' ELSE 'ONLY ' END || c.oid::regclass || ' AS t', 'Slot', 'keelwright_slot(t.*)',
	'Hash', format($$('x' || encode(sha256(convert_to(%L || ROW(%s)::text, 'UTF8')), 'hex'))::bit(60)::bigint$$, ` + tableName + `,
		(SELECT string_agg(` + columnText + `, ', ' ORDER BY attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)),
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
	return decodeTables(rows, err)
}

func decodeTables(rows []shard.Row, err error) ([]sqlwork.Table, error) {
	tables := make([]sqlwork.Table, len(rows))
	for i := 0; i < len(rows) && err == nil; i++ {
		err = json.Unmarshal(rows[i].Value, &tables[i])
	}
	return tables, err
}

// FindRow is for [keelwright.Serve].
func (s *Store) FindRow(ctx context.Context) (found string, err error) {
	err = s.outsideWork(func(db sqlwork.Querier) (err error) {
		found, err = findRow(ctx, db, nil, describeTables)
		return err
	})
	return found, err
}

// findRow looks in the tables that a query describes, for a row of some slots or else of any.
func findRow(ctx context.Context, db sqlwork.Querier, slots []shard.Range, query string, args ...any) (string, error) {
	rows, err := sqlwork.ReadRows(ctx, db, query, args...)
	tables, err := decodeTables(rows, err)
	var found string
	for i := 0; i < len(tables) && found == "" && err == nil; i++ {
		found, err = tables[i].FindRow(ctx, db, string(rows[i].Key), slots...)
	}
	return found, err
}

// findUndeclared takes the names of the local tables, and the schemas of the store's search_path. It passes over the tables of the server, of
// extensions and of Keelwright, over partitions, which go with their parent, and over a neighbour's schema. That has another store, and
// nothing shows that this service uses it, as it would if that store were its former one.
const findUndeclared = `SELECT d.oid::regclass::text, '' FROM pg_class d JOIN pg_namespace n ON n.oid = d.relnamespace
	WHERE d.relkind IN ('r', 'p') AND NOT d.relispartition AND d.relpersistence <> 't'
	AND n.nspname NOT IN ('pg_catalog', 'information_schema') AND NOT starts_with(d.relname, 'keelwright_')
	AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = d.oid AND deptype = 'e')
	AND (n.nspname = current_schema() OR n.nspname = ANY ($1::text::name[]) OR n.oid IN (SELECT c.relnamespace FROM ` + shardedTables + `)
		OR NOT EXISTS (SELECT FROM pg_class WHERE relnamespace = n.oid AND relname = 'keelwright_claim'))
	AND NOT ARRAY[d.oid::regclass::text, n.nspname || '.' || d.relname, n.nspname || '.*'] && coalesce(%s::text[], '{}')
	AND d.oid NOT IN (SELECT c.oid FROM ` + shardedTables + `) ORDER BY 1`

// CheckDeclared implements [shard.Tables].
func (t *slotTx) CheckDeclared(ctx context.Context) error {
	found, err := t.Call(ctx, `SELECT '', CASE WHEN to_regprocedure('keelwright_local_tables()') IS NULL THEN 'NULL'
		ELSE 'keelwright_local_tables()' END FROM `+shardedTables+` LIMIT 1`)
	if len(found) == 0 || err != nil {
		return cmp.Or(err, errNoTables)
	}
	var path []shard.Row // within the work, it has only the store's schema
	if err := t.Outside(func(db sqlwork.Querier) (err error) {
		path, err = sqlwork.ReadRows(ctx, db, `SELECT '', current_schemas(false)::text`)
		return err
	}); err != nil {
		return err
	}
	undeclared, err := t.Call(ctx, fmt.Sprintf(findUndeclared, found[0].Value), string(path[0].Value))
	return cmp.Or(err, sqlwork.RefuseUndeclared(undeclared, "keelwright_slot", "keelwright_local_tables"))
}

// findTrigger passes over a trigger or a rule that names [moving], and tells whether it is deferred. Bits of a trigger's
// type stand for INSERT and DELETE, as do a rule's types 3 and 4.
const findTrigger = `SELECT name::text, deferred::text FROM (
	SELECT tgname, tgrelid, tgdeferrable, pg_get_triggerdef(g.oid) || prosrc FROM pg_trigger g JOIN pg_proc f ON f.oid = tgfoid
	WHERE NOT tgisinternal AND tgenabled <> 'D' AND tgtype & 12 <> 0 AND NOT starts_with(tgname, 'keelwright_')
	UNION ALL SELECT rulename, ev_class, false, pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_type IN ('3', '4') AND ev_enabled <> 'D'
	) AS found (name, target, deferred, source) WHERE strpos(source, '` + moving + `') = 0
	AND EXISTS (SELECT FROM ` + shardedTables + ` AND target IN (` + sharingRows + `)) ORDER BY found.deferred DESC, 1 LIMIT 1`

func (t *slotTx) triggered(ctx context.Context) (trigger string, written int64, _ error) {
	found, err := t.Call(ctx, findTrigger)
	if len(found) == 0 || err != nil {
		return "", 0, err
	} else if string(found[0].Value) == "true" { // it would run after the count
		return "", 0, keelwright.Decline("the deferrable trigger %.64q knows nothing of moves: "+
			"have it look at current_setting('%s', true)", found[0].Key, moving)
	}
	written, err = t.count(ctx, `pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + `+deletedRows,
		`oid = 'pg_largeobject_metadata'::regclass`)
	return string(found[0].Key), written, err
}

const deletedRows = `pg_stat_get_xact_tuples_deleted(oid)`

func (t *slotTx) Deleted(ctx context.Context) (int64, error) {
	return t.count(ctx, deletedRows, "false")
}

// count sums a figure of the work's over the application's tables, and any of the server's that a condition selects.
func (t *slotTx) count(ctx context.Context, figure, also string) (int64, error) {
	n, err := t.ReadNumber(ctx, `SELECT '', CASE WHEN current_setting('track_counts')::bool THEN sum(`+figure+`) ELSE -1 END::text
		FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' AND (relnamespace <> 'pg_catalog'::regnamespace OR `+also+`)`)
	if n < 0 {
		return 0, keelwright.Decline("it cannot check which rows a move writes until track_counts is on")
	}
	return n, err
}
