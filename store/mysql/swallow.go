package mysql

import (
	"errors"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The store makes a wait for a lock fail at once, and relies on seeing that error. Code that swallows errors would go on without
// the write, where in a database of its own it would have waited. So it does wait, until the lease or the vote's deadline ends it.
const withoutTimeout = "innodb_lock_wait_timeout = 60, max_statement_time = 0"

// swallows reports whether some code has a handler that may keep a lock time-out from its caller.
func swallows(t sqlwork.Tokens) bool {
	if t.Has("when", "others") { // with sql_mode = ORACLE
		return true
	}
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

// signals reports whether a handler passes on the same error before it can branch or end. Its caller may swallow any other.
func signals(t sqlwork.Tokens) bool {
	inBlock := false
	for i, token := range t {
		switch {
		case token == "resignal":
			return t.At(i+1) == ";" || t.At(i+1) == ""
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
		if t[i] == "do" && beginsStatement(t, i) {
			return true
		}
	}
	return false
}

// skipsRows reports whether some code has a DELETE IGNORE, which leaves a row alone if its cascade meets a lock.
func skipsRows(t sqlwork.Tokens) bool {
	for i, token := range t {
		if token == "ignore" && slices.Contains(t[max(0, i-3):i], "delete") { // LOW_PRIORITY and QUICK may come between
			return true
		}
	}
	return false
}

// runsUnread reports whether some code runs a text that it does not hold, and which may therefore call anything.
func runsUnread(t sqlwork.Tokens) bool {
	for i := range t {
		isLiteral := t.At(i+1) == "immediate" && strings.HasPrefix(t.At(i+2), "'") && slices.Contains([]string{"", ";", "using"}, t.At(i+3))
		if t[i] == "execute" && beginsStatement(t, i) && !isLiteral {
			return true
		}
	}
	return false
}

// MySQL can neither lift the time-out for one statement, nor count the statements that it has refused.
var errSwallows = errors.New("mysql: on MySQL, the store cannot tell whether a routine's DECLARE HANDLER has swallowed a lock time-out or a refused ROLLBACK: " +
	"have it catch only the errors that it expects, or end with a plain RESIGNAL")

// ownSettings matches a statement up to the FOR of its own SET STATEMENT, which would cancel one that came before it.
var ownSettings = regexp.MustCompile(`(?is)^(?:\s|--\n|(?:--[ \t\r]|#)[^\n]*\n|/\*m?!\d*|/\*.*?\*/)*?set\s+statement\s(?:--\n|(?:--[ \t\r]|#)[^\n]*\n|/\*.*?\*/|[^'"])*?\sfor\b`)

var errOwnSettings = errors.New("mysql: the store cannot add to this SET STATEMENT, as it must if that may swallow a lock time-out or asks for ROW_COUNT(): " +
	"give it no strings or comments, and use only one")

// withSettings gives some settings to each statement of a text, which is in one of some syntaxes.
func withSettings(query, settings string, syntaxes []sqlwork.Syntax) (string, error) {
	pieces := syntaxes[0].Split(query)
	if slices.ContainsFunc(syntaxes[1:], func(s sqlwork.Syntax) bool { return !slices.Equal(s.Split(query), pieces) }) {
		return "", errors.New("mysql: after a change of sql_mode, the store cannot tell where this statement ends: give its strings as parameters")
	}
	depth := 0                              // of compound statements, whose settings last to their end
	shallowest, ended := math.MaxInt, false // the least depth of a statement that was left alone and follows an END
	for i, piece := range pieces {
		t := syntaxes[0].Scan(piece)
		if ended && depth > 0 && len(t) > 0 && t.At(0) != "end" {
			shallowest = min(shallowest, depth)
		}
		ended = ended || t.Has("end")
		switch own := ownSettings.FindString(piece); {
		case depth > 0 || len(t) == 0:
		case t.At(0) != "set" || t.At(1) != "statement":
			pieces[i] = "SET STATEMENT " + settings + " FOR " + piece
		case own == "" || t[1:].Has("set", "statement"):
			return "", errOwnSettings
		default: // of two values for one setting, the later counts
			at := len(own) - len("for")
			pieces[i] = piece[:at] + ", " + settings + " " + piece[at:]
			if !syntaxes[0].Scan(pieces[i]).Has(syntaxes[0].Scan(settings + " FOR")...) { // that word was in a comment
				return "", errOwnSettings
			}
		}
		depth += opened(t)
	}
	if shallowest <= depth { // a function or a name was taken for the start of a compound statement
		return "", errors.New("mysql: the store cannot tell where this compound statement ends, and it may swallow a lock time-out or asks for ROW_COUNT(): make it a procedure")
	}
	return strings.Join(pieces, ""), nil
}

// opened counts the compound statements that some SQL begins, less those that it ends. It has no semicolon but at its end.
func opened(t sqlwork.Tokens) (n int) {
	if t.At(0) == "set" && t.At(1) == "statement" {
		t = t[slices.Index(t, "for")+1:]
	}
	if !slices.Contains([]string{"begin", "end", "declare", "else", "elseif", "when", "until"}, t.At(0)) && !slices.Contains(compounds, t.At(0)) && t.At(1) != ":" {
		return 0
	}
	for i, token := range t {
		switch before := t.At(i - 1); {
		case token == "end" && (before == "" || before == "begin" || before == "atomic" || t.At(i+1) == "repeat"):
			n--
		case before == "do" && !t[:i].Has("while") && !t[:i].Has("for"): // an expression follows
		case token == "begin", slices.Contains(compounds, token) && beginsStatement(t, i):
			n++
		}
	}
	return n
}

var compounds = []string{"if", "case", "for", "while", "repeat", "loop"}

func beginsStatement(t sqlwork.Tokens, i int) bool {
	return slices.Contains([]string{"", ";", ":", "begin", "atomic", "then", "else", "loop", "repeat", "do", "for"}, t.At(i-1))
}
