// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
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

type shardedTable struct{ name, slot string }

var errNoTables = keelwright.Decline("its store was opened without mysql.WithShardedTable")

func backquote(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

// guardPrefix begins the names of the triggers. Their shared locks need not outlast the vote: see [slotTx.Drain].
const guardPrefix = "keelwright_slot_guard_"

// guardedRows are the versions of a row that each event has.
var guardedRows = map[string][]string{"INSERT": {"NEW"}, "UPDATE": {"OLD", "NEW"}, "DELETE": {"OLD"}}

// guard returns a trigger that shares a row's slot as the fence does, so that closing the slot waits for the writer.
func (t shardedTable) guard(event string) (prefix, statement string) {
	prefix = fmt.Sprintf("%s%.8x", guardPrefix, sha256.Sum256(fmt.Append(nil, t, event)))
	// The rest of the name is random, since a table that a migration has renamed keeps its triggers.
	statement = fmt.Sprintf("CREATE TRIGGER %s_%08x AFTER %s ON %s FOR EACH ROW BEGIN DECLARE found_phase INT;", prefix, rand.Uint32(), event, backquote(t.name))
	for _, row := range guardedRows[event] {
		statement += fmt.Sprintf(`
	IF %[1]s IS NOT NULL THEN
		SELECT COALESCE(MAX(ASCII(SUBSTRING(value, 2))), 0) INTO found_phase FROM keelwright_claim
			WHERE k = CONCAT(X'%[2]x', UNHEX(LPAD(HEX(%[1]s + 0), 4, '0'))) LOCK IN SHARE MODE;
		IF found_phase IN (%[3]d, %d) THEN
			SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = %d, MESSAGE_TEXT = '%s';
		ELSEIF found_phase <> %d THEN
			SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = '%s';
		END IF;
	END IF;`, row+"."+backquote(t.slot), sqlwork.SlotPrefix, shard.Closed, shard.Drained, lockWaitTimeout, sqlwork.Moving, shard.Open, sqlwork.NotOurs)
	}
	return prefix, statement + " END"
}

// GuardRows is for [keelwright.Serve].
func (s *Store) GuardRows(ctx context.Context) error {
	if len(s.sharded) == 0 {
		return shard.NothingToGuard{Decline: errNoTables}
	}
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	var missing error
	for _, table := range s.sharded {
		if err := s.guardTable(ctx, table); isConflict(err) {
			return sqlwork.ErrTableKept
		} else if isLasting(err) {
			declined := keelwright.Decline("it cannot add triggers to %s: %v", table.name, err)
			if n := number(err); n != unknownTable && n != unknownColumn {
				return declined
			}
			missing = shard.NothingToGuard{Decline: declined}
		} else if err != nil {
			return err
		}
	}
	if missing == nil {
		s.ownsGuards.Store(true)
	}
	return missing
}

// isLasting reports whether an error says that a table, a column or a privilege is missing.
func isLasting(err error) bool {
	const needsSuper = 1419
	n := number(err)
	return n == tableDenied || n == unknownColumn || n == columnDenied || n == unknownTable || n == needsSuper
}

// guardTable also replaces other users' triggers, the first time, since a trigger fails once its user has been dropped.
func (s *Store) guardTable(ctx context.Context, table shardedTable) error {
	has, err := sqlwork.ReadRows(ctx, s.outcomes, `SELECT trigger_name, IF(definer = CURRENT_USER(), '', definer) FROM information_schema.triggers
		WHERE event_object_schema = DATABASE() AND event_object_table = ? AND trigger_name LIKE '`+guardPrefix+`%'`, table.name)
	isReplaced := func(r shard.Row) bool { return len(r.Value) > 0 && !s.ownsGuards.Load() }
	for event := range guardedRows {
		prefix, statement := table.guard(event)
		if err == nil && !slices.ContainsFunc(has, func(r shard.Row) bool { return strings.HasPrefix(string(r.Key), prefix) && !isReplaced(r) }) {
			err = s.alter(ctx, statement) // which waits for every transaction that has used the table
		}
	}
	for _, r := range has {
		if err == nil && isReplaced(r) {
			err = s.alter(ctx, `DROP TRIGGER IF EXISTS `+backquote(string(r.Key)))
		}
	}
	return err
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
		tables = append(tables, sqlwork.Table{Name: table.name, From: backquote(table.name) + " AS t", Slot: "t." + backquote(table.slot), Hash: hash, Referrers: referrers})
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
