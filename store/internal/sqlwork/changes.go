package sqlwork

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Change is what some SQL of PostgreSQL does to a setting.
type Change struct {
	Name     string // empty if it is computed, and "all" for RESET ALL
	NotEmpty bool   // its value is seen, and is not the empty string

	mayReset bool   // unless the SQL is seen to give it a value
	custom   bool   // its name has a dot, even if the rest is computed
	words    Tokens // of that value, or nil if they are not all seen
	partial  bool   // built SQL may complete its name, and then its value is not seen either
}

// Reaches reports whether it may be a change of some setting.
func (c Change) Reaches(name string) bool {
	return c.Name == name || c.Name == "" || c.Name == "all" && name != "role"
}

// MayReset reports whether it may give some setting the value with which the session began. Two settings take a word for that, even in quotes.
func (c Change) MayReset(name string) bool {
	word, hasWord := map[string]string{"datestyle": "default", "role": "none"}[name]
	isWord := func(token string) bool { return slices.Contains(notInWord.Split(token, -1), word) }
	if c.partial && name != c.Name && strings.HasPrefix(name, c.Name) {
		return true
	}
	return c.Reaches(name) && (c.mayReset || hasWord && !c.custom && (c.words == nil || slices.ContainsFunc(c.words, isWord)))
}

// Changes returns those that some code makes.
func Changes(t Tokens) []Change {
	return append(statedChanges(t), builtChanges(t)...)
}

// isFirst reports whether a token may begin a statement.
func isFirst(t Tokens, i int) bool {
	return slices.Contains([]string{"", ";", "begin", "then", "else", "loop"}, t.At(i-1))
}

// statedChanges returns those whose keywords are among the tokens.
func statedChanges(t Tokens) (changes []Change) {
	for i, token := range t {
		switch first := isFirst(t, i); {
		case first && token == "reset":
			name, _ := settingName(t[i+1:])
			changes = append(changes, Change{Name: name, mayReset: true, partial: goesOn(t[i:], name)})
		case first && token == "set" && t.At(i+1) == "local":
			name, value := settingName(t[i+2:])
			mayBeDefault := value == "default" || value == "_" && !quotesValues(t) || strings.HasPrefix(value, "%") && !quoted.MatchString(value) ||
				name == "" && (value == "" || value == ";") // the value comes with the name
			asName := value == "_" && t.Has("quote_ident") || quotedAsName.MatchString(value) // LOCAL is not reserved, so it gets no quotes
			toLocal := name == "timezone" && (value == "local" || asName && t.At(i+2) == "time")
			begins := func(word string) bool { return strings.HasPrefix(word, value) && goesOn(t[i:], value) }
			mayReset := mayBeDefault || toLocal || begins("default") || name == "timezone" && begins("local") || name == "role" && begins("none")
			changes = append(changes, Change{name, notEmpty(strings.TrimPrefix(value, "'")), mayReset, t.At(i+3) == ".", wordsOf(t[i+2:], value), goesOn(t[i:], name)})
		case token == "set_config" && t.At(i+1) == "(":
			if arguments := splitArguments(t[i+2:]); len(arguments) == 3 {
				name, _ := literal(arguments[0])
				value, isLiteral := literal(arguments[1])
				change := Change{Name: ownName(name), NotEmpty: notEmpty(value), mayReset: !isLiteral && !neverNull(arguments[1]), custom: hasPrefix.MatchString(strings.Join(arguments[0], " "))}
				if unfinished.MatchString(name) {
					change.Name = ""
				}
				if isLiteral && !unfinished.MatchString(value) {
					change.words = Tokens{value}
				}
				changes = append(changes, change)
			}
		}
	}
	return changes
}

var (
	filledIn     = regexp.MustCompile(`%|(^|\.)_($|\.)`)                   // a name or a value that built SQL has yet to complete
	quoted       = regexp.MustCompile(`^%(\d+ ?\$ ?)?[il]\b`)              // a value that format cannot complete with a keyword
	safeValue    = regexp.MustCompile(`^(quote_literal|quote_ident|\d+)$`) // or the string is not appended to, as in split_part(pair, '=', 2)
	quotedAsName = regexp.MustCompile(`^%(\d+ ?\$ ?)?i\b`)
	unfinished   = regexp.MustCompile(` _ |%[-\d$*]*[sil]`) // quoted text of which built SQL has yet to fill in a part
	notInWord    = regexp.MustCompile(`\W+`)
	hasPrefix    = regexp.MustCompile(`^((concat|format) \( )?'\w+\.`)                                                 // a name that begins as a custom one does
	beforeValue  = regexp.MustCompile(`(^'|\blocal\s+\S+)\s*(\bto|=)\s*$|\blocal\s+(time\s+zone|\S+\s|\S*[^\s.])\s*$`) // a string that ends there
)

// quotesValues reports whether some code quotes each value that it appends to SET LOCAL.
func quotesValues(t Tokens) bool {
	inSet := false // where a space may come before a value
	for i, token := range t {
		if !strings.HasPrefix(token, "'") {
			inSet = inSet && token != ";"
			continue
		}
		if inSet = inSet || strings.Contains(token, "local"); !beforeValue.MatchString(token) && !(inSet && strings.TrimSpace(token) == "'" && token != "'") {
			continue
		}
		next := i + 1
		for slices.Contains([]string{"|", ",", "pg_catalog", "."}, t.At(next)) {
			next++
		}
		if !safeValue.MatchString(t.At(next)) {
			return false
		}
		// concat skips a value that is null, and its next argument then stands there.
		if rest := splitArguments(t[i:]); t.At(i+1) == "," && t.At(next+1) == "(" && len(rest) > 2 && !strings.HasPrefix(rest[2].At(0), "';") {
			return false
		}
	}
	return t.Has("quote_literal") || t.Has("quote_ident")
}

// wordsOf returns the rest of a statement, or nil if its first value or a later one is filled in, even between quotes, or has Unicode escapes.
func wordsOf(t Tokens, first string) Tokens {
	t = upTo(t, ";")
	if filledIn.MatchString(first) || t.Has(",", "_") || t.Has(",", "%") || slices.ContainsFunc(t, unfinished.MatchString) || t.Has("u", "&") {
		return nil
	}
	return t
}

// goesOn reports whether built SQL may append to a word, or to the last part of a name, in the first statement.
func goesOn(t Tokens, name string) bool {
	t = upTo(t, ";")
	word := name[strings.LastIndexByte(name, '.')+1:]
	return word != "" && (t.Has(word, "_") || t.Has(word, "%"))
}

// ownName returns the name under which a connection would have a setting. A change of the session's user also changes its role.
func ownName(name string) string {
	if name == "session_authorization" {
		return "role"
	}
	return name
}

func notEmpty(value string) bool {
	value = strings.TrimSpace(value)
	return value != "" && !filledIn.MatchString(value)
}

// settingName takes what follows SET LOCAL or RESET, and also returns the first token of any value.
func settingName(t Tokens) (name, value string) {
	name, next := t.At(0), 1
	switch name + " " + t.At(1) {
	case "time zone":
		name, next = "timezone", 2
	case "session authorization":
		name, next = "role", 2
	}
	for ; t.At(next) == "."; next += 2 {
		name += "." + t.At(next+1)
	}
	if name = ownName(name); name == "schema" {
		name = "search_path"
	} else if filledIn.MatchString(name) {
		name = ""
	}
	if t.At(next-1) == "%" { // its letter follows
		next++
	}
	if t.At(next) == "to" || t.At(next) == "=" {
		next++
	}
	if t.At(next) == "%" {
		return name, "%" + t.At(next+1) + " " + t.At(next+2) + " " + t.At(next+3)
	}
	return name, t.At(next)
}

// splitArguments takes what follows a function's opening bracket.
func splitArguments(t Tokens) (arguments []Tokens) {
	start, depth := 0, 0
	for i, token := range t {
		switch {
		case token == "(" || token == "[":
			depth++
		case token == ")" && depth == 0:
			return append(arguments, t[start:i])
		case token == ")" || token == "]":
			depth--
		case token == "," && depth == 0:
			arguments, start = append(arguments, t[start:i]), i+1
		}
	}
	return nil
}

// literal returns the text of an expression that is one string or whole number, with any brackets and casts that a driver has put round it.
func literal(t Tokens) (text string, ok bool) {
	for i, token := range t {
		switch before, isNumber := t.At(i-1), strings.Trim(token, "0123456789") == ""; {
		case token == "(", token == ")", token == ":", token == "cast" && t.At(i+1) == "(":
		case ok && (token == "as" || before == ":" || before == "as" || token == "varying"): // a type
		case ok && before == "(" && isNumber:
			if length, _ := strconv.Atoi(token); length < len(text) { // the cast cuts it short
				return "", false
			}
		case ok && (token == "." && before == "pg_catalog" || before == "."): // any other dot may call a function
		case !ok && (strings.HasPrefix(token, "'") || isNumber):
			text, ok = strings.TrimPrefix(token, "'"), true
		default:
			return "", false
		}
	}
	return text, ok
}

// neverNull reports whether an expression is a call of concat, or of coalesce with a string at its end.
func neverNull(t Tokens) bool {
	if t.At(1) != "(" || t.At(len(t)-1) != ")" || splitArguments(t[2:len(t)-1]) != nil { // the call must be all of it
		return false
	}
	arguments := splitArguments(t[2:])
	if t[0] != "coalesce" || arguments == nil {
		return t[0] == "concat" && !t.Has("variadic")
	}
	_, ok := literal(arguments[len(arguments)-1])
	return ok
}

var laterParameter = regexp.MustCompile(`,\s*\$(\d+)`)

// WithTrue returns the text by which to judge a statement that has set_config, whose last argument may be a parameter. Parameters are counted from 0.
func WithTrue(query string, isTrue func(parameter int) bool) string {
	if !Mentions(query, "set_config") {
		return query
	}
	return laterParameter.ReplaceAllStringFunc(query, func(match string) string {
		if n, _ := strconv.Atoi(match[strings.IndexByte(match, '$')+1:]); n > 0 && isTrue(n-1) {
			return ", true"
		}
		return match
	})
}
