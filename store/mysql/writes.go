package mysql

import (
	"context"
	"database/sql"
	"regexp"
	"slices"
)

// A write locks each row that it matches or reads, even one that it leaves as it was, and a restart frees those (lost_locks.go).
// The server says only how many rows were changed. So a write counts as having locked others, unless its form rules that out.
type writeForm int

const (
	anyWrite   writeForm = iota
	wholeRows            // it inserts the rows that it lists, or deletes all that it matches in one table
	loneUpsert           // it inserts one row, or else updates the row that has its key
)

// nextRow matches between two rows of values, also with a comment there.
var nextRow = regexp.MustCompile(`(?i)\)` + blanks + `([-/#*]|,` + blanks + `([-/#*(]|row))`)

// formOf goes by a statement's words, as its traits do, so a mistake can only give anyWrite.
func formOf(statement string, own traits) writeForm {
	w := wordsOf(statement)
	if !isSingle(statement) || slices.ContainsFunc([]string{"select", "table", "ignore", "using"}, func(word string) bool { return w[word] }) {
		return anyWrite
	}
	switch verb := verbOf(statement); {
	case verb == "delete" && syntax.Scan(statement).At(1) == "from", verb == "insert" && !w["duplicate"]:
		return wholeRows
	case verb == "insert" && own&asksForLast == 0 && !nextRow.MatchString(statement):
		return loneUpsert
	}
	return anyWrite
}

// With clientFoundRows, an upsert that changes nothing has the same result as one that inserts. But it has looked its row up, which
// the server counts. So the vote compares that count with the one from before the first upsert.
type lookups struct {
	isCounting bool
	explained  int64 // the first count, and one for each upsert that has changed the row that it found
}

func countLookups(total *int64) step {
	var count int64
	return step{text: `SHOW SESSION STATUS WHERE variable_name IN ('Handler_read_key', 'Handler_read_rnd')`,
		columns: []any{new(sql.RawBytes), &count}, each: func() { *total += count }}
}

// beforeWrite takes that first count. If it fails, the upsert counts as any other write.
func (t *transaction) beforeWrite(ctx context.Context, query string, args []any) {
	if !t.store.countsFound || t.lookups.isCounting {
		return
	}
	if found := t.survey.judge(query); found.write != loneUpsert || !found.isPlain || found.own&fillsSession != 0 {
		return
	}
	// The server also counts the lookups in its catalog and its statistics as it first uses a table, so it makes those now.
	if _, err := t.conn.ExecContext(ctx, "EXPLAIN "+query, args...); err == nil {
		t.lookups.explained = 0
		t.lookups.isCounting = t.run(ctx, countLookups(&t.lookups.explained)) == nil
	}
}

// checkLookups takes the second count, before the store makes lookups of its own.
func (t *transaction) checkLookups(ctx context.Context) {
	var total int64
	if t.lookups.isCounting && (t.run(ctx, countLookups(&total)) != nil || total > t.lookups.explained) {
		t.allTraits |= locksRows
	}
	t.lookups.isCounting = false
}

// showsChange reports whether a write has changed every row that it locked, or the vote will find out.
func (t *transaction) showsChange(form writeForm, result any) bool {
	counted, ok := result.(sql.Result)
	if !ok || form == anyWrite {
		return false
	}
	rows, err := counted.RowsAffected()
	if form == loneUpsert && rows == 2 {
		t.lookups.explained++
	} else if form == loneUpsert && t.store.countsFound {
		return t.lookups.isCounting
	}
	return err == nil && rows > 0
}
