package mysql

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The application's connections share the work's one session, and its steps count as one more connection. One that is taken from the
// pool after another has gone back could have been the same, so it may use what that left. Two that are out at once could not.

var (
	errOthersSetting = errors.New("mysql: the connections in a Keelwright transaction share a session, and another one has changed a setting of it: " +
		"put the setting in the data source name, set it for one statement, or put it back before another connection runs a statement")
	errOthersState = errors.New("mysql: the connections in a Keelwright transaction share a session, and two of them at once use its user variables, " +
		"temporary tables or PREPAREs: use those on one connection, or in one database transaction")
	errOthersResult = errors.New("mysql: the connections in a Keelwright transaction share a session, whose ROW_COUNT(), FOUND_ROWS(), LASTVAL() or LAST_INSERT_ID() is not this one's: " +
		"use the statement's own result, or run both statements in one database transaction, inside the Keelwright transaction")
)

// sharing is what the work knows of those connections.
type sharing struct {
	sender sqlwork.Sender // of the last statement
	loan   *sqlwork.Loan  // likewise
	filler *sqlwork.Loan  // of the last one that may have filled the session

	insertIDs map[sqlwork.Sender]uint64 // of the senders before this one
	inserted  map[sqlwork.Sender]bool   // or may have
	drawer    sqlwork.Sender            // the last that may have drawn from a sequence
}

// overlaps reports whether a loan began before an earlier one, if any, had ended.
func overlaps(loan, earlier *sqlwork.Loan) bool {
	if earlier == nil || earlier == loan {
		return false
	}
	_, follows := loan.Follows(earlier)
	return !follows
}

// share comes before a statement with some traits. It gives the session the sender's own LAST_INSERT_ID(), which any code may read.
func (w *work) share(next sqlwork.Sender, found traits) error {
	s := &w.sharing
	last, lastLoan := s.sender, s.loan
	s.sender, s.loan = next, next.Loan
	if found&usesSession != 0 && overlaps(s.loan, s.filler) {
		return errOthersState
	}
	if found&fillsSession != 0 {
		s.filler = s.loan
	}
	if last == nil || last == next {
		return nil
	}
	ctx, cancel := w.store.watch.Bound(context.Background())
	defer cancel()
	var id uint64
	var settings string
	err := w.conn.QueryRowContext(ctx, fmt.Sprintf(`SELECT LAST_INSERT_ID(), LAST_INSERT_ID(%d), %s LIMIT 1`, s.insertIDs[next], w.store.flavor.settingsDigest())).
		Scan(&id, new(any), &settings)
	if s.insertIDs[last] = id; err == nil && settings != w.session.settings && overlaps(s.loan, lastLoan) {
		return errOthersSetting
	}
	return err
}

var mayInsert = regexp.MustCompile(`(?is)^(\s|(--|#)[^\n]*\n|/\*.*?\*/|set\s+statement\b.*?\bfor\b)*` +
	`(insert|replace|load|call|begin|execute|(update|select|do|set)\b.*last_insert_id\s*\(\s*[^\s)])`)

// checkResults refuses a statement that asks for the result of an earlier one, if the session does not have that.
func (s *sharing) checkResults(query string, from, previous sqlwork.Sender) error {
	if sqlwork.Mentions(query, "row_count", "rowcount", "found_rows", "last_insert_id", "identity") {
		t := syntax.Scan(query)
		asksCount := t.Has("row_count", "(") || t.Has("sql", "%", "rowcount") || t.Has("found_rows", "(")
		asksID := t.Has("last_insert_id", "(", ")") || t.Has("@", "@", "last_insert_id") || t.Has("@", "@", "identity")
		// A compound statement may ask about one of its own.
		if t.At(0) != "begin" && (asksCount && (from != previous || from != s.sender) || asksID && !s.inserted[from]) {
			return errOthersResult
		}
	}
	if sqlwork.Mentions(query, "next", "lastval", "previous") {
		switch t := syntax.Scan(query); {
		case t.Has("nextval", "("), t.Has("next", "value", "for"):
			s.drawer = from
		case s.drawer != from && (t.Has("lastval", "(") || t.Has("previous", "value", "for")):
			return errOthersResult
		}
	}
	if mayInsert.MatchString(query) {
		s.inserted[from], s.drawer = true, from
	}
	return nil
}
