package mysql

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// An application releases a named lock before others can see its changes.
const namedLock = "a named lock would not be held until the outcome of a Keelwright transaction: write a row, or read it FOR UPDATE"

var (
	errNamedLock  = errors.New("mysql: " + namedLock)
	errSharedLock = errors.New("mysql: at READ COMMITTED the server releases a shared lock at the vote, and this statement may take one, " +
		"itself or in stored code that it names. Code that is built as it runs, or that the service's user may not see, counts as taking one. " +
		"Use FOR UPDATE, grant TRIGGER, SHOW VIEW and SELECT on what it uses, or leave the isolation level at the server's default")
	errAsksToShare     = errors.New("mysql: the server may release a shared lock at the vote, and this statement takes one, itself or in stored code that it names: use FOR UPDATE")
	errReadOnlySession = errors.New("mysql: a statement in a Keelwright transaction cannot make its session read-only: use BeginTx with ReadOnly")

	// In InnoDB's bulk mode an error empties each table that the transaction found empty. The store's connections begin with
	// unique_checks on, whatever the application's have: the server is always allowed to check.
	errBulk = errors.New("mysql: a step or a joined call cannot turn unique_checks off, or run stored code that names it, " +
		"since a statement that failed could then undo earlier ones: leave it at 1")
)

// admitStep refuses what would let a step's statement upset the rest of the work, and otherwise returns its traits.
func (w *work) admitStep(query string, from sqlwork.Sender) (traits, error) {
	own, stored, err := w.admit(query)
	if err == nil && (stored&loadsInBulk != 0 || own&loadsInBulk != 0 && !keepsUniqueChecks(syntax.Scan(query))) {
		err = errBulk
	}
	if err == nil && (own|stored)&asksToShare != 0 && !w.serial {
		err = errAsksToShare
	}
	if err == nil && w.store.flavor.mayLoseLocks(own|stored) && !w.serial {
		err = w.refuseUnread()
	}
	if err == nil {
		err = w.settle()
	}
	if err != nil {
		return 0, err
	}
	return own | stored, w.share(from, own|stored)
}

// refuseUnread has the store's later work begin with [lockingReads], if it may.
func (w *work) refuseUnread() error {
	switch {
	case w.isolation != "":
		return errSharedLock
	case w.session.asStatements:
		return errUnreadAsStatements
	case !w.store.runsUnread.Swap(true):
		slog.Warn("a step may run code that is built as it runs, or that the service's user may not see. " +
			"So that its shared locks last until the outcome, every read in a step now locks its rows")
	}
	return errUnread
}

// admitJoined also refuses what a joined call could do in a database of its own, and cannot here.
func (w *work) admitJoined(query string, from, previous sqlwork.Sender) (traits, error) {
	if err := cmp.Or(sqlwork.CheckIsolation(w.isolation), checkSettings(query), w.sharing.checkResults(query, from, previous)); err != nil {
		return 0, err
	}
	switch found, err := w.admitStep(query, from); {
	case err != nil:
		return 0, err
	case found&namesLocks != 0:
		return 0, errNamedLock
	case found&sharesLocks != 0 && !w.serial:
		return 0, errSharedLock
	default:
		return found, w.awaitTurn(query)
	}
}

// checkSettings refuses those that the server would take, and apply only after the work.
func checkSettings(query string) error {
	if !sqlwork.Mentions(query, "isolation", "only", "autocommit") {
		return nil
	}
	t := syntax.Scan(query)
	if t.Has("transaction", "read", "only") || t.Has(",", "read", "only") || t.Has("tx_read_only", "=") || t.Has("transaction_read_only", "=") {
		return errReadOnlySession
	}
	for i, token := range t {
		switch {
		case token == "autocommit" && t.At(i+1) == "=" && t.Has("set") && !isOn(t.At(i+2)):
			return errors.New("mysql: a statement in a Keelwright transaction cannot turn autocommit off: use BeginTx")
		case token == "isolation" && t.At(i+1) == "level":
			return sqlwork.CheckIsolation(t.At(i + 2))
		case (token == "tx_isolation" || token == "transaction_isolation") && t.At(i+1) == "=" && t.Has("set"):
			return sqlwork.CheckIsolation(strings.TrimPrefix(t.At(i+2), "'"))
		}
	}
	return nil
}

func isOn(value string) bool { return value == "1" || value == "on" || value == "true" }

// keepsUniqueChecks reports whether a statement that names that setting only reads it, or plainly turns it on.
func keepsUniqueChecks(t sqlwork.Tokens) bool {
	for i, token := range t {
		isSet := token == "unique_checks" && (t.At(i+1) == "=" || t.At(i+1) == ":") && t.Has("set")
		if isSet && !(isOn(t.At(i+2)) && slices.Contains([]string{"", ",", ";", "for"}, t.At(i+3))) {
			return false
		}
	}
	return !t.Has("execute")
}

// mayWrite reports whether a query may change a row. The server cannot make only some of a transaction read-only.
func (w *work) mayWrite(query string) bool {
	_, stored := w.survey.code.traitsOf(query)
	return stored&writes != 0 || sqlwork.Mentions(query, sqlwork.WriteWords...) && sqlwork.FindWrite(syntax.Scan(query)) != nil ||
		sqlwork.Mentions(query, "execute") && syntax.Scan(query).Has("execute")
}
