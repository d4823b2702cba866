package mysql

import (
	"errors"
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
