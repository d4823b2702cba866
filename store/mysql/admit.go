package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// XA PREPARE releases a shared lock, and an application releases a named one before others can see its changes.
const briefLock = "a shared or named lock would not be held until the outcome of a Keelwright transaction: write a row, or read it FOR UPDATE"

var (
	errBriefLock    = errors.New("mysql: " + briefLock)
	errOthersResult = errors.New("mysql: the connections in a Keelwright transaction share a session, whose ROW_COUNT(), FOUND_ROWS(), LASTVAL() or LAST_INSERT_ID() is not this one's: " +
		"use the statement's own result, or run both statements in one database transaction, inside the Keelwright transaction")
	errReadOnlySession = errors.New("mysql: a statement in a Keelwright transaction cannot make its session read-only: use BeginTx with ReadOnly")
)

var gate = sqlwork.Gate{Syntax: sqlwork.MariaDB, Words: []string{"share", "get_lock", "isolation", "only", "autocommit", "against", "unique_checks", "temporary"}}

func judge(t sqlwork.Tokens) error {
	switch {
	case t.Has("lock", "in", "share", "mode"), t.Has("for", "share"), t.Has("get_lock", "("):
		return errBriefLock
	case t.Has("transaction", "read", "only"), t.Has(",", "read", "only"), t.Has("tx_read_only", "="), t.Has("transaction_read_only", "="):
		return errReadOnlySession
	}
	// The server takes these, and applies them only after the work.
	for i, token := range t {
		switch {
		case token == "autocommit" && t.At(i+1) == "=" && t.Has("set") && !slices.Contains([]string{"1", "on", "true"}, t.At(i+2)):
			return errors.New("mysql: a statement in a Keelwright transaction cannot turn autocommit off: use BeginTx")
		case token == "isolation" && t.At(i+1) == "level":
			return sqlwork.CheckIsolation(t.At(i + 2))
		case (token == "tx_isolation" || token == "transaction_isolation") && t.At(i+1) == "=" && t.Has("set"):
			return sqlwork.CheckIsolation(strings.TrimPrefix(t.At(i+2), "'"))
		}
	}
	return checkBulk(t)
}

var errBulk = errors.New("mysql: a step or a joined call cannot turn unique_checks off, since a statement that failed could then undo earlier ones: leave it at 1")

// checkBulk keeps work out of InnoDB's bulk mode, in which an error empties each table that the transaction found empty.
// The store's connections begin with unique_checks on, whatever the application's have: the server is always allowed to check.
func checkBulk(t sqlwork.Tokens) error {
	for i, token := range t {
		if strings.TrimPrefix(token, "'") != "unique_checks" || t.At(i-1) == "@" && t.At(i-2) != "@" {
			continue
		}
		value := i + 2
		if t.At(i+1) == ":" {
			value++
		} else if t.At(i+1) != "=" || !t.Has("set") {
			continue
		}
		if !slices.Contains([]string{"1", "on", "true"}, t.At(value)) || !slices.Contains([]string{"", ",", ";", "for"}, t.At(value+1)) {
			return errBulk
		}
	}
	return nil
}

var mayInsert = regexp.MustCompile(`(?is)^(\s|(--|#)[^\n]*\n|/\*.*?\*/|set\s+statement\b.*?\bfor\b)*` +
	`(insert|replace|load|call|begin|execute|(update|select|do|set)\b.*last_insert_id\s*\(\s*[^\s)])`)

// checkResults refuses a statement that asks for the result of an earlier one, if the session does not have that.
func (w *work) checkResults(query string, from, previous sqlwork.Sender) error {
	if sqlwork.Mentions(query, "row_count", "rowcount", "found_rows", "last_insert_id", "identity") {
		t := gate.Scan(query)
		asksCount := t.Has("row_count", "(") || t.Has("sql", "%", "rowcount") || t.Has("found_rows", "(")
		asksID := t.Has("last_insert_id", "(", ")") || t.Has("@", "@", "last_insert_id") || t.Has("@", "@", "identity")
		// A compound statement may ask about one of its own.
		if t.At(0) != "begin" && (asksCount && (from != previous || from != w.sender) || asksID && !w.inserted[from]) {
			return errOthersResult
		}
	}
	if sqlwork.Mentions(query, "next", "lastval", "previous") {
		switch t := gate.Scan(query); {
		case t.Has("nextval", "("), t.Has("next", "value", "for"):
			w.drawer = from
		case w.drawer != from && (t.Has("lastval", "(") || t.Has("previous", "value", "for")):
			return errOthersResult
		}
	}
	if mayInsert.MatchString(query) {
		w.inserted[from], w.drawer = true, from
	}
	return w.setSender(from)
}

// setSender gives the session a connection's own LAST_INSERT_ID() and user variables, which any statement may change or read.
func (w *work) setSender(next sqlwork.Sender) error {
	if next != nil && w.sharing.passedOver[next.Loan] {
		return errPassedOver
	}
	last, lastSeat := w.sender, w.sharing.current
	if w.sender = next; next != nil {
		w.sharing.current = w.seatOf(next.Loan)
	}
	if last == nil || last == next && lastSeat == w.sharing.current {
		return nil
	}
	ctx, cancel := w.store.watch.Bound(context.Background())
	defer cancel()
	if last == next {
		return w.handOver(ctx, lastSeat)
	}
	var id uint64
	err := w.conn.QueryRowContext(ctx, fmt.Sprintf(`SELECT LAST_INSERT_ID(), LAST_INSERT_ID(%d) LIMIT 1`, w.insertIDs[next])).Scan(&id, new(any))
	if w.insertIDs[last] = id; err != nil {
		return err
	}
	return w.handOver(ctx, lastSeat)
}

// admit refuses what work cannot do as a session would. It also adds [Patiently], of which code that joins knows nothing.
func (w *work) admit(query, chosenIsolation string) (string, error) {
	ctx, cancel := w.store.watch.Bound(context.Background())
	defer cancel()
	w.pins.anyMode = w.pins.anyMode || sqlwork.Mentions(query, "sql_mode") && sqlwork.Mentions(query, "set")
	text, err := w.pins.check(ctx, query, func(t sqlwork.Tokens) error { return cmp.Or(judge(t), w.checkSearch(t), w.checkOwners(t)) }, gate.Words...)
	if err := cmp.Or(sqlwork.CheckIsolation(chosenIsolation), err); err != nil {
		return "", err
	}
	if !w.serial {
		w.admitted[query] = true
	}
	if text == query && sqlwork.Mentions(query, "skip") && !strings.Contains(query, Patiently) && gate.Scan(query).Has("skip", "locked") {
		text = Patiently + query
	}
	return text, nil
}

// judgeStep refuses what would let a step's handler upset the rest of the work.
func (w *work) judgeStep(t sqlwork.Tokens) error { return cmp.Or(checkBulk(t), w.checkOwners(t)) }

// checkAgain comes before the vote, since code may have been made after the work began.
func (w *work) checkAgain() error {
	c := w.store.catalog.Load()
	if c == w.catalog {
		return nil
	}
	for query := range w.admitted {
		if _, err := w.store.checkReach(c, query, w.pins.anyMode, judge, gate.Words...); err != nil {
			return err
		}
	}
	return nil
}
