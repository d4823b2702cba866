package mysql

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// What [pins] send before a statement must not replace a result that the application may yet ask for. Every statement replaces
// ROW_COUNT(), one that uses a table replaces the warnings, and a SELECT that succeeds replaces FOUND_ROWS().

var errLostCount = errors.New("mysql: the store's own queries have replaced FOUND_ROWS(): ask for it straight after the SELECT, or give that SQL_CALC_FOUND_ROWS")

// A count is what the application's session would have for FOUND_ROWS().
type count struct {
	exists   bool  // the transaction may have had a query
	replaced bool  // by the store's question
	was      int64 // before that, or unknownCount
}

const unknownCount = -1

// noteResults takes the statement itself.
func (r *reach) noteResults(t sqlwork.Tokens) {
	switch t.At(0) {
	case "insert", "replace", "update", "delete":
		r.usesTable = true
	case "select", "with":
		depth := 0
		for i, token := range t {
			if token == "(" {
				depth++
			} else if token == ")" {
				depth--
			}
			r.usesTable = r.usesTable || depth == 0 && token == "from" && t.At(i+1) != "dual"
		}
	case "(", "show":
	case "prepare": // the store does not see what an EXECUTE asks for, so it must have nothing to give back then
		r.counts, r.maySelect = true, true
		return
	default: // it may branch
		r.maySelect = r.maySelect || selects(t)
		return
	}
	r.selects = r.selects || selects(t)
}

// mayKeepWarnings reports whether the statement may leave the last one's warnings, where the store would replace them.
func (p *pins) mayKeepWarnings(r *reach) bool {
	return !r.usesTable && !r.asksForResult && (len(r.objects) > 0 || p.count.exists && p.count.replaced && (r.maySelect || r.readsCount))
}

var (
	errSwallowsAndAsks = errors.New("mysql: this code may swallow errors, and may ask for the ROW_COUNT() or the warnings of the statement before it, " +
		"so the store cannot keep a migration from overtaking it: give it that result as a parameter, and have it ask only straight after a write of its own")
	errLostWarnings = errors.New("mysql: the store's own queries have replaced the warnings: ask for them straight after the statement that gave them")
)

// placeLocks leaves asksForResult set if the statement's locks are to be taken on another connection, to keep the last one's result.
// That will not do for code that swallows errors. It must wait for a migration, and the other connection would end first.
func (p *pins) placeLocks(r *reach, warned bool) error {
	needsLocks := false
	for o := range r.objects {
		needsLocks = needsLocks || o.kind <= aFunction && !p.held[o]
	}
	switch {
	case p.lostWarnings && r.asksForWarnings:
		return errLostWarnings
	case !r.swallows || !needsLocks:
		r.asksForResult = r.asksForResult || warned
	case r.asksForResult && len(p.sent) > 0: // the first statement has no result to keep
		return errSwallowsAndAsks
	default:
		r.asksForResult, p.lostWarnings = false, p.lostWarnings || warned
	}
	return nil
}

// hasWarnings reports whether the last statement left any. It replaces only ROW_COUNT().
func (p *pins) hasWarnings(ctx context.Context) (bool, error) {
	_, err := firstRow(ctx, p.conn, `SHOW WARNINGS LIMIT 1`)
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil, err
}

// asksAside reports whether the question before a statement has to use another connection.
func (p *pins) asksAside(r *reach) bool {
	p.counting = p.counting || r.counts
	return r.asksForResult || p.counting || r.maySelect && p.count.exists || !r.usesTable && len(r.objects) == 0
}

// passCount comes just before a statement. Code may skip its query, or ask before it, so it gets the last count back.
func (p *pins) passCount(ctx context.Context, query string, r *reach) error {
	c := p.count
	switch {
	case r.selects && !r.readsCount, !r.wasRead && sqlwork.Mentions(query, "select", "show"):
	case !r.maySelect && !r.readsCount:
		return nil
	case !c.exists || !c.replaced || c.was == 1: // which is what the question leaves
	case c.was == unknownCount || r.asksForResult: // to give it back would replace the other results
		if r.readsCount {
			return errLostCount
		}
		p.count.was = unknownCount
		return nil
	default:
		tables := slices.Repeat([]string{"ten"}, len(fmt.Sprint(c.was)))
		for i := range tables {
			tables[i] += fmt.Sprint(" t", i)
		}
		if err := exec(ctx, p.conn, fmt.Sprintf(`WITH ten AS (SELECT 1%s) SELECT SQL_CALC_FOUND_ROWS 1 FROM (SELECT 1 FROM %s LIMIT %d) AS counted LIMIT 0`,
			strings.Repeat(` UNION ALL SELECT 1`, 9), strings.Join(tables, ", "), c.was)); err != nil {
			return err
		}
	}
	p.count = count{exists: true}
	return nil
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

// A result is what a statement leaves for the next. Every write replaces it, and so does the error that starts a handler.
type result struct {
	isReadAt   func(t sqlwork.Tokens, i int) bool
	replacedBy []string // these statements too
	byWarning  bool     // and whatever else starts a handler
	inTrigger  bool     // where an INSERT or a REPLACE leaves it alone, unless its rows come from a query
}

var (
	rowCount = result{isReadAt: readsRowCount, replacedBy: []string{"select", "execute"}}
	warnings = result{isReadAt: readsWarnings, byWarning: true}
)

// mayBeAskedFor reports whether some code may read the result of the statement that came before it, by a path on which it has not replaced that.
func (r result) mayBeAskedFor(t sqlwork.Tokens) bool {
	var pieces []sqlwork.Tokens
	depth, reads := 0, false
	for i := range t {
		reads = reads || r.isReadAt(t, i)
	}
	for i := 0; reads && i < len(t); i++ {
		piece := restOfStatement(t, i)
		pieces, depth, i = append(pieces, piece), depth+opened(piece), i+len(piece)
	}
	isClear := depth == 0 && !t.Has("goto") // otherwise nothing is known after a block or a branch has ended

	type block struct{ hadItsOwn, someBranchLacks, hasElse bool }
	var blocks []block
	var hasItsOwn, mayBeSkipped bool
	start := 0
	for _, piece := range pieces {
		if len(piece) == 0 { // another text begins, which may run first or alone
			blocks, hasItsOwn = nil, false
		}
		if first := piece.At(0); slices.Contains([]string{"end", "else", "elseif", "elsif", "when", "exception"}, first) {
			if isClear && len(blocks) > 0 {
				b := &blocks[len(blocks)-1]
				b.someBranchLacks, b.hasElse = b.someBranchLacks || !hasItsOwn, b.hasElse || first == "else"
				hasItsOwn = b.hadItsOwn || first == "end" && b.hasElse && !b.someBranchLacks
			} else {
				hasItsOwn = false
			}
		}
		var writes, replaces, handles bool
		for i, token := range piece {
			if !hasItsOwn && !handles && r.isReadAt(t, start+i) {
				return true
			}
			begins := slices.Contains([]string{"", "begin", "atomic", "then", "else", "do", "loop", "repeat"}, piece.At(i-1))
			switch token {
			case "insert", "replace": // each is a function too
				writes = writes || begins && piece.At(i+1) != "(" && (!r.inTrigger || insertsQuery(piece[i:]))
			case "update", "delete":
				writes = writes || begins
			case "then", "do", "loop", "handler", "leave", "return", "goto":
				mayBeSkipped = true
			}
			if token == "handler" && piece.At(i+1) == "for" && (r.byWarning || piece.At(i+2) == "sqlexception" && piece.At(i+3) != ",") {
				handles, replaces = true, opened(piece[max(i-2, 0):]) > 0 // if its body is a block
			}
			replaces = replaces || begins && slices.Contains(r.replacedBy, token)
		}
		if piece.At(0) == "until" { // a LEAVE may have skipped the rest of the loop
			hasItsOwn = isClear && len(blocks) > 0 && blocks[len(blocks)-1].hadItsOwn
		}
		if n := opened(piece); n > 0 {
			blocks = append(blocks, slices.Repeat([]block{{hadItsOwn: hasItsOwn}}, n)...)
		} else {
			blocks = blocks[:max(len(blocks)+n, 0)]
		}
		for i := range blocks {
			blocks[i].hadItsOwn = blocks[i].hadItsOwn || writes && !mayBeSkipped
		}
		// What follows the outermost block may run first or alone: another trigger or routine, or a text of EXECUTE.
		isInside := len(blocks) > 0
		if !isClear {
			isInside = t[start:].Has("end")
		}
		hasItsOwn, start = isInside && (hasItsOwn || writes || replaces && len(blocks) > 0), start+len(piece)+1
	}
	return false
}

func insertsQuery(t sqlwork.Tokens) bool {
	return t.Has("select") && !t.Has("values") && !t.Has("value") && !t.Has("set")
}

func readsRowCount(t sqlwork.Tokens, i int) bool {
	return t[i] == "rowcount" && t.At(i-1) == "%" && t.At(i-2) == "sql" || // with sql_mode = ORACLE
		t[i] == "row_count" && (t.At(i+1) == "(" || t.At(i-1) == "=" && t[:i].Has("diagnostics"))
}

func readsWarnings(t sqlwork.Tokens, i int) bool {
	switch after := t.At(i + 1); t[i] {
	case "show":
		return after == "warnings" || after == "errors" || after == "count"
	case "get": // a handler asks about its own condition
		rest := restOfStatement(t, i)
		return (after == "diagnostics" || after == "current") && !t[:i].Has("handler") && (rest.Has(",") || !rest.Has("=", "row_count"))
	case "warning_count", "error_count": // the server's variable, and not a column or the code's own
		return t.At(i-1) == "@" && t.At(i-2) == "@" || t.At(i-1) == "." && t.At(i-3) == "@"
	}
	return false
}
