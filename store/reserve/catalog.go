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
}

// A column is also used for a custom statement's parameter.
type column struct {
	name     string
	oid      uint32 // of the type, or of a domain's base type
	baseType string // with no length or precision, since a cast to those would silently cut a value
	fullType string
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
			coalesce(nullif(typbasetype, 0), atttypid)::regtype = ANY ('{int2, int4, int8, numeric}'::regtype[]),
			attnotnull OR typnotnull, atthasdef OR attidentity <> '' OR typdefault IS NOT NULL,
			attidentity <> '' OR coalesce(pg_get_expr(adbin, adrelid) ~ 'nextval\(|uuid\w*\(\)', false), attgenerated <> '' OR attidentity = 'a'
		FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
		WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, oid)
	_, err = pgx.ForEachRow(rows, []any{&c.name, &c.oid, &c.baseType, &c.fullType, &c.numeric, &c.notNull, &c.filled, &c.serial, &c.computed}, func() error {
		t.columns = append(t.columns, c)
		return nil
	})
	if err != nil {
		return nil, err
	}

	rows, _ = conn.Query(ctx, `SELECT ARRAY(SELECT attname::text FROM pg_attribute
			WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1]) ORDER BY 1) AS key
		FROM pg_index WHERE indrelid = $1 AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL ORDER BY key`, oid)
	t.keys, err = pgx.CollectRows(rows, pgx.RowTo[[]string])
	return t, err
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
