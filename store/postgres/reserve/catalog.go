package reserve

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A table is what the server's catalog says of one of the application's tables.
type table struct {
	sql     string // its name, quoted and with its schema
	name    string // for people
	columns []column
	keys    [][]string // the columns of each unique index that covers all rows and has no expressions
	guarded bool       // something other than a column's type or NOT NULL could reject a row
	foreign []foreignKey

	// irregular names an index that can reject a row because of another, and by more than equal values in its columns.
	irregular string
}

// A foreignKey says that the columns From refer to the columns To of a table, whose name is quoted.
type foreignKey struct {
	Table    string
	From, To []string
}

// A column is also used for a custom statement's parameter.
type column struct {
	name     string
	oid      uint32 // of the type, or of a domain's base type
	baseType string // with no length or precision, since a cast to those would silently cut a value
	fullType string
	collate  string // a COLLATE clause, if the column takes some different texts to be equal
	numeric  bool
	notNull  bool
	filled   bool // it has a default
	serial   bool // and that is different for each row
	computed bool // it cannot be given a value
}

func describeTable(ctx context.Context, conn *pgx.Conn, name string) (*table, error) {
	t := &table{}
	var oid uint32
	err := conn.QueryRow(ctx, `SELECT c.oid, format('%I.%I', nspname, relname),
			CASE WHEN nspname = current_schema() THEN relname::text ELSE nspname || '.' || relname END,
			relkind = 'p' OR relispartition OR relhastriggers OR relhasrules OR relrowsecurity OR relchecks > 0 OR relhasindex
				OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '')
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE c.oid = to_regclass($1) AND relkind IN ('r', 'p') AND relpersistence = 'p'`, name).Scan(&oid, &t.sql, &t.name, &t.guarded)
	if err == pgx.ErrNoRows {
		return nil, fmt.Errorf("there is no table %q, or it is unlogged or a view", name)
	} else if err != nil {
		return nil, err
	}

	var c column
	rows, _ := conn.Query(ctx, `SELECT attname, coalesce(nullif(typbasetype, 0), atttypid),
			format_type(coalesce(nullif(typbasetype, 0), atttypid), -1), format_type(atttypid, atttypmod),
			coalesce((SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation
				WHERE oid = attcollation AND NOT collisdeterministic), ''),
			coalesce(nullif(typbasetype, 0), atttypid)::regtype = ANY ('{int2, int4, int8, numeric}'::regtype[]),
			attnotnull OR typnotnull, atthasdef OR attidentity <> '' OR typdefault IS NOT NULL,
			attidentity <> '' OR coalesce(pg_get_expr(adbin, adrelid) ~ 'nextval\(|uuid\w*\(\)', false), attgenerated <> '' OR attidentity = 'a'
		FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
		WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, oid)
	_, err = pgx.ForEachRow(rows, []any{&c.name, &c.oid, &c.baseType, &c.fullType, &c.collate, &c.numeric, &c.notNull, &c.filled, &c.serial, &c.computed}, func() error {
		t.columns = append(t.columns, c)
		return nil
	})
	if err != nil {
		return nil, err
	}

	rows, _ = conn.Query(ctx, `SELECT ARRAY(SELECT attname::text FROM pg_attribute
			WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1]) ORDER BY 1) AS key
		FROM pg_index WHERE indrelid = $1 AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL ORDER BY key`, oid)
	if t.keys, err = pgx.CollectRows(rows, pgx.RowTo[[]string]); err != nil {
		return nil, err
	}

	rows, _ = conn.Query(ctx, `SELECT format('%I.%I', nspname, relname),
			ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE attrelid = conrelid AND attnum = k) FROM unnest(conkey) AS k),
			ARRAY(SELECT (SELECT attname::text FROM pg_attribute WHERE attrelid = confrelid AND attnum = k) FROM unnest(confkey) AS k)
		FROM pg_constraint JOIN pg_class c ON c.oid = confrelid JOIN pg_namespace n ON n.oid = relnamespace
		WHERE conrelid = $1 AND contype = 'f' ORDER BY conname`, oid)
	if t.foreign, err = pgx.CollectRows(rows, pgx.RowToStructByPos[foreignKey]); err != nil {
		return nil, err
	}

	// The index may be on one partition. Only from version 15 on can nulls be equal in it.
	return t, conn.QueryRow(ctx, `SELECT coalesce(min(indexrelid::regclass::text), '') FROM pg_index i
		WHERE (indrelid = $1::oid OR indrelid IN (SELECT relid FROM pg_partition_tree($1::oid)))
		AND (indisexclusion OR indisunique AND (indpred IS NOT NULL OR indexprs IS NOT NULL OR (to_jsonb(i) ->> 'indnullsnotdistinct')::boolean
			OR indrelid <> $1::oid AND NOT (SELECT relispartition FROM pg_class WHERE oid = indexrelid)
			OR EXISTS (SELECT FROM unnest(indkey::int2[], indcollation::oid[]) AS k (attnum, coll)
				JOIN pg_attribute a ON a.attrelid = indrelid AND a.attnum = k.attnum JOIN pg_collation c ON c.oid = k.coll
				WHERE NOT collisdeterministic AND k.coll <> attcollation)))`, oid).Scan(&t.irregular)
}

// find returns the columns with the given names.
func (t *table) find(names ...string) (found []column, err error) {
	for n, name := range names {
		i := slices.IndexFunc(t.columns, func(c column) bool { return c.name == name })
		if i < 0 {
			return nil, fmt.Errorf("the table %s has no column %q", t.name, name)
		}
		if slices.Index(names, name) < n {
			return nil, fmt.Errorf("the column %s of %s is named twice", name, t.name)
		}
		found = append(found, t.columns[i])
	}
	return found, nil
}

// checkKey requires that the columns pick out at most one row.
func (t *table) checkKey(names []string) error {
	for _, key := range t.keys {
		if slices.Equal(key, slices.Sorted(slices.Values(names))) {
			return nil
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("the declaration for %s needs a Key", t.name)
	}
	list := strings.Join(names, ", ")
	return fmt.Errorf("(%s) is not a key of %s: run CREATE UNIQUE INDEX ON %s (%s)", list, t.name, t.sql, list)
}

// checkInsert requires that a row can be made from just these columns.
func (t *table) checkInsert(names []string) error {
	for _, c := range t.columns {
		switch given := slices.Contains(names, c.name); {
		case given && c.computed:
			return fmt.Errorf("the column %s of %s is generated, so leave it out of the declaration", c.name, t.name)
		case !given && c.notNull && !c.filled:
			return fmt.Errorf("the column %s of %s is NOT NULL and has no default, so add it to the declaration", c.name, t.name)
		}
	}
	return nil
}
