package postgres

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A made-up setting is watched only if some text names it. So joined SQL may be built only from the code's own strings, and from
// names and values that are quoted. Whatever is not recognized as that is refused.

var errBuilt = errors.New("postgres: the store cannot read this code, or the SQL that it builds, to see that it leaves the session alone: " +
	"give EXECUTE only literals, quote_ident, quote_literal and format with %I and %L, or if the code makes no setting for the session, resets none, " +
	"and reads no custom one, put " + sqlwork.Trusted + " in a comment in it, or in COMMENT ON FUNCTION, or for code in C in COMMENT ON EXTENSION")

// unreadable is a token that no SQL has. It follows code that runs more than it shows.
const unreadable = "unreadable code"

// The store reads only standard strings. Without them, a backslash may end one elsewhere, and so hide code.
const (
	standardStrings = "standard_conforming_strings"

	backslash = "has a backslash" // these are like unreadable
	misread   = "misread code"
)

var errBackslash = errors.New("postgres: the store cannot read SQL that has a backslash unless " + standardStrings + " is on, and stays so")

var errUnicodeEscapes = errors.New("postgres: the store cannot read a name or a block of code that begins with U&: write its characters as they are")

func refuseBackslash(t sqlwork.Tokens) error {
	if t.Has(backslash) {
		return errBackslash
	}
	return nil
}

// scanCode is [sqlwork.Syntax.ScanCode] for a text in SQL or PL/pgSQL.
func scanCode(text string) sqlwork.Tokens {
	t := gate.ScanCode(text)
	if gate.Trusts(text) {
		return t
	}
	if strings.Contains(text, `\`) {
		t = append(t, ";", backslash)
	}
	for i, token := range t {
		// Outside a block, EXECUTE names a prepared statement.
		isExecute := token == "execute" && slices.Contains(t[:i], "begin") &&
			(beginsStatement(t, i) || slices.Contains([]string{"query", "in", "for"}, t.At(i-1)))
		if isExecute && !slices.Contains([]string{"", ";", "into", "using", "loop"}, t.At(skipText(t, i+1, nil))) ||
			runsArgument.MatchString(token) && t.At(i+1) == "(" && !slices.Contains([]string{",", ")"}, t.At(skipText(t, i+2, nil))) || runsValue(t, i) || runsSecond(t, i) {
			return append(t, ";", unreadable)
		}
	}
	return append(t, filledNames(t)...)
}

// runsArgument matches the functions that come with the server, and run their first argument as SQL.
var runsArgument = regexp.MustCompile(`^(query_to_xml\w*|ts_stat|crosstab\d?)$`)

// runsSecond reports whether a call of crosstab has a second query that is not readable.
func runsSecond(t sqlwork.Tokens, i int) bool {
	if t[i] != "crosstab" || t.At(i+1) != "(" {
		return false
	}
	starts, _ := readArguments(t, i+1)
	return len(starts) > 1 && t.At(skipText(t, starts[1], nil)) != ")" && (strings.Trim(t.At(starts[1]), "0123456789") != "" || t.At(starts[1]+1) != ")")
}

// runsValue reports whether built SQL has a DO whose code is filled in. Quoting does not make that readable.
func runsValue(t sqlwork.Tokens, i int) bool {
	code := t.At(i + 1)
	if code == "language" {
		code = t.At(i + 3)
	}
	return t[i] == "do" && beginsStatement(t, i) && (code == "%" || code == "_")
}

func beginsStatement(t sqlwork.Tokens, i int) bool {
	return slices.Contains([]string{"", ";", "begin", "atomic", "then", "else", "loop"}, t.At(i-1))
}

// skipText returns the end of an expression that builds readable text, or its start if it may build any other. The variables are
// those whose assignments are being judged.
func skipText(t sqlwork.Tokens, start int, variables []string) int {
	for i := start; ; i += 2 {
		if t.At(i) == "pg_catalog" && t.At(i+1) == "." {
			i += 2
		}
		name, arguments, end := t.At(i), []int(nil), i+1
		if name == "(" {
			arguments, end = readArguments(t, i)
		} else if t.At(end) == "(" {
			arguments, end = readArguments(t, end)
		}
		isOther := func(argument int) bool {
			next := t.At(skipText(t, argument, variables))
			return next != "," && next != ")"
		}
		var ok bool
		switch {
		case t.At(end) == ":" && slices.Contains([]string{"regclass", "int", "integer", "bigint"}, t.At(end+2)):
			ok, end = true, end+3
		case arguments == nil:
			ok = strings.HasPrefix(name, "'") || slices.Contains(triggerNames, name) || slices.Contains(variables, name) ||
				holdsReadableText(t, append(slices.Clip(variables), name))
		case name == "format":
			ok = strings.HasPrefix(t.At(arguments[0]), "'") && slices.Contains([]string{",", ")"}, t.At(arguments[0]+1)) && !slices.ContainsFunc(unquoted(t[arguments[0]], arguments[1:]), isOther)
		case name == "concat", name == "(":
			ok = !slices.ContainsFunc(arguments, isOther)
		default:
			ok = name == "quote_ident" || name == "quote_literal" || name == "quote_nullable"
		}
		if !ok {
			return start
		}
		if i = end; t.At(i) == ":" && t.At(i+2) == "text" {
			i += 3
		}
		if t.At(i) != "|" || t.At(i+1) != "|" {
			return i
		}
	}
}

// triggerNames are variables that only the server sets.
var triggerNames = []string{"tg_name", "tg_op", "tg_relname", "tg_table_name", "tg_table_schema"}

// readArguments takes an opening bracket, and returns where each argument starts, and what follows the closing one.
func readArguments(t sqlwork.Tokens, open int) (starts []int, end int) {
	depth := 0
	for end = open; end < len(t) && (depth > 0 || end == open); end++ {
		if t[end] == "(" || t[end] == "[" {
			depth++
		} else if t[end] == ")" || t[end] == "]" {
			depth--
		}
		if end == open || depth == 1 && t[end] == "," {
			starts = append(starts, end+1)
		}
	}
	return starts, end
}

var specifier = regexp.MustCompile(`%[^%sil]*.?`)

// unquoted returns those of format's arguments that it may put in as they are.
func unquoted(format string, arguments []int) (found []int) {
	specifiers := slices.DeleteFunc(specifier.FindAllString(format, -1), func(s string) bool { return s == "%%" })
	inOrder := len(specifiers) == len(arguments) && !strings.ContainsAny(strings.Join(specifiers, ""), "$*")
	for i, s := range specifiers {
		if strings.HasSuffix(s, "s") && !inOrder {
			return arguments
		} else if strings.HasSuffix(s, "s") {
			found = append(found, arguments[i])
		}
	}
	return found
}

// holdsReadableText reports whether the last of some variables is declared in the code, and is given nothing but readable text.
func holdsReadableText(t sqlwork.Tokens, variables []string) (declared bool) {
	if len(variables) > 4 { // each may lead to all the others
		return false
	}
	for i, token := range t {
		if token != variables[len(variables)-1] {
			continue
		}
		next := i + 1
		switch before := t.At(i - 1); {
		case (before == "declare" || before == ";") && skipTextType(t, next) > next:
			if next, declared = skipTextType(t, next), true; t.At(next) == ";" {
				continue
			}
		case before == "execute", before == "|", t.At(next) == "|":
			continue
		case !beginsStatement(t, i):
			if mayBeTarget(t, i) {
				return false
			}
			continue
		}
		if t.At(next) == ":" {
			next++
		}
		if t.At(next) != "=" && t.At(next) != "default" || t.At(skipText(t, next+1, variables)) != ";" {
			return false
		}
	}
	return declared
}

// skipTextType returns the end of a variable's type, or its start if that is not one for text.
func skipTextType(t sqlwork.Tokens, start int) int {
	i := start
	if t.At(i) == "constant" {
		i++
	}
	if t.At(i) != "text" && t.At(i) != "varchar" {
		return start
	}
	if i++; t.At(i) == "(" {
		_, i = readArguments(t, i)
	}
	return i
}

// mayBeTarget reports whether a name within a statement may be given a value there, as by INTO, FOR or CALL.
func mayBeTarget(t sqlwork.Tokens, i int) bool {
	start := i
	for !beginsStatement(t, start) {
		start--
	}
	switch t[start] {
	case "raise", "if", "elsif":
		return false
	case "call", "get":
		return true
	}
	return t[start:i].Has("into") || t[start] != "execute" && !t[start:i].Has(":", "=")
}

// A connection that has run plain statements may have a made-up setting that no text names, and the server cannot list it. That
// does no harm unless a joined statement reads a setting that it does not name either.

var errUnnamed = errors.New("postgres: this SQL computes the name of a setting, which this connection's session may have been given " +
	"outside the Keelwright transaction by SQL that the store cannot read: give current_setting a literal or a parameter, " +
	"or mark that other SQL with " + sqlwork.Trusted)

// computesName reports whether some code gives a function a first argument that is neither a literal nor one of some parameters.
func computesName(t sqlwork.Tokens, function string, parameters bool) bool {
	for i, token := range t {
		name, next := t.At(i+2), i+3
		if t.At(next) == ":" {
			next += 3
		}
		isNamed := (strings.HasPrefix(name, "'") || parameters && strings.HasPrefix(name, "$")) && (t.At(next) == "," || t.At(next) == ")")
		if token == function && t.At(i+1) == "(" && !isNamed {
			return true
		}
	}
	return false
}

// maySetUnnamed also takes a literal name that is made up, since not every way to write one is looked for.
func maySetUnnamed(t sqlwork.Tokens, parameters bool) bool {
	isMadeUp := false
	for i, token := range t {
		isMadeUp = isMadeUp || (token == "set" || token == "session") && (strings.Contains(t.At(i+1), ".") || t.At(i+2) == ".")
	}
	return t.Has(unreadable) || t.Has(misread) ||
		(isMadeUp || computesName(t, "set_config", parameters) || t.Has("execute")) && judge(t) != nil
}
