package postgres

import (
	"errors"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A query beside one of the application's transactions runs where only reads are allowed, and the store relies on seeing the error
// of one that writes. Code that catches OTHERS would go on without the write. So such a query waits for its turn, as a write does.

// catching has each condition that takes in that error.
var catching = []string{"others", "read_only_sql_transaction", "invalid_transaction_state", "25006", "25000"}

// unrefused has the server's functions that write even there, in some versions, or take a lock until the outcome. The end of the query would undo that.
var unrefused = []string{"pg_notify", "pg_logical_emit_message", "pg_import_system_collations", "pg_replication_origin_create", "pg_replication_origin_drop",
	"pg_advisory_xact_lock", "pg_advisory_xact_lock_shared", "pg_try_advisory_xact_lock", "pg_try_advisory_xact_lock_shared",
	"lo_creat", "lo_create", "lo_from_bytea", "lo_import", "lo_put", "lowrite", "lo_truncate", "lo_truncate64", "lo_unlink"}

func writesUnrefused(t sqlwork.Tokens) bool {
	for i, token := range t {
		isCall := t.At(i+1) == "(" || t.At(i-1) == "." // (x).f means f(x)
		if isCall && slices.Contains(unrefused, token) || token == "notify" && beginsStatement(t, i) {
			return true
		}
	}
	return false
}

var errSwallows = errors.New("it may swallow the refusal of a write")

// findSwallowing looks for a handler of one of those that is not sure to raise the same error again. Code in another language may have one.
func findSwallowing(t sqlwork.Tokens) error {
	if t.Has(otherLanguage) || writesUnrefused(t) {
		return errSwallows
	}
	for i, condition := range t {
		if condition == "sqlstate" {
			condition = strings.TrimPrefix(t.At(i+1), "'")
		}
		if (t.At(i-1) == "when" || t.At(i-1) == "or") && slices.Contains(catching, condition) && !raises(t[i:]) {
			return errSwallows
		}
	}
	return nil
}

// raises reports whether some code comes to a plain RAISE before it can branch or end. Its caller may swallow any other error.
func raises(t sqlwork.Tokens) bool {
	for i, token := range t {
		switch token {
		case "raise":
			if !slices.Contains([]string{"debug", "log", "info", "notice", "warning"}, t.At(i+1)) {
				return t.At(i+1) == ";"
			}
		case "end", "if", "case", "loop", "begin", "return", "exit", "continue":
			return false
		}
	}
	return false
}

// findWrite adds changes of schema and of sequences, and locks on rows, to [sqlwork.FindWrite].
func findWrite(t sqlwork.Tokens) error {
	if writesUnrefused(t) {
		return sqlwork.ErrWrites
	}
	for i, token := range t {
		if t.At(i+1) == "(" && (token == "nextval" || token == "setval") ||
			token == "for" && (t.At(i+1) == "update" || t.At(i+1) == "share" || t.At(i+3) == "update" && t.At(i+1) == "no" || t.At(i+2) == "share" && t.At(i+1) == "key") ||
			(token == "truncate" || token == "copy" || token == "reassign" || slices.Contains(migrating, token)) && beginsStatement(t, i) {
			return sqlwork.ErrWrites
		}
	}
	return sqlwork.FindWrite(t)
}

func (w *work) writesUnchecked(query string) bool {
	if w.routines.swallowsWrite(query) {
		return true
	}
	if !slices.Contains(w.beside, query) {
		w.beside = append(w.beside, query)
	}
	return false
}

// swallowsWrite reports whether a query reaches both such code and a write.
func (r *routines) swallowsWrite(query string) bool {
	return (r.links.swallows || sqlwork.Mentions(query, catching...) || sqlwork.Mentions(query, unrefused...)) &&
		r.reaches(query, func(p *piece) error { return p.swallows }) && r.reaches(query, func(p *piece) error { return p.writes })
}

// reaches looks in every schema, since a handler may have any search path. It leaves out casts and domains.
func (r *routines) reaches(query string, fault func(*piece) error) bool {
	return r.links.checkFrom(r.links.read(scanCode(query), true), path{anySchema: true}, fault) != nil
}
