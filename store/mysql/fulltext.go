package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// InnoDB adds a row to a full-text index only at the commit, so a search would miss what the application believes it has committed.
var errSearchesOwnWrite = errors.New("mysql: a full-text search cannot see text that its own Keelwright transaction has written: " +
	"search before the write, or after the outcome")

// checkSearch takes a statement, or code that it reaches. It refuses MATCH ... AGAINST if an earlier statement may have added rows to
// one of its tables, or assigned one of its columns.
func (w *work) checkSearch(search sqlwork.Tokens) error {
	var columns []string
	var before, ended sqlwork.Tokens // the statements of the same code that come before its last search, and before this token
	for i := range search {
		if search[i] == ";" {
			ended = search[:i]
		}
		if search[i] != "match" {
			continue
		}
		before = ended
		for j := range max(slices.Index(search[i:], "against"), 0) {
			if next := search[i+j+1]; next == "," || next == ")" || next == "against" && search[i+j] != ")" {
				columns = append(columns, search[i+j])
			}
		}
	}
	if columns == nil {
		return nil
	}
	checkWrite := func(t sqlwork.Tokens) error {
		changesText := t.Has("insert") || t.Has("replace", "into") || t.At(0) == "replace" ||
			t.Has("update") && slices.ContainsFunc(columns, func(column string) bool { return t.Has(column, "=") })
		for i, written := range targets(t) {
			if written && changesText && slices.ContainsFunc([]string{"from", "join", "update", ".", ","}, func(word string) bool { return search.Has(word, t[i]) }) {
				return errSearchesOwnWrite
			}
		}
		return nil
	}
	for earlier := range w.pins.sent {
		if _, err := w.store.checkReach(w.store.catalog.Load(), earlier, w.pins.anyMode, checkWrite, "insert", "replace", "update"); err != nil {
			return err
		}
	}
	return checkWrite(before)
}

// A rollback to a savepoint can leave a write's changes to a full-text index, for the commit to apply. It does so if the transaction
// had used another table before the savepoint, as the store's always have.
var errUndoesText = errors.New("mysql: a write that may have changed a full-text index cannot be rolled back by itself in a Keelwright transaction, " +
	"since the server would keep its change to the index: make that write after whatever may call for a rollback")

// anyColumn stands for all the columns of a table.
const anyColumn = "*"

// readIndexed fills in [schema.indexed].
func (found *schema) readIndexed(ctx context.Context, conn *sql.Conn, database string) error {
	var table, column string
	note := func() { found.indexed[table] = append(found.indexed[table], column) }
	in := fmt.Sprintf(` = _utf8mb4 X'%x'`, database)
	err := read(ctx, conn, clean, impatiently+`SELECT LOWER(table_name), LOWER(column_name) FROM information_schema.statistics
		WHERE table_schema`+in+` AND index_type = 'FULLTEXT'`, []any{&table, &column}, note)
	if err != nil || len(found.indexed) == 0 {
		return err
	}
	// An update may change a generated column without naming it, or add a row to the history.
	return read(ctx, conn, clean, impatiently+`SELECT LOWER(table_name), LOWER(column_name) FROM information_schema.columns
			WHERE table_schema`+in+` AND generation_expression <> ''
		UNION ALL SELECT LOWER(table_name), '' FROM information_schema.tables WHERE table_schema`+in+` AND table_type = 'SYSTEM VERSIONED'`,
		[]any{&table, &column}, func() {
			if columns, ok := found.indexed[table]; ok && (column == "" || slices.Contains(columns, column)) {
				found.indexed[table] = append(columns, anyColumn)
			}
		})
}

// changesIndex takes the statement that writes a table. Only an UPDATE of other columns is sure to leave a full-text index alone.
func (in *schema) changesIndex(table string, t sqlwork.Tokens, isView bool) bool {
	if in.cascades(in.aboveIndexed, table, t, isView) {
		return true
	}
	if in.indexed[table] == nil || !isView && onlyJoins(t, table) {
		return false
	}
	if isView || t.Has("insert") || t.Has("replace") || t.Has("delete") || t.Has("load") {
		return true
	}
	t = beforeWhere(t)
	return slices.ContainsFunc(in.indexed[table], func(column string) bool {
		return column == anyColumn || t.Has(column) || t.Has("'"+column) || in.code[sqlwork.TriggersOf+table].Has(column)
	})
}

// checkIndex takes a table that is written at t[i]. InnoDB keeps a transaction's changes to a full-text index in memory until
// the commit, so a part that is held across a restart commits without them. It also refuses a cascade that would spoil a history; see readTables.
func (w walk) checkIndex(at place, t sqlwork.Tokens, i int, isView bool) error {
	in, err := w.store.schema(w.catalog, at.database)
	if err != nil {
		return err
	}
	for i > 0 && t[i-1] != ";" {
		i--
	}
	t = restOfStatement(t, i)
	if in.cascades(in.aboveVersioned, at.name, t, isView) {
		return fmt.Errorf("mysql: this write to %s may cascade to a table that is versioned by transaction id, and the server does not record that of an XA transaction: "+
			"version that table by TIMESTAMP(6)", at.name)
	}
	if !in.changesIndex(at.name, t, isView) {
		return nil
	}
	if w.changesIndex = true; in.vouched[at.name] {
		return nil
	}
	return fmt.Errorf("mysql: this write to %s may change a FULLTEXT index, which would lose that change if the server restarted before the outcome: "+
		"keep the text in a table that is written outside Keelwright transactions, or if you rebuild the index after each restart or failover, put %s in the COMMENT of %[1]s",
		at.name, sqlwork.Trusted)
}

// checkUndo comes before a rollback to a savepoint.
func (p *pins) checkUndo() error {
	if p.changedIndex {
		return errUndoesText
	}
	return nil
}
