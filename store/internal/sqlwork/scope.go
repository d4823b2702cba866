package sqlwork

import (
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
)

var (
	errNeedsTx      = needsTx{}
	errOurSavepoint = errors.New("a savepoint whose name begins with keelwright is Keelwright's own: choose another name")
	errReadOnly     = errors.New("a read-only database transaction in a Keelwright transaction can run only queries that do not write: begin it without ReadOnly")
)

// needsTx has the code that PostgreSQL would give, by which an application knows that it may go on.
type needsTx struct{}

func (needsTx) Error() string {
	return "a savepoint or a cursor needs a database transaction: begin one first"
}
func (needsTx) SQLState() string { return "25P01" }

// checkScope refuses a statement that the application's transaction, or the lack of one, would stop in a database of its
// own. The server would let it through, since it sees only the work's.
func (s *Session) checkScope(in *tx, query string) error {
	mustOnlyRead := in != nil && in.readOnly && s.dialect.Commits == nil
	if !mustOnlyRead && !Mentions(query, "savepoint", "rollback", "release", "declare") {
		return nil
	}
	t := s.dialect.Syntax.Scan(query)
	isSavepoint := t.At(0) == "savepoint" || t.At(0) == "release" || t.At(0) == "rollback" && t.Has("to")
	switch {
	case in == nil && (isSavepoint || t.At(0) == "declare" && !t.Has("with", "hold")):
		return errNeedsTx
	case isSavepoint && slices.ContainsFunc(t, func(token string) bool { return strings.HasPrefix(token, "keelwright") }):
		return s.fail(errOurSavepoint)
	case isSavepoint:
		in.nested = true
	case !mustOnlyRead:
	case t.Has("for", "update"), !slices.Contains([]string{"select", "with", "values", "(", "show", "explain", "describe", "desc", "set"}, t.At(0)),
		s.dialect.WritesUnchecked(query):
		return errReadOnly
	}
	return nil
}

// WriteWords has a word of all that [FindWrite] finds.
var WriteWords = []string{"insert", "replace", "update", "delete", "merge"}

// ErrWrites is what [FindWrite] returns.
var ErrWrites = errors.New("it writes")

// FindWrite looks for a statement that changes rows. The same words are also the names of functions, and of columns if they were quoted.
func FindWrite(t Tokens) error {
	for i, token := range t {
		before, after := t.At(i-1), t.At(i+1)
		isName := slices.Contains([]string{".", ",", "as", "select", "where", "and", "or", "by"}, before) || slices.Contains([]string{"", ";", ",", ")", "=", "as"}, after) ||
			after == "(" && token != "update" || after == "from" && token != "delete"
		if !slices.Contains(WriteWords, token) || isName {
			continue
		}
		rest := t[i:]
		if end := slices.Index(rest, ";"); end >= 0 {
			rest = rest[:end]
		}
		if token != "update" || rest.Has("set") { // or else it is FOR UPDATE
			return ErrWrites
		}
	}
	return nil
}

// CheckLevel refuses a transaction that asks for more than READ COMMITTED.
func CheckLevel(level sql.IsolationLevel) error {
	if level <= sql.LevelReadCommitted {
		return nil
	}
	return fmt.Errorf("the work of a Keelwright transaction runs at READ COMMITTED, and cannot give %v: "+
		"lock the rows that you read instead", level)
}

// CheckIsolation takes the level that the application's own connections get by default, or "" if none was chosen.
func CheckIsolation(level string) error {
	if level == "" || strings.HasPrefix(strings.ToLower(level), "read") {
		return nil
	}
	return fmt.Errorf("the work of a Keelwright transaction runs at READ COMMITTED, and the application, the connection string, the role or the server asks for the isolation level %s: "+
		"lock the rows that you read, and then ask for READ COMMITTED there or in the connection string", level)
}
