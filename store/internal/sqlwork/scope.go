package sqlwork

import (
	"errors"
	"slices"
)

var (
	errNeedsTx      = errors.New("a savepoint or a cursor needs a database transaction: begin one first")
	errOurSavepoint = errors.New("the savepoint named keelwright is Keelwright's own: choose another name")
	errReadOnly     = errors.New("a read-only database transaction in a Keelwright transaction can run only queries: begin it without ReadOnly")
)

// checkScope refuses a statement that the application's transaction, or the lack of one, would stop in a database of its
// own. The server would let it through, since it sees only the work's.
func (s *Session) checkScope(in *tx, query string) error {
	mustOnlyRead := in != nil && in.readOnly && s.dialect.ReadOnly == ""
	if !mustOnlyRead && !Mentions(query, "savepoint", "rollback", "release", "declare") {
		return nil
	}
	t := s.dialect.Syntax.Scan(query)
	isSavepoint := t.At(0) == "savepoint" || t.At(0) == "release" || t.At(0) == "rollback" && t.Has("to")
	switch {
	case in == nil && (isSavepoint || t.At(0) == "declare" && !t.Has("with", "hold")):
		return errNeedsTx
	case isSavepoint && t.Has("keelwright"):
		return s.fail(errOurSavepoint)
	case isSavepoint:
		in.nested = true
	case !mustOnlyRead:
	case t.Has("for", "update"), !slices.Contains([]string{"select", "with", "(", "show", "explain", "set"}, t.At(0)):
		return errReadOnly
	}
	return nil
}
