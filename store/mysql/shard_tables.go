// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// WithShardedTable declares a table whose rows belong to slots, and its column that holds each row's [keelwright.Slot]. That may be a
// generated column, and needs an index. Give this for every table that the [SlotCopier] moves. The store adds triggers that refuse
// a write to another shard's row, and compares each copy with its original.
func WithShardedTable(table, slotColumn string) Option {
	return func(s *settings) { s.sharded = append(s.sharded, shardedTable{table, slotColumn}) }
}

// WithLocalTables declares tables whose rows belong to no slot and stay where they are, such as a migration tool's, a
// copy of reference data, or another service's. No slot moves while the database has a table that is declared neither
// by this nor by [WithShardedTable].
func WithLocalTables(tables ...string) Option {
	return func(s *settings) { s.local = append(s.local, tables...) }
}

type shardedTable struct{ name, slot string }

var errNoTables = keelwright.Decline("its store was opened without mysql.WithShardedTable")

func backquote(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

// FindRow is for [keelwright.Serve].
func (s *Store) FindRow(ctx context.Context) (string, error) {
	for _, table := range s.sharded {
		found, err := s.findRow(ctx, table)
		unmigrated := number(err) == unknownTable || number(err) == unknownColumn
		if found != "" || err != nil && !unmigrated {
			return found, err
		}
	}
	return "", nil
}

func (s *Store) findRow(ctx context.Context, table shardedTable, slots ...shard.Range) (string, error) {
	columns, err := sqlwork.ReadRows(ctx, s.outcomes, `SELECT column_name, '' FROM information_schema.columns
		WHERE table_schema = DATABASE() AND table_name = ? AND (column_key = 'PRI' OR ordinal_position = 1)
		ORDER BY ordinal_position`, table.name)
	if err != nil {
		return "", err
	}
	key := "CONCAT_WS(' ', ''"
	for _, column := range columns {
		key += ", CAST(" + backquote(string(column.Key)) + " AS BINARY)"
	}
	return table.describe().FindRow(ctx, s.outcomes, "SUBSTRING("+key+"), 2)", slots...)
}

func (t shardedTable) describe() sqlwork.Table {
	return sqlwork.Table{Name: t.name, From: backquote(t.name) + " AS t", Slot: "t." + backquote(t.slot)}
}

// CheckDeclared implements [shard.Tables].
func (t *slotTx) CheckDeclared(ctx context.Context) error {
	s := t.work.store
	if len(s.sharded) == 0 {
		return errNoTables
	}
	tables, err := sqlwork.ReadRows(ctx, s.outcomes, `SELECT table_name, IF(@@lower_case_table_names = 0, '', 'any case')
		FROM information_schema.tables WHERE table_schema = DATABASE() AND LEFT(table_name, 11) <> 'keelwright_'
		AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED') ORDER BY 1 LIMIT 1000000`)
	declared := slices.Clone(s.local)
	for _, table := range s.sharded {
		declared = append(declared, table.name)
	}
	undeclared := slices.DeleteFunc(tables, func(table shard.Row) bool {
		return slices.ContainsFunc(declared, func(name string) bool {
			return name == string(table.Key) || len(table.Value) > 0 && strings.EqualFold(name, string(table.Key))
		})
	})
	return cmp.Or(err, sqlwork.RefuseUndeclared(undeclared, "mysql.WithShardedTable", "WithLocalTables"))
}

// referrersOf returns the foreign keys to a table from every database of the server. The server neither counts their actions nor runs triggers for them.
func (s *Store) referrersOf(ctx context.Context, table shardedTable) (all []sqlwork.Referrer, _ error) {
	rows, err := s.outcomes.QueryContext(ctx, `SELECT table_schema = DATABASE(), table_schema, table_name, ordinal_position, column_name, referenced_column_name
		FROM information_schema.key_column_usage WHERE referenced_table_schema = DATABASE() AND referenced_table_name = ?
		ORDER BY table_schema, table_name, constraint_name, ordinal_position`, table.name)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var isLocal bool
		var database, name, own, other string
		var position int
		if err := rows.Scan(&isLocal, &database, &name, &position, &own, &other); err != nil {
			return nil, err
		}
		if position == 1 {
			r := sqlwork.Referrer{Name: name, Join: backquote(database) + "." + backquote(name) + " AS r ON TRUE", Slot: "NULL",
				Index: " STRAIGHT_JOIN " + backquote(table.name) + " AS k ON TRUE"}
			if !isLocal {
				r.Name = database + "." + name
			} else if i := slices.IndexFunc(s.sharded, func(t shardedTable) bool { return strings.EqualFold(t.name, name) }); i >= 0 {
				r.Slot = "r." + backquote(s.sharded[i].slot)
			}
			all = append(all, r)
		}
		all[len(all)-1].Join += " AND r." + backquote(own) + " = t." + backquote(other)
		all[len(all)-1].Index += " AND k." + backquote(other) + " = t." + backquote(other)
	}
	return all, rows.Err()
}

func (t *slotTx) Call(ctx context.Context, query string, args ...any) ([]shard.Row, error) {
	rows, err := t.Query(ctx, t.work.store.own+query, args...)
	if isLasting(err) {
		return nil, keelwright.Decline("%v", err)
	}
	return rows, err
}

func (t *slotTx) Tables(ctx context.Context) (tables []sqlwork.Table, _ error) {
	s := t.work.store
	if len(s.sharded) == 0 {
		return nil, errNoTables
	}
	for _, table := range s.sharded {
		// Columns go by their names, since shards may have them in different orders.
		columns, err := sqlwork.ReadRows(ctx, s.outcomes, `SELECT column_name, data_type FROM information_schema.columns
			WHERE table_schema = DATABASE() AND table_name = ? ORDER BY CAST(column_name AS BINARY)`, table.name)
		if err != nil {
			return nil, err
		}
		values := []string{fmt.Sprintf("X'%x'", table.name)}
		for _, column := range columns {
			values = append(values, `IFNULL(UNHEX(SHA2(CAST(`+exactly(column)+` AS BINARY), 256)), X'00')`)
		}
		hash := `CAST(CONV(LEFT(SHA2(CONCAT(` + strings.Join(values, ", ") + `), 256), 15), 16, 10) AS UNSIGNED)`
		referrers, err := s.referrersOf(ctx, table)
		if err != nil {
			return nil, err
		}
		described := table.describe()
		described.Hash, described.Referrers = hash, referrers
		tables = append(tables, described)
	}
	return tables, nil
}

// exactly takes a column's name and type. It returns SQL whose text says all of the value, whatever the session's time zone.
func exactly(column shard.Row) string {
	name := backquote(string(column.Key))
	switch string(column.Value) {
	case "float": // which is printed with six digits
		return name + " * 1e0"
	case "timestamp":
		return "UNIX_TIMESTAMP(" + name + ")"
	}
	return name
}

func (t *slotTx) Deleted(ctx context.Context) (int64, error) {
	return t.ReadNumber(ctx, `SHOW SESSION STATUS LIKE 'Handler_delete'`)
}
