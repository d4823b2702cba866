package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A migration can also give a new meaning to a name that reaches no write now: one that nothing has yet, or a table that is only
// read, which could become a view that calls a function. The server locks those of a routine, a trigger or a view when [pins] open
// that. This file finds those of the statement itself.

// readBuiltins notes the words that can come before a parenthesis and are no stored function's name. The server's list of
// keywords would not do, since most of those can be names.
func (s *Store) readBuiltins(ctx context.Context) error {
	var words string
	err := s.outcomes.QueryRowContext(ctx, `SET STATEMENT group_concat_max_len = 1000000 FOR
		SELECT LOWER(GROUP_CONCAT(function SEPARATOR ' ')) FROM information_schema.sql_functions`).Scan(&words)
	if number(err) != 0 { // MySQL, or MariaDB before 10.6.3
		return nil
	}
	s.builtins = map[string]bool{}
	for word := range strings.FieldsSeq(words + " " + reserved) {
		s.builtins[word] = true
	}
	return err
}

// reserved has the usual ones of the server's own words that come before a parenthesis. Any other costs only time.
const reserved = `all and as avg between binary by case char coalesce convert date decimal distinct else exists from having if in index insert interval join
	key left like match not on or over partition repeat replace right select set then union using value values varchar when where`

var errMayNotLock = errors.New("the user may not lock this name")

// checkUnlocked is for a statement with a word that may be a new table's name, which only a user with the right to UPDATE
// it can lock. The statement is safe if the server can prepare it, since it then uses no table that is missing. The server
// does not look into a compound statement or a routine.
func (p *pins) checkUnlocked(ctx context.Context, query string, r *reach, free object) error {
	refusal := fmt.Errorf("mysql: there is no table %s.%s, and the store may not keep a migration from making one as this statement runs: "+
		"if the statement is right, GRANT UPDATE ON %[1]s.* to the service's user, and restart the service", quoteName(free.database), quoteName(free.name))
	if r.hidesNames {
		return refusal
	}
	conn := p.conn
	if r.asksForResult {
		var err error
		if conn, err = p.store.outcomes.Conn(ctx); err != nil {
			return err
		}
		defer conn.Close()
	}
	statement, err := conn.PrepareContext(ctx, query)
	if n := number(err); n == unknownTable || n == tableDenied {
		return fmt.Errorf("%w: %w", refusal, err)
	} else if err != nil {
		return err
	}
	return statement.Close()
}

// isSingle reports whether some code is one statement, whose tables the server opens as it prepares it.
func isSingle(t sqlwork.Tokens) bool {
	end := slices.Index(t, ";")
	return (end < 0 || end == len(t)-1) && !slices.Contains([]string{"execute", "prepare", "load"}, t.At(0))
}

// noteLiterals takes a routine. The server locks nothing of the SQL that this runs from its strings.
func (w walk) noteLiterals(database, text string, t sqlwork.Tokens) (err error) {
	for i, token := range t {
		if t.IsWholeText(i) {
			err = cmp.Or(err, w.noteNames(database, text, sqlwork.MariaDB.Scan(strings.ReplaceAll(token[1:], "/*m!", "/*M!")), true)) // a token has lost its case
		}
	}
	return err
}

// noteNames takes the tokens of a statement that runs in a database, and a text that has their spellings.
func (w walk) noteNames(runsIn, query string, t sqlwork.Tokens, hidden bool) error {
	isTable, written := tableNames(t, query), targets(t)
	isCall := func(i int) bool { return t.At(i) == "call" && beginsStatement(t, i) }
	for i, name := range t {
		if name == "'set" || name == "'where" { // as the scanner gives these in quotes
			name = name[1:]
		}
		isProcedure := t.At(i+1) != "." && (isCall(i-1) || t.At(i-1) == "." && isCall(i-3))
		isFunction := t.At(i+1) == "(" && w.store.builtins != nil && (t.At(i-1) == "." || !w.store.builtins[name])
		if !isTable[i] && !isProcedure && !isFunction || name == "" || name[0] == '\'' || !isName.MatchString(name) {
			continue
		}
		database := runsIn
		if t.At(i-1) == "." && !mayPrecedeTable(t, i-2) {
			database = t.At(i - 2)
		}
		if database == "information_schema" || database == "performance_schema" { // nothing can be made there
			continue
		}
		in, err := w.store.schema(w.catalog, runsIn)
		if err != nil {
			return err
		}
		var lists []object // of the tables in each database that it may be
		switch {
		case w.catalog.databases[database] != nil:
			if in, err = w.store.schema(w.catalog, database); err != nil {
				return err
			}
			lists = in.objects[""]
		case !isTable[i] && in.code[database] != nil: // a package
		default:
			for _, spelled := range spellings(query, database) {
				in, lists = &schema{}, append(lists, object{kind: allTables, database: spelled})
			}
		}
		has := func(kind objectKind) bool {
			return slices.ContainsFunc(in.objects[name], func(o object) bool { return o.kind == kind })
		}
		if !isTable[i] && (isProcedure && has(aProcedure) || !isProcedure && has(aFunction)) {
			continue
		}
		for _, list := range lists {
			for _, spelled := range spellings(query, name) {
				switch exists := slices.ContainsFunc(in.objects[name], func(o object) bool { return o.kind == aTable && o.name == spelled }); {
				case isProcedure:
					w.objects[object{aProcedure, list.database, spelled, 0}] = true
				case !isTable[i]:
					w.objects[object{aFunction, list.database, spelled, 0}] = true
				case !exists:
					w.objects[object{aFreeName, list.database, spelled, list.mark}] = true
					w.hidesNames = w.hidesNames || hidden
				case !written[i] && !has(aView): // that mark says that there is no such view
					w.objects[object{aView, list.database, spelled, 0}] = true
				}
			}
		}
	}
	return nil
}

// spellings returns the ways in which a statement writes a token. The server's locks go by the exact name.
func spellings(query, token string) (found []string) {
	lower := strings.ToLower(query)
	if len(lower) != len(query) { // the offsets differ
		found = regexp.MustCompile(`(?i)`+regexp.QuoteMeta(token)).FindAllString(query, -1)
	}
	for at := 0; len(lower) == len(query) && token != ""; at += len(token) {
		i := strings.Index(lower[at:], token)
		if i < 0 {
			break
		}
		at += i
		if (!isInWord(query, at-1) || at > 1 && query[at-2] == '\\') && !isInWord(query, at+len(token)) {
			found = append(found, query[at:at+len(token)])
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func isInWord(text string, i int) bool {
	return i >= 0 && i < len(text) && (text[i] == '_' || 'a' <= text[i]|0x20 && text[i]|0x20 <= 'z')
}

// beginsTable reports whether the name of a table may follow a token.
func beginsTable(t sqlwork.Tokens, i int) bool {
	switch token := t.At(i); token {
	case "from", "join", "straight_join":
		return true
	case "update":
		return beginsUpdate(t, i)
	case "using": // in a DELETE, and not in a join or a CONVERT
		for i--; i >= 0 && !slices.Contains([]string{"from", "join", "straight_join", "(", ";"}, t[i]); i-- {
		}
		return t.At(i) == "from"
	case "insert", "replace":
		return t.At(i+1) != "("
	case "table":
		return t.At(i-1) == "into"
	case "into", "ignore", "low_priority", "high_priority", "delayed": // and not SELECT ... INTO, or IGNORE INDEX
		return t.At(i+1) == "table" || t.At(i-1) != "from" && beginsTable(t, i-1)
	default:
		return false
	}
}

// tableNames marks the tokens that stand where the name of a table would. A few others cost only time.
func tableNames(t sqlwork.Tokens, query string) []bool {
	type level struct{ inList, inFunction bool }
	marked := make([]bool, len(t))
	levels := []level{{}} // for each depth of parentheses
	expected := false
	query = strings.ToLower(query)
	for i, token := range t {
		at := &levels[len(levels)-1]
		mayBeName := strings.Contains(query, "`"+token+"`") || strings.Contains(query, `"`+token+`"`) || strings.Contains(query, "["+token+"]") // a token has lost its quotes
		switch {
		case token == "from" && at.inFunction:
		case beginsTable(t, i) && t.At(i-1) != ".":
			marked[i] = expected && mayBeName
			expected, at.inList = true, at.inList || token == "from" || token == "update" || token == "using"
		case token == "(":
			levels = append(levels, level{expected, slices.Contains([]string{"extract", "trim", "substring", "substr", "mid"}, t.At(i-1))})
		case token == ")":
			expected, levels = false, levels[:max(len(levels)-1, 1)]
		case token == ",":
			expected = at.inList
		case token == ".", token == "{", t.At(i-1) == "{", t.At(i+1) == "." && expected:
		case slices.Contains(endsTableList, token) && t.At(i-1) != "." && t.At(i-1) != "for" && (!mayBeName || token == ";"):
			expected, *at = false, level{}
		default:
			marked[i], expected = expected && (token != "dual" || mayBeName), false
		}
	}
	return marked
}

var endsTableList = []string{";", "select", "with", "values", "where", "set", "group", "having", "order", "limit", "union", "returning", "duplicate", "into"}
