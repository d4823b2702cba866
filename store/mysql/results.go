package mysql

import (
	"context"
	"errors"
	"slices"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// What [pins] send before a statement must not replace a result that the application may yet ask for. Every statement replaces
// ROW_COUNT(), one that uses a table replaces the warnings, and a SELECT that succeeds replaces FOUND_ROWS().

var errLostCount = errors.New("mysql: the store's own queries have replaced FOUND_ROWS(): ask for it straight after the SELECT, or give that SQL_CALC_FOUND_ROWS")

// asksAside reports whether the question before a statement has to use another connection. If not, it notes what that costs.
func (p *pins) asksAside(query string, r *reach) bool {
	p.counting = p.counting || r.counts
	usesTables := len(r.objects) > 0 || sqlwork.Mentions(query, "from", "update", "into")
	aside := r.asksForResult || p.counting || !usesTables
	hasOwnCount := r.selects || !r.wasRead && sqlwork.Mentions(query, "select", "show")
	p.lostCount = (p.lostCount || !aside) && !hasOwnCount
	return aside
}

// selects reports whether some code has a query that gives FOUND_ROWS() a value, which a subquery does not.
func selects(t sqlwork.Tokens) bool {
	depth := 0
	for i, token := range t {
		switch {
		case token == "(" && beginsStatement(t, i) && t.At(i+1) == "select", depth == 0 && (token == "select" || token == "show"):
			return true
		case token == "(":
			depth++
		case token == ")":
			depth--
		}
	}
	return runsUnread(t)
}

// clearErrors replaces the error of [object.open]. To prepare a query that uses a table does that, and leaves FOUND_ROWS() alone.
func (p *pins) clearErrors(ctx context.Context) error {
	statement, err := p.conn.PrepareContext(ctx, `SELECT 1 FROM (SELECT 1) AS one`)
	if err != nil {
		return err
	}
	return statement.Close()
}

// asksOnlyForCount reports whether a statement reads FOUND_ROWS(), and is not a compound one that may have a count of its own.
func asksOnlyForCount(query string) bool {
	if !sqlwork.Mentions(query, "found_rows") {
		return false
	}
	t := gate.Scan(query)
	i := slices.Index(t, "found_rows")
	return i >= 0 && t.At(i+1) == "(" && !t[:i].Has(";")
}

// asksForResult reports whether some code may ask for the ROW_COUNT() or the warnings of the statement that came before it.
func asksForResult(t sqlwork.Tokens) bool {
	var writing, hasItsOwn, isBranch bool
	for i, token := range t {
		if !hasItsOwn && readsResult(t, i) {
			return true
		}
		switch before := t.At(i - 1); token {
		case "insert", "replace", "update", "delete":
			writing = writing || slices.Contains([]string{"", ";", "begin", "atomic", "then", "else", "do", "loop", "repeat"}, before)
		case "then", "do", "loop", "handler", "leave", "return":
			isBranch = true
		case "end", "else", "elseif", "when":
			hasItsOwn = hasItsOwn && before != ";"
		case ";":
			if writing && !isBranch {
				return false
			}
			writing, hasItsOwn = false, hasItsOwn || writing
		}
	}
	return false
}

func readsResult(t sqlwork.Tokens, i int) bool {
	switch after := t.At(i + 1); t[i] {
	case "row_count":
		return after == "(" || t.At(i-1) == "="
	case "show":
		return after == "warnings" || after == "errors" || after == "count"
	case "get": // a handler asks about its own condition
		return (after == "diagnostics" || after == "current") && !t[:i].Has("handler")
	}
	return t[i] == "warning_count" || t[i] == "error_count"
}
