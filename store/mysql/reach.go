package mysql

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// What the store cannot read could write to a table that no abort undoes, or take a lock that ends before the outcome.
var (
	errBuilt = errors.New("mysql: the store cannot read SQL that is built as it runs, to see that an abort would undo it: build it in the application, " +
		"or if it writes only to InnoDB tables and takes no shared or named lock, put " + sqlwork.Trusted + " in the routine's COMMENT")
	errAmbiguous = errors.New("mysql: the store cannot tell how the server reads this SQL, to see that an abort would undo it: connect and write in UTF-8, " +
		"give binary values as parameters, and let any comments such as /*!50000 */ name one version and hold no other comment")
	errHidden = errors.New("mysql: the store may not read this code or all that it can reach, to see that an abort would undo it: grant the service's user " +
		"TRIGGER and SHOW VIEW on each database that it is in or writes to, SELECT on each view and on mysql.proc, and REFERENCES on *.*, and restart the service")
)

// checkBuilt refuses code that runs a text which it does not hold whole.
func checkBuilt(syntax sqlwork.Syntax, text string, t sqlwork.Tokens) error {
	for i := range t {
		isWhole := t.IsWholeText(i)
		if isWhole && !strings.ContainsAny(t[i], " \t\n") { // a variable, if this session has ANSI_QUOTES although the one that read the catalog had not
			isWhole = !sqlwork.Mentions(text, `"`+t[i][1:]+`"`, "`"+t[i][1:]+"`", "["+t[i][1:]+"]")
		}
		if t.IsText(i) && !isWhole && !syntax.Trusts(text) {
			return errBuilt
		}
	}
	return nil
}

var (
	errUse     = errors.New("mysql: a statement in a Keelwright transaction cannot change the database with USE: qualify the names of its tables")
	errCharset = errors.New("mysql: a statement in a Keelwright transaction can change its character set only to UTF-8: put any other in the data source name")
)

// checkReading refuses code after which the server would read SQL otherwise than the store does.
func checkReading(t sqlwork.Tokens) error {
	inSet, depth := false, 0
	for i, token := range t {
		switch {
		case token == ";":
			inSet = false
		case token == "set" && mayBeginStatement(t, i) && t.At(i+1) != "statement":
			inSet, depth = true, 0
		case token == "(":
			depth++
		case token == ")":
			depth--
		}
		isOption := t.At(i-1) == "set" || inSet && depth == 0 && t.At(i-1) == ","
		var value int // where the name of a character set is
		switch after := t.At(i + 1); {
		case token == "use" && slices.Contains([]string{"", ";", "for"}, t.At(i-1)) && slices.Contains([]string{"", ";", "_"}, t.At(i+2)): // see ScanCode for "_"
			return errUse
		case isOption && (token == "names" || token == "charset") && isName.MatchString(after):
			value = i + 1
		case isOption && (token == "character" || token == "char") && after == "set", token == "character_set_client" && after == "=" && (inSet || isOption):
			value = i + 2
		case token == "character_set_client" && after == ":":
			value = i + 3
		default:
			continue
		}
		if !slices.Contains([]string{"utf8", "utf8mb3", "utf8mb4"}, strings.TrimPrefix(t.At(value), "'")) {
			return errCharset
		}
	}
	return nil
}

// A walk goes through all the code that a statement can reach, in any database. The server cannot be asked instead: it
// has no way to forbid a write that it cannot undo, and does not show which locks XA PREPARE would release.
type walk struct {
	store     *Store
	catalog   *catalog
	judge     func(sqlwork.Tokens) error
	visited   map[place]bool
	asAnother bool // the code has another user's rights
	inTrigger bool // it is a trigger, or one has called it
	*reach
}

// A reach is what a walk has found, for [pins].
type reach struct {
	objects         map[object]bool
	asksForResult   bool
	asksForWarnings bool   // that result may be the warnings
	counts          bool   // some of the code has FOUND_ROWS() or SQL_CALC_FOUND_ROWS
	selects         bool   // the statement is a query
	maySelect       bool   // a routine or a compound statement has one
	readsCount      bool   // some of the code may ask for the count of an earlier statement
	usesTable       bool   // the statement is sure to, and so replaces the warnings
	wasRead         bool   // the statement was scanned
	swallows        bool   // some of the code may swallow a lock time-out
	changesIndex    bool   // some may change a full-text index
	undoes          bool   // some rolls back to a savepoint
	setsSession     bool   // some may set a user variable or a setting
	send            string // the text to send

	hidesNames bool             // the server would not find each free name in preparing the statement
	syntaxes   []sqlwork.Syntax // in which it was scanned
}

type place struct {
	database, name                string
	written, asAnother, inTrigger bool
}

// checkReach refuses a statement that could write to a table without transactions, or reach code that is unreadable or that judge refuses.
// All that judge refuses has one of the given words. With anyMode, the session may no longer have the sql_mode that it began with.
func (s *Store) checkReach(c *catalog, query string, anyMode bool, judge func(sqlwork.Tokens) error, words ...string) (*reach, error) {
	w := walk{s, c, judge, map[place]bool{}, false, false, &reach{objects: map[object]bool{}, send: query}}
	own, err := s.schema(w.catalog, w.catalog.own)
	if err != nil || !w.mayNameADatabase(query) && !sqlwork.Mentions(query, worthReading...) && !mayHaveDo.MatchString(query) &&
		!sqlwork.Mentions(query, words...) && !sqlwork.Mentions(query, own.names...) {
		return w.reach, err
	}
	syntaxes := s.modes.syntaxes()
	if anyMode {
		syntaxes = slices.Concat(sqlwork.EveryMode, syntaxes)
	}
	for _, syntax := range syntaxes {
		t := syntax.ScanCode(query)
		w.wasRead = true
		w.noteResults(t)
		err = cmp.Or(err, w.through(w.catalog.own, t, false), checkBuilt(syntax, query, t), w.noteNames(w.catalog.own, query, t, !isSingle(t)))
	}
	if w.syntaxes = syntaxes; err == nil && w.swallows && !s.mariaDB {
		err = errSwallows
	} else if err == nil && w.swallows {
		w.send, err = withSettings(query, withoutTimeout, syntaxes)
	}
	return w.reach, err
}

// worthReading has a word of each statement that builds SQL, catches errors, rolls back, uses a table or a routine, asks for a result, or that checkReading refuses.
var worthReading = []string{"from", "call", "(", "begin", "execute", "prepare", "handler", "others", "insert", "replace", "update", "delete", "load", "row_count", "rowcount", "found_rows", "warning", "error", "diagnostics",
	"use", "names", "char", "rollback"}

var backslashesAndQuote = regexp.MustCompile(`(\\+)(['"])`)

// escapeBackslashes takes SQL in which no backslash escapes a quote, and lets the scanner see where its strings end.
func escapeBackslashes(sql string) string { return backslashesAndQuote.ReplaceAllString(sql, "$1$1$2") }

// mayNameADatabase saves scanning most statements.
func (w walk) mayNameADatabase(query string) bool {
	if !strings.Contains(query, ".") {
		return false
	}
	query = strings.ToLower(query)
	for name := range w.catalog.databases {
		if strings.Contains(query, name) {
			return true
		}
	}
	return false
}

// through takes code that runs in a database. If it is a view that is being written, so is each of its tables.
func (w walk) through(database string, t sqlwork.Tokens, allWritten bool) error {
	if t.Has(sqlwork.Ambiguous) {
		return errAmbiguous
	}
	if err := cmp.Or(w.judge(t), checkXA(t), checkReading(t)); err != nil {
		return err
	}
	w.swallows = w.swallows || swallows(t) || w.store.mariaDB && (hasDo(t) || runsUnread(t) || skipsRows(t))
	w.undoes = w.undoes || t.Has("rollback", "to") || t.Has("rollback", "work", "to")
	w.setsSession = w.setsSession || setsSession(t)
	written := targets(t)
	w.asksForWarnings = w.asksForWarnings || warnings.mayBeAskedFor(t)
	rowCount := rowCount
	rowCount.inTrigger = w.inTrigger
	w.asksForResult = w.asksForResult || w.asksForWarnings || rowCount.mayBeAskedFor(t)
	w.counts = w.counts || t.Has("found_rows", "(") || t.Has("sql_calc_found_rows")
	w.readsCount = w.readsCount || t.Has("found_rows", "(") && !t.Has("sql_calc_found_rows")
	name := func(i int) string { return strings.TrimPrefix(t.At(i), "'") } // it may look like a string; see checkBuilt
	for i := range t {
		at := place{database, name(i), allWritten || written[i], w.asAnother, w.inTrigger}
		isCall := t.At(i+1) == "(" || t.At(i+1) == "." || t.At(i-1) == "call" || t.At(i-3) == "call" || isBareCall(t, i)
		switch qualifier := name(i - 2); {
		case t.At(i-1) != ".":
		case w.catalog.databases[qualifier] != nil:
			at.database = qualifier
		case mayPrecedeTable(t, i-2): // a table can be written .name
		default:
			continue // a column, or a routine of a package, which is read whole
		}
		if err := w.visit(at, isCall); err != nil {
			return err
		}
		if at.written {
			if err := w.checkIndex(at, t, i, allWritten); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayPrecedeTable reports whether a token is one of the signs or words that come before the name of a table.
func mayPrecedeTable(t sqlwork.Tokens, i int) bool {
	return slices.Contains([]string{"(", ",", "update", "from", "join", "straight_join", "using"}, t.At(i)) || slices.Contains(writeWords, t.At(i)) || t.At(i-1) == "{"
}

// isBareCall reports whether a name is a whole statement, which with sql_mode = ORACLE calls that procedure.
func isBareCall(t sqlwork.Tokens, i int) bool {
	first := i
	for t.At(first-1) == "." {
		first -= 2
	}
	return t.At(i+1) == ";" && mayBeginStatement(t, first)
}

// mayBeginStatement is beginsStatement, but also takes in a handler's body, and what follows a label with sql_mode = ORACLE.
func mayBeginStatement(t sqlwork.Tokens, i int) bool {
	start := i
	for start > 0 && t[start-1] != ";" {
		start--
	}
	return beginsStatement(t, i) || t.At(i-1) == ">" || t[start:i].Has("handler", "for")
}

func (w walk) visit(at place, isCall bool) error {
	in, err := w.store.schema(w.catalog, at.database)
	if err != nil {
		return err
	}
	for _, routine := range in.names {
		if isCall && in.code[at.name] == nil && mayDifferInAccents(at.name, routine) && in.code[routine] != nil {
			if err := w.visit(place{at.database, routine, false, at.asAnother, at.inTrigger}, true); err != nil {
				return err
			}
		}
	}
	if engine := in.engines[at.name]; engine != "" && at.written {
		return fmt.Errorf("mysql: no abort could undo a write to a table that is %s: run ALTER TABLE %s.%s ENGINE = InnoDB", engine, at.database, at.name)
	}
	if in.versionedByID[at.name] && at.written {
		return fmt.Errorf("mysql: %s.%s is versioned by transaction id, and the server does not record that of an XA transaction: version it by TIMESTAMP(6)", at.database, at.name)
	}
	for _, o := range in.objects[at.name] {
		if o.kind == aTable && at.written || o.kind == aView || (o.kind == aFunction || o.kind == aProcedure) && isCall {
			w.objects[o] = true
		}
		if o.kind == aTable && at.written && (in.code[sqlwork.TriggersOf+at.name] != nil || in.code[sqlwork.View+at.name] != nil) {
			w.objects[object{aTarget, o.database, o.name, 0}] = true
		}
	}
	if at.written && in.objects[at.name] == nil && isName.MatchString(at.name) && at.name != "from" && !slices.Contains(writeWords, at.name) {
		for _, o := range in.objects[""] { // a table may have been given that name
			w.objects[o] = true
		}
	}
	if at.written && at.asAnother && !in.showsTriggers {
		return fmt.Errorf("in %s: %w", at.database, errHidden)
	}
	for name, runs := range map[string]bool{at.name: isCall, sqlwork.TriggersOf + at.name: at.written, sqlwork.View + at.name: true} {
		next := place{at.database, name, at.written && strings.HasPrefix(name, sqlwork.View), at.asAnother || in.anothers[name],
			at.inTrigger || name == sqlwork.TriggersOf+at.name}
		if code := in.code[name]; runs && code != nil && !w.visited[next] {
			w.visited[next], w.asAnother, w.inTrigger = true, next.asAnother, next.inTrigger
			w.maySelect = w.maySelect || name == at.name && selects(code)
			if err := cmp.Or(w.through(at.database, code, next.written), in.unreadable[name], w.noteLiterals(at.database, in.texts[name], code)); err != nil {
				return fmt.Errorf("in %s: %w", name, err)
			}
		}
	}
	return nil
}

// mayDifferInAccents reports whether the server may take two names for the same routine's.
func mayDifferInAccents(a, b string) bool {
	return a != b && utf8.RuneCountInString(a) == utf8.RuneCountInString(b) && slices.EqualFunc([]rune(a), []rune(b), func(x, y rune) bool {
		return x == y || max(x, y) > unicode.MaxASCII && slices.ContainsFunc([]*unicode.RangeTable{unicode.Latin, unicode.Greek, unicode.Cyrillic},
			func(script *unicode.RangeTable) bool { return unicode.Is(script, x) && unicode.Is(script, y) })
	})
}

var isName = regexp.MustCompile(`[\pL\pN]`)

// writeWords can come between the start of an INSERT, a REPLACE or a LOAD and the name of its table.
var writeWords = []string{"insert", "replace", "into", "table", "ignore", "low_priority", "high_priority", "delayed"}

// targets marks the names that may be those of tables which are written. An UPDATE or a DELETE may write any that it joins.
func targets(t sqlwork.Tokens) []bool {
	written := make([]bool, len(t))
	for i, token := range t {
		switch {
		case beginsUpdate(t, i), token == "delete":
			for j, depth := i+1, 0; j < len(t) && t[j] != ";" && (depth > 0 || !endsTables(t, j)); j++ {
				if written[j] = true; t[j] == "(" {
					depth++
				} else if t[j] == ")" {
					depth--
				}
			}
		case !slices.Contains(writeWords, t.At(i-1)):
		case t.At(i+1) == "." && i+2 < len(t):
			written[i+2] = true
		case token == "." && i+1 < len(t):
			written[i+1] = true
		default:
			written[i] = true
		}
	}
	return written
}

// beginsUpdate reports whether a token begins an UPDATE. After FOR it asks for locks, unless that is the FOR of SET STATEMENT.
func beginsUpdate(t sqlwork.Tokens, i int) bool {
	if t.At(i) != "update" || t.At(i-1) == "key" {
		return false
	}
	return t.At(i-1) != "for" || t[:i].Has("set", "statement") && restOfStatement(t, i).Has("set")
}

func restOfStatement(t sqlwork.Tokens, i int) sqlwork.Tokens {
	if end := slices.Index(t[i:], ";"); end >= 0 {
		return t[i : i+end]
	}
	return t[i:]
}

// endsTables reports whether a token is the SET or WHERE that follows a list of tables, and not a name or a variable in that list.
func endsTables(t sqlwork.Tokens, i int) bool {
	return (t[i] == "set" || t[i] == "where") && t.At(i-1) != "." && t.At(i-1) != "@"
}
