package mysql

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A migration can also give a new meaning to a name that reaches no write now: one that nothing has yet, or a table that is only
// read, which could become a view that calls a function. The server locks those of a routine, a trigger or a view when [pins] open
// that. This file finds those of the statement itself.

// readBuiltins notes the words that can come before a parenthesis and are no stored function's name.
func (s *Store) readBuiltins(ctx context.Context) error {
	var words string
	err := s.outcomes.QueryRowContext(ctx, `SET STATEMENT group_concat_max_len = 1000000 FOR SELECT LOWER(GROUP_CONCAT(word SEPARATOR ' ')) FROM (
		SELECT word FROM information_schema.keywords UNION ALL SELECT function FROM information_schema.sql_functions) w`).Scan(&words)
	if number(err) != 0 { // MySQL, or MariaDB before 10.6.3
		return nil
	}
	s.builtins = map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		s.builtins[word] = true
	}
	return err
}

// noteNames takes the tokens of a statement.
func (w walk) noteNames(query string, t sqlwork.Tokens) error {
	isTable, written := tableNames(t), targets(t)
	isCall := func(i int) bool { return t.At(i) == "call" && beginsStatement(t, i) }
	for i, name := range t {
		isProcedure := t.At(i+1) != "." && (isCall(i-1) || t.At(i-1) == "." && isCall(i-3))
		isFunction := t.At(i+1) == "(" && w.store.builtins != nil && (t.At(i-1) == "." || !w.store.builtins[name])
		if !isTable[i] && !isProcedure && !isFunction || name == "" || name[0] == '\'' || !isName.MatchString(name) {
			continue
		}
		database := w.catalog.own
		if t.At(i-1) == "." && !beginsTable(t, i-2) {
			database = t.At(i - 2)
		}
		in, err := w.store.schema(w.catalog, w.catalog.own)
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
		if !isInWord(query, at-1) && !isInWord(query, at+len(token)) {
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
		return t.At(i-1) != "for" && t.At(i-1) != "key"
	case "using":
		return t.At(i+1) != "("
	case "insert", "replace":
		return t.At(i+1) != "("
	default:
		return slices.Contains(writeWords, token)
	}
}

// tableNames marks the tokens that stand where the name of a table would. A few others cost only time.
func tableNames(t sqlwork.Tokens) []bool {
	marked := make([]bool, len(t))
	inList := []bool{false} // for each depth of parentheses
	expected := false
	for i, token := range t {
		last := len(inList) - 1
		switch {
		case beginsTable(t, i) && t.At(i-1) != ".":
			expected, inList[last] = true, inList[last] || token == "from" || token == "update"
		case token == "(":
			inList = append(inList, expected)
		case token == ")":
			expected, inList = false, inList[:max(last, 1)]
		case token == ",":
			expected = inList[last]
		case token == ".", t.At(i+1) == "." && expected:
		case slices.Contains(endsTableList, token) && t.At(i-1) != ".":
			expected, inList[last] = false, false
		default:
			marked[i], expected = expected && token != "dual", false
		}
	}
	return marked
}

var endsTableList = []string{";", "select", "with", "values", "where", "set", "group", "having", "order", "limit", "union", "returning", "duplicate"}
