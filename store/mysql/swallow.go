package mysql

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The store makes a wait for a lock fail at once, and relies on seeing that error. Code that swallows errors would go on without
// the write, where in a database of its own it would have waited. So it does wait, until the lease or the vote's deadline ends it.
const withoutTimeout = "/*M! SET STATEMENT innodb_lock_wait_timeout = 60, max_statement_time = 0 FOR */ "

// swallows reports whether some code has a handler that may keep a lock time-out from its caller.
func swallows(t sqlwork.Tokens) bool {
	if !t.Has("sqlexception") && !t.Has("1205") && !t.Has("'hy000") {
		return false
	}
	for i := range t {
		isForNoRows := t.At(i+2) == "not" && t.At(i+4) != ","
		if t[i] == "handler" && t.At(i+1) == "for" && !isForNoRows && !signals(t[i:]) {
			return true
		}
	}
	return false
}

// signals reports whether a handler comes to an error before it can branch or end.
func signals(t sqlwork.Tokens) bool {
	inBlock := false
	for _, token := range t {
		switch {
		case token == "resignal":
			return true
		case token == "begin" && !inBlock:
			inBlock = true
		case token == ";" && !inBlock, slices.Contains([]string{"begin", "end", "if", "case", "while", "leave", "return"}, token):
			return false
		}
	}
	return false
}

var mayHaveDo = regexp.MustCompile(`(?i)\bdo\b`)

// hasDo reports whether some code has a DO statement, which turns any error of a routine or a subquery into a warning.
func hasDo(t sqlwork.Tokens) bool {
	for i := range t {
		if t[i] == "do" && slices.Contains([]string{"", ";", "begin", "atomic", "then", "else", "loop", "repeat", "do"}, t.At(i-1)) {
			return true
		}
	}
	return false
}

// waitWithoutTimeout puts withoutTimeout before each statement of a text, which is in one of some syntaxes.
func waitWithoutTimeout(query string, syntaxes []sqlwork.Syntax) (string, error) {
	statements := syntaxes[0].Split(query)
	if slices.ContainsFunc(syntaxes[1:], func(s sqlwork.Syntax) bool { return !slices.Equal(s.Split(query), statements) }) {
		return "", errors.New("mysql: after a change of sql_mode, the store cannot tell where this statement ends: give its strings as parameters")
	}
	for i, statement := range statements {
		first := syntaxes[0].Scan(statement).At(0)
		if first != "" {
			statements[i] = withoutTimeout + strings.TrimPrefix(strings.TrimLeft(statement, " \t\r\n"), Patiently)
		}
		if slices.Contains([]string{"begin", "if", "case", "for", "while", "repeat", "loop"}, first) { // the rest are inside it
			break
		}
	}
	return strings.Join(statements, ""), nil
}
