package sqlwork

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
)

// NoteRows returns the rows of keelwright_claim for an [api.Notebook], given the server's format for bytes. They are in
// the order of their keys, so that two inserts cannot deadlock.
func NoteRows(notes map[keelwright.ClaimKey][]byte, bytesFormat string) string {
	var rows []string
	for _, key := range slices.SortedFunc(maps.Keys(notes), func(a, b keelwright.ClaimKey) int { return bytes.Compare(a[:], b[:]) }) {
		rows = append(rows, fmt.Sprintf("("+bytesFormat+", "+bytesFormat+", %d)", key[:], notes[key], Undated(api.ForGood)))
	}
	return strings.Join(rows, ", ")
}

// InsertNotes is the statement of PostgreSQL's stores. It waits only briefly for a lock, since maintenance may have the table.
func InsertNotes(schema string, notes map[keelwright.ClaimKey][]byte) string {
	return fmt.Sprintf(`SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL synchronous_commit = on; SET LOCAL lock_timeout = '1s';
		INSERT INTO %s.keelwright_claim VALUES %s ON CONFLICT DO NOTHING`, schema, NoteRows(notes, `pg_catalog.decode('%x', 'hex')`))
}
