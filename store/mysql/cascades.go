package mysql

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// ancestors are the tables from which foreign keys may carry a write to certain others.
type ancestors map[string]ancestor

type ancestor struct {
	byDelete bool
	columns  []string // by which an update may
}

type foreignKey struct {
	child, parent      string
	onDelete, onUpdate bool     // it changes the child
	columns            []string // of the parent
}

// readCascades finds the ancestors of the tables that have a full-text index, or are versioned by transaction id.
func (found *schema) readCascades(ctx context.Context, conn *sql.Conn, database string) error {
	if len(found.indexed) == 0 && len(found.versionedByID) == 0 {
		return nil
	}
	in := fmt.Sprintf(` = _utf8mb4 X'%x'`, database)
	var table, name, column string
	changesItself := map[[2]string]bool{}
	err := read(ctx, conn, clean, impatiently+`SELECT LOWER(table_name), LOWER(column_name) FROM information_schema.columns
		WHERE table_schema`+in+` AND (generation_expression <> '' OR extra LIKE '%on update%')`,
		[]any{&table, &column}, func() { changesItself[[2]string{table, column}] = true })
	if err != nil {
		return err
	}
	var key foreignKey
	referenced := map[[2]string][]string{}
	err = read(ctx, conn, clean, impatiently+`SELECT LOWER(table_name), constraint_name, LOWER(referenced_table_name), LOWER(referenced_column_name)
		FROM information_schema.key_column_usage WHERE table_schema`+in+` AND referenced_column_name IS NOT NULL`,
		[]any{&table, &name, &key.parent, &column}, func() {
			if changesItself[[2]string{key.parent, column}] {
				column = anyColumn
			}
			referenced[[2]string{table, name}] = append(referenced[[2]string{table, name}], column)
		})
	if err != nil {
		return err
	}
	var keys []foreignKey
	err = read(ctx, conn, clean, impatiently+`SELECT LOWER(table_name), constraint_name, LOWER(referenced_table_name),
		delete_rule IN ('CASCADE', 'SET NULL'), update_rule IN ('CASCADE', 'SET NULL') FROM information_schema.referential_constraints WHERE constraint_schema`+in,
		[]any{&key.child, &name, &key.parent, &key.onDelete, &key.onUpdate}, func() {
			if key.columns = referenced[[2]string{key.child, name}]; key.columns == nil {
				key.columns = []string{anyColumn}
			}
			keys = append(keys, key)
		})
	for table := range found.indexed {
		found.aboveIndexed.add(table, keys)
	}
	for table := range found.versionedByID {
		found.aboveVersioned.add(table, keys)
	}
	return err
}

// add notes the ancestors of a table.
func (a ancestors) add(table string, keys []foreignKey) {
	for _, key := range keys {
		if key.child != table || !key.onDelete && !key.onUpdate {
			continue
		}
		parent, isKnown := a[key.parent]
		if parent.byDelete = parent.byDelete || key.onDelete; key.onUpdate {
			parent.columns = append(parent.columns, key.columns...)
		}
		if a[key.parent] = parent; !isKnown {
			a.add(key.parent, keys)
		}
	}
}

// cascades takes the statement that writes a table. It may cascade only if it deletes a row, or assigns a column that a key refers to.
func (in *schema) cascades(from ancestors, table string, t sqlwork.Tokens, isView bool) bool {
	a, ok := from[table]
	if !ok || isView { // t is then the view's own query
		return ok
	}
	if onlyJoins(t, table) {
		return false
	}
	for i, token := range t {
		if a.byDelete && (token == "delete" || token == "replace" && t.At(i+1) != "(") {
			return true
		}
	}
	start := slices.Index(t, "set")
	if t.Has("duplicate", "key", "update") {
		start = slices.Index(t, "duplicate")
	} else if !t.Has("update") || start < 0 {
		return false
	} else {
		t = beforeWhere(t)
	}
	triggers := in.code[sqlwork.TriggersOf+table]
	return slices.ContainsFunc(a.columns, func(column string) bool {
		return column == anyColumn || slices.ContainsFunc([]string{column, "'" + column}, func(name string) bool {
			rest := t[min(start, len(t)):]
			return rest.Has(name, "=") || rest.Has(name, ":") || triggers.Has("new", ".", name, "=") || triggers.Has("new", ".", name, ":") ||
				triggers.Has("new", ".", name) && triggers.Has("call") // which may have an OUT parameter
		})
	})
}

// beforeWhere cuts off the part of an UPDATE in which nothing is assigned.
func beforeWhere(t sqlwork.Tokens) sqlwork.Tokens {
	depth := 0
	for i, token := range t {
		if token == "(" {
			depth++
		} else if token == ")" {
			depth--
		} else if token == "where" && depth == 0 && endsTables(t, i) {
			return t[:i]
		}
	}
	return t
}

// onlyJoins reports whether a statement is sure to write only to other tables: it is DELETE other FROM, or an UPDATE
// whose every assignment is other.column = value.
func onlyJoins(t sqlwork.Tokens, table string) bool {
	name := func(i int) string { return strings.TrimPrefix(t.At(i), "'") }
	own := []string{table, "low_priority", "quick", "ignore", "history"} // its aliases, and what is no table's name
	for i := range t {
		switch {
		case name(i) != table:
		case slices.Contains([]string{"partition", "for", ")", "="}, t.At(i+1)): // the alias comes later
			return false
		case t.At(i+1) == "as":
			own = append(own, name(i+2))
		default:
			own = append(own, name(i+1))
		}
	}
	if t.At(0) != "update" {
		return t.At(0) == "delete" && t.At(2) == "from" && !slices.Contains(own, name(1))
	}
	depth, inSet := 0, false
	for i, token := range beforeWhere(t) {
		switch {
		case token == "(":
			depth++
		case token == ")":
			depth--
		case depth == 0 && (token == "set" && endsTables(t, i) || inSet && token == ","):
			if inSet = true; t.At(i+2) != "." || t.At(i+4) != "=" || slices.Contains(own, name(i+1)) {
				return false
			}
		}
	}
	return inSet
}
