package sqlwork

import (
	"regexp"
	"slices"
	"strings"
)

// A Syntax is how a server quotes, and how it writes comments.
type Syntax struct {
	token      *regexp.Regexp // its first group is what the server skips
	nameQuotes string
	isPostgres bool // in which comments nest, and DO runs a string
	noEscapes  bool // in an ordinary string
}

const word = `[\w\x{80}-\x{10ffff}][\w$\x{80}-\x{10ffff}]*`

// The syntaxes, with the servers' default settings.
var (
	Postgres = Syntax{regexp.MustCompile(`(?s)^(?:(\s+|--[^\n\r]*)|/\*|e'(?:[^'\\]|\\.|'')*'|'(?:[^']|'')*'|"(?:[^"]|"")*"|\$(?:[a-z_]\w*)?\$|\$\d+|` + word + `|.)`), `"`, true, true}
	MariaDB  = MariaDBIn("")
)

// EveryMode has each way in which MariaDB may read SQL, once some has changed the sql_mode.
var EveryMode = []Syntax{MariaDB, MariaDBIn("ANSI_QUOTES"), MariaDBIn("NO_BACKSLASH_ESCAPES"), MariaDBIn("ANSI_QUOTES,NO_BACKSLASH_ESCAPES")}

// MariaDB runs what is in a comment that begins with ! or M!. A name may begin with $. With sql_mode = MSSQL it may be in
// square brackets, which are otherwise an error.
func mariaDBToken(single, double string) *regexp.Regexp {
	return regexp.MustCompile(`(?s)^(?:([\s\v]+|--\n|(?:--[\x00-\x20\x7f]|#)[^\n]*|/\*m?!\d*|\*/|/\*.*?\*/)|'(?:` + single + `|'')*'|"(?:` + double + `|"")*"|` + "`(?:[^`]|``)*`|" +
		`\[(?:[^\]]|\]\])*\]|[\w$\x{80}-\x{10ffff}]+|.)`)
}

var (
	withEscapes    = mariaDBToken(`[^'\\]|\\.`, `[^"\\]|\\.`)
	withANSIQuotes = mariaDBToken(`[^'\\]|\\.`, `[^"]`)
	withNoEscapes  = mariaDBToken(`[^']`, `[^"]`)
)

// MariaDBIn returns the syntax of an sql_mode.
func MariaDBIn(mode string) Syntax {
	s := Syntax{token: withEscapes, nameQuotes: "`["}
	if strings.Contains(mode, "ANSI_QUOTES") {
		s.token, s.nameQuotes = withANSIQuotes, "`[\""
	}
	if strings.Contains(mode, "NO_BACKSLASH_ESCAPES") {
		s.token, s.noEscapes = withNoEscapes, true
	}
	return s
}

var (
	// escapes reads those that could hide a word or a quote in SQL that is itself in a string.
	escapes = strings.NewReplacer(`''`, `'`, `\'`, `'`, `\"`, `"`, `\\`, `\`, `\n`, "\n", `\r`, "\r", `\t`, "\t")

	// forSomeVersions is a comment that MariaDB runs only if it has the version that is named.
	forSomeVersions = regexp.MustCompile(`(?is)/\*m?!\d.*?\*/`)
)

// Tokens is SQL in lower case, with no comments. A name has lost its quotes, and a string is a single quote and then its text.
type Tokens []string

// Scan splits SQL into tokens. It is for what a server cannot be asked about until it is too late.
func (s Syntax) Scan(sql string) Tokens {
	tokens, _ := s.scan(sql)
	return tokens
}

// Trusts reports whether a comment in some SQL, or in a block that it gives to DO, has [Trusted]. A string may hold anybody's data.
func (s Syntax) Trusts(sql string) bool {
	if !Mentions(sql, Trusted) {
		return false
	}
	t, trusted := s.scan(sql)
	return trusted || slices.ContainsFunc(s.blocks(t), s.Trusts)
}

func (s Syntax) scan(sql string) (tokens Tokens, trusted bool) {
	var continues bool // in PostgreSQL, a string goes on in the next if a line ends between them
	for rest := strings.ToLower(sql); rest != ""; {
		match := s.token.FindStringSubmatch(rest)
		token := match[0]
		rest = rest[len(token):]
		switch last := token[len(token)-1]; {
		case match[1] != "":
			trusted = trusted || strings.Contains(token, Trusted)
			continues = continues || s.isPostgres && strings.Contains(token, "\n") && strings.HasPrefix(tokens.At(len(tokens)-1), "'")
			continue
		case token == "/*" && s.isPostgres:
			after := afterComment(rest)
			rest, trusted = after, trusted || strings.Contains(rest[:len(rest)-len(after)], Trusted)
			continue
		case len(token) == 1:
		case strings.Contains(s.nameQuotes, token[:1]):
			token = strings.ReplaceAll(token[1:len(token)-1], string([]byte{last, last}), string(last))
		case last == '\'' || last == '"':
			text := token[strings.IndexByte(token, last)+1 : len(token)-1]
			if s.noEscapes && token[0] != 'e' {
				token = "'" + strings.ReplaceAll(text, "''", "'")
			} else {
				token = "'" + escapes.Replace(text)
			}
		case s.isPostgres && token[0] == '$' && last == '$':
			token, rest, _ = strings.Cut(rest, token)
			token = "'" + token
		}
		if continues && match[0][0] == '\'' {
			tokens[len(tokens)-1] += token[1:]
		} else {
			tokens = append(tokens, token)
		}
		continues = false
	}
	return tokens, trusted
}

// Split cuts MariaDB's SQL after each semicolon that is not in a string or a comment.
func (s Syntax) Split(sql string) (pieces []string) {
	start := 0
	for at := 0; at < len(sql); {
		token := s.token.FindString(sql[at:])
		if at += len(token); token == ";" {
			pieces, start = append(pieces, sql[start:at]), at
		}
	}
	return append(pieces, sql[start:])
}

func afterComment(rest string) string {
	for depth := 1; depth > 0 && rest != ""; {
		switch {
		case strings.HasPrefix(rest, "/*"):
			depth, rest = depth+1, rest[2:]
		case strings.HasPrefix(rest, "*/"):
			depth, rest = depth-1, rest[2:]
		default:
			rest = rest[1:]
		}
	}
	return rest
}

// ScanCode is Scan, followed by the statements that the SQL would run from its strings.
func (s Syntax) ScanCode(sql string) Tokens {
	t := s.Scan(sql)
	texts := t.built()
	if !s.isPostgres && forSomeVersions.MatchString(sql) {
		texts = append(texts, forSomeVersions.ReplaceAllString(sql, " "))
	}
	syntaxes := []Syntax{s}
	if !s.isPostgres && Mentions(sql, "sql_mode") {
		syntaxes = EveryMode
	}
	for _, text := range append(texts, s.blocks(t)...) {
		for _, s := range syntaxes {
			t = append(append(t, ";"), s.ScanCode(text)...)
		}
	}
	return t
}

// blocks returns the code that is given to DO.
func (s Syntax) blocks(t Tokens) (texts []string) {
	for i, token := range t {
		if strings.HasPrefix(token, "'") && s.isPostgres && (t.At(i-1) == "do" || t.At(i-3) == "do" && t.At(i-2) == "language") {
			texts = append(texts, token[1:])
		}
	}
	return texts
}

// built guesses at the SQL that some code builds and then gives to EXECUTE. It joins the strings of each of its
// statements, with a name for whatever comes between them.
func (t Tokens) built() (texts []string) {
	if !t.Has("execute") && !t.Has("prepare") {
		return nil
	}
	var text string
	var skip bool // the rest of the statement is a message, or values
	isString := func(i int) bool { return strings.HasPrefix(t.At(i), "'") }
	for i := range len(t) + 1 {
		switch token := t.At(i); {
		case token == ";" || i == len(t):
			if text != "" {
				texts = append(texts, text)
			}
			text, skip = "", false
		case token == "raise" || token == "signal" || token == "using":
			skip = true
		case !skip && isString(i):
			if text == "" && t.At(i-1) == "|" { // it continues some earlier text
				text = "_ "
			}
			if text += token[1:]; !isString(i+2) && (t.At(i+1) != "|" || !isString(i+3)) {
				text += " _ "
			}
		}
	}
	return texts
}

// At returns a token, or "" beyond either end.
func (t Tokens) At(i int) string {
	if i < 0 || i >= len(t) {
		return ""
	}
	return t[i]
}

// Has reports whether some tokens come in a row.
func (t Tokens) Has(row ...string) bool {
	for i := 0; i+len(row) <= len(t); i++ {
		if slices.Equal(t[i:i+len(row)], row) {
			return true
		}
	}
	return false
}
