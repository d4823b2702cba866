package sqlwork

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The strings of some code may spell a keyword between them. So they are put together as the server would, which gives the texts
// that EXECUTE may run. What only the server knows is left as a gap: %i for a quoted name, %l for a quoted value, and %s for the rest.
// A text is then judged like any other SQL, unless a gap stands where a keyword of a reset could. Then it may reset anything.

// builtChanges returns the changes that some code may make through EXECUTE.
func builtChanges(t Tokens) (changes []Change) {
	anyReset := []Change{{mayReset: true}}
	for i, token := range t {
		if token != "execute" {
			continue
		}
		f := folder{code: t}
		texts := f.expression(t[i+1:], map[string][]string{})
		if f.work > maxFolding {
			return anyReset
		}
		for _, text := range texts {
			built := Postgres.ScanCode(text)
			if hidesKeyword(built) {
				return anyReset
			}
			changes = append(changes, statedChanges(built)...)
		}
	}
	return changes
}

var (
	gapInCommand = regexp.MustCompile(`^(% i|(r|re|res|rese|s|se) %|(re)?set .*%)`)
	wholeSet     = regexp.MustCompile(`^set (constraints|transaction|local (role|schema|time zone|session authorization|.* (to|=))) `)
)

// gapInCall reports whether a gap may name set_config, which quote_ident leaves bare. After INTO it names a table, whose columns follow.
func gapInCall(t Tokens) bool {
	for i := range t {
		if t[i] != "%" || !strings.HasPrefix(t.At(i+1), "i") || t.At(i+2) != "(" || t.At(i-1) == "into" {
			continue
		}
		if arguments := splitArguments(t[i+3:]); len(arguments) == 3 && (mayBeTrue(arguments[2].At(0)) || arguments[1].At(0) == "null") {
			return true
		}
	}
	return false
}

func mayBeTrue(token string) bool {
	return slices.Contains([]string{"true", "'true", "'t", "'on"}, token)
}

// hidesKeyword reports whether a gap may make some statement a SET or a RESET, or is in one whose keywords are not all there.
func hidesKeyword(t Tokens) bool {
	inBlock := false // outside one, THEN and ELSE are part of an expression
	for i := range t {
		if inBlock = inBlock || t[i] == "begin"; i > 0 && t[i-1] != ";" && !(inBlock && isFirst(t, i)) {
			continue
		}
		statement := strings.Join(upTo(t[i:], ";"), " ")
		if gapInCommand.MatchString(statement) && !wholeSet.MatchString(statement) || gapInCall(upTo(t[i:], ";")) {
			return true
		}
	}
	return false
}

// maxFolding bounds the work for one EXECUTE, in operands and joined texts.
const maxFolding = 10_000

// A folder works out the texts that an expression may have. They are incomplete once its work is beyond maxFolding.
type folder struct {
	code Tokens
	work int
}

// expression takes tokens that begin with one, and the texts of the variables whose assignments are being folded.
func (f *folder) expression(t Tokens, known map[string][]string) []string {
	texts, start, depth := []string{""}, 0, 0
	for i := 0; ; i++ {
		switch token := t.At(i); {
		case token == "(":
			depth++
		case token == ")" && depth > 0:
			depth--
		case i >= len(t) || depth == 0 && slices.Contains([]string{";", "into", "using", "loop"}, token):
			return f.join(texts, f.operand(t[start:i], known))
		case depth == 0 && token == "|" && t.At(i+1) == "|":
			texts, start = f.join(texts, f.operand(t[start:i], known)), i+2
			i++
		}
	}
}

func (f *folder) operand(t Tokens, known map[string][]string) []string {
	if f.work++; f.work > maxFolding {
		return nil
	}
	if t.At(0) == "pg_catalog" && t.At(1) == "." {
		t = t[2:]
	}
	if n := len(t); n > 3 && t[n-2] == ":" && t[n-1] == "text" {
		t = t[:n-3]
	}
	switch name := t.At(0); {
	case len(t) == 1 && strings.HasPrefix(name, "'"):
		return []string{name[1:]}
	case len(t) == 1:
		return f.variable(name, known)
	case name == "quote_ident":
		return []string{"%i"}
	case name == "quote_literal" || name == "quote_nullable":
		return []string{"%l"}
	case t.At(len(t)-1) != ")":
	case name == "(":
		return f.expression(t[1:len(t)-1], known)
	case name == "format" && strings.HasPrefix(t.At(2), "'"):
		return f.format(t[2][1:], splitArguments(t[2:]), known)
	case name == "concat":
		texts := []string{""}
		for _, argument := range splitArguments(t[2:]) {
			texts = f.join(texts, f.expression(argument, known))
		}
		return texts
	}
	return []string{"%s"}
}

var formatSpecifier = regexp.MustCompile(`%(?:(\d+)\$)?([-\d*$]*)([sil%])`)

// format takes all of that function's arguments, of which the first is the pattern.
func (f *folder) format(pattern string, arguments []Tokens, known map[string][]string) []string {
	texts, between, n := []string{""}, formatSpecifier.Split(pattern, -1), 0
	for i, specifier := range formatSpecifier.FindAllStringSubmatch(pattern, -1) {
		position, width, kind := specifier[1], specifier[2], specifier[3]
		if position != "" {
			n, _ = strconv.Atoi(position)
		} else if kind != "%" {
			n++
		}
		filled := []string{"%" + kind}
		if width != "" { // it may add spaces, or take an argument
			f.work += maxFolding
		} else if kind == "s" && n > 0 && n < len(arguments) {
			filled = f.expression(arguments[n], known)
		}
		texts = f.join(f.join(texts, between[i:i+1]), filled)
	}
	return f.join(texts, between[len(between)-1:])
}

// variable returns the texts of all its assignments. One that adds to the variable may run any number of times, and in any order. So
// it is folded with each text that the variable starts from, and a gap stands for whatever else is added.
func (f *folder) variable(name string, known map[string][]string) []string {
	if texts, ok := known[name]; ok {
		return texts
	}
	assigned := func(before []string) (texts []string) {
		known := maps.Clone(known)
		known[name] = before
		for i, token := range f.code {
			if token != name || !isFirst(f.code, i) && f.code.At(i-1) != "declare" {
				continue
			}
			statement := upTo(f.code[i:], ";")
			if target := min(len(upTo(statement, "=")), len(upTo(statement, "default"))); target < len(statement) {
				texts = append(texts, f.expression(statement[target+1:], known)...)
			}
		}
		return texts
	}
	first := assigned(nil)
	if first == nil { // it is null, or the code's mark vouches for it
		return append(assigned([]string{""}), "%s")
	}
	all := assigned(first)
	if len(all) == len(first) {
		return all
	}
	if strings.Contains(strings.Join(all, ""), ";") { // what is added may begin a statement
		all = assigned(append(first, ""))
	}
	return f.join(all, []string{"%s"})
}

// join returns each of some texts followed by each of some others.
func (f *folder) join(heads, tails []string) (texts []string) {
	if f.work += len(heads) * len(tails); f.work > maxFolding {
		return nil
	}
	for _, head := range heads {
		for _, tail := range tails {
			f.work += len(head+tail) / 1000 // a text may double at each step
			texts = append(texts, head+tail)
		}
	}
	return texts
}

// upTo returns what comes before some token, or all if that is not there.
func upTo(t Tokens, end string) Tokens {
	if i := slices.Index(t, end); i >= 0 {
		return t[:i]
	}
	return t
}
