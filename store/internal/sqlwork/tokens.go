package sqlwork

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A Syntax is how a server quotes, and how it writes comments.
type Syntax struct {
	token      *regexp.Regexp // its first group is what the server skips
	nameQuotes string
	isPostgres bool // in which comments nest, and DO runs a string
	noEscapes  bool // in an ordinary string
	notUTF8    bool // see [Syntax.NotInUTF8]
}

const (
	word         = `[\w\x{80}-\x{10ffff}][\w$\x{80}-\x{10ffff}]*`
	mariaDBWord  = `[\w$\x{80}-\x{10ffff}]+`
	escapeString = `'(?:[^'\\]|\\.|'')*'`
)

// Ambiguous is a token that no SQL has. It follows SQL that the server may read in a way that the scanner does not know.
const Ambiguous = "ambiguous text"

// The syntaxes, with the servers' default settings.
var (
	Postgres = Syntax{regexp.MustCompile(`(?s)^(?:([\s\v]+|--[^\n\r]*)|/\*|[eE]` + escapeString + `|'(?:[^']|'')*'|"(?:[^"]|"")*"|` +
		`\$(?:[a-zA-Z_\x{80}-\x{10ffff}][\w\x{80}-\x{10ffff}]*)?\$|\$\d+|` + word + `|.)`), `"`, true, true, false}
	MariaDB = MariaDBIn("")
)

// EveryMode has each way in which MariaDB may read SQL, once some has changed the sql_mode.
var EveryMode = []Syntax{MariaDB, MariaDBIn("ANSI_QUOTES"), MariaDBIn("NO_BACKSLASH_ESCAPES"), MariaDBIn("ANSI_QUOTES,NO_BACKSLASH_ESCAPES")}

// MariaDB runs what is in a comment that begins with ! or M!. A name may begin with $. With sql_mode = MSSQL it may be in
// square brackets, which are otherwise an error. A word may follow a number or \N with no space.
func mariaDBToken(single, double string) *regexp.Regexp {
	return regexp.MustCompile(`(?s)^(?:([\s\v]+|--\n|(?:--[\x00-\x20\x7f]|#)[^\n]*|/\*M?!(?:\d{5,6})?|/\*.*?\*/)|'(?:` + single + `|'')*'|"(?:` + double + `|"")*"|` + "`(?:[^`]|``)*`|" +
		`\[(?:[^\]]|\]\])*\]|(?:\d+\.\d*|\.\d+)(?:[eE][+-]?\d+)?|\d+[eE][+-]?\d+|\\N|` + mariaDBWord + `|.)`)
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

// NotInUTF8 is the same syntax in another character set, of which the scanner knows only ASCII.
func (s Syntax) NotInUTF8() Syntax {
	s.notUTF8 = true
	return s
}

var (
	startsWithWord         = regexp.MustCompile(`^` + mariaDBWord)
	startsWithVariable     = regexp.MustCompile(`^(?:\.|` + mariaDBWord + `)+`)
	startsWithEscapeString = regexp.MustCompile(`(?s)^` + escapeString)

	postgresEscape = regexp.MustCompile(`(?s)''|\\(?:[0-7]{1,3}|x[[:xdigit:]]{1,2}|u[[:xdigit:]]{4}|U[[:xdigit:]]{8}|.)`)
	mariaDBEscape  = regexp.MustCompile(`(?s)''|""|\\[^%_]`)

	// In a character set such as GBK, this backslash is the second half of a character.
	halfCharacter = regexp.MustCompile(`[^\x00-\x7f]\\`)
)

// unquote returns the text of a string, which may itself be SQL.
func (s Syntax) unquote(token string) string {
	quote := token[len(token)-1:]
	text := token[strings.Index(token, quote)+1 : len(token)-1]
	if s.noEscapes && token[:1] == quote {
		return strings.ReplaceAll(text, quote+quote, quote)
	}
	escape, letters, controls := mariaDBEscape, "bnrt0Z", "\b\n\r\t\x00\x1a"
	if s.isPostgres {
		escape, letters, controls = postgresEscape, "bnrtf", "\b\n\r\t\f"
	}
	return escape.ReplaceAllStringFunc(text, func(e string) string {
		if e[0] != '\\' && e[:1] != quote {
			return e
		} else if i := strings.IndexByte(letters, e[1]); i >= 0 {
			return controls[i : i+1]
		}
		digits, base := e[1:], 8
		if strings.Contains("xuU", e[1:2]) {
			digits, base = e[2:], 16
		}
		n, err := strconv.ParseInt(digits, base, 32)
		switch {
		case err != nil || !s.isPostgres:
			return e[1:]
		case e[1] == 'u' || e[1] == 'U':
			return string(rune(n))
		}
		return string([]byte{byte(n)})
	})
}

// Tokens is SQL in lower case, with no comments. A name has lost its quotes, and a string is a single quote and then its text.
type Tokens []string

// Scan splits SQL into tokens. It is for what a server cannot be asked about until it is too late.
func (s Syntax) Scan(sql string) Tokens {
	tokens, _, _ := s.scan(sql)
	return tokens.lower()
}

func (t Tokens) lower() Tokens {
	for i := range t {
		t[i] = strings.ToLower(t[i])
	}
	return t
}

// Trusts reports whether a comment in some SQL, or in a block that it gives to DO, has [Trusted]. A string may hold anybody's data.
func (s Syntax) Trusts(sql string) bool {
	if !Mentions(sql, Trusted) {
		return false
	}
	t, trusted, _ := s.scan(sql)
	return trusted || slices.ContainsFunc(s.blocks(t), s.Trusts)
}

// cut yields all of some SQL, piece by piece, and whether the server skips each.
func (s Syntax) cut(sql string) iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		var last string              // the piece before
		var inComment, escaping bool // in one that MariaDB runs; after a string of PostgreSQL's that has escapes
		for rest := sql; rest != ""; rest = rest[len(last):] {
			match := s.token.FindStringSubmatch(rest)
			piece, skipped := match[0], match[1] != ""
			switch {
			case s.isPostgres && piece == "/*":
				piece, skipped = rest[:len(rest)-len(afterComment(rest[2:]))], true
			case s.isPostgres && len(piece) > 1 && piece[0] == '$' && piece[len(piece)-1] == '$':
				_, after, _ := strings.Cut(rest[len(piece):], piece)
				piece = rest[:len(rest)-len(after)]
			case s.isPostgres && escaping && piece[0] == '\'': // it goes on in this one
				piece = cmp.Or(startsWithEscapeString.FindString(rest), piece)
			case s.isPostgres:
			case inComment && strings.HasPrefix(rest, "*/"):
				piece, skipped, inComment = "*/", true, false
			case opensCode(piece):
				inComment = true
			case last == "@" && !strings.HasSuffix(sql[:len(sql)-len(rest)], "@@"): // the name of a user's variable may begin like a number
				piece = cmp.Or(startsWithVariable.FindString(rest), piece)
			case piece[0] == '.' && (startsWithWord.MatchString(last) || strings.HasSuffix(last, "`")): // neither is a number
				piece = "."
			case last == ".":
				piece = cmp.Or(startsWithWord.FindString(rest), piece)
			}
			if !skipped {
				escaping = isEscapeString(piece) || escaping && piece[0] == '\''
			}
			if last = piece; !yield(piece, skipped) {
				return
			}
		}
	}
}

func opensCode(piece string) bool {
	return strings.HasPrefix(piece, "/*!") || strings.HasPrefix(piece, "/*M!")
}

func isEscapeString(piece string) bool {
	return strings.HasPrefix(piece, "e'") || strings.HasPrefix(piece, "E'")
}

// scan keeps the case of strings, which matters if they are SQL. It also returns the SQL without
// the comments that MariaDB runs only if it has the version that is named, if there are any.
func (s Syntax) scan(sql string) (tokens Tokens, trusted bool, forOthers string) {
	var continues bool // in PostgreSQL, a string goes on in the next if a line ends between them
	var escaping, inComment, inVersion, ambiguous bool
	var version string
	var others strings.Builder
	for piece, skipped := range s.cut(sql) {
		// A server that skips such a comment sees no strings in it, and one may skip some versions and run others.
		switch named := piece[len(piece)-1] != '!'; {
		case !s.isPostgres && opensCode(piece):
			ambiguous = ambiguous || inComment || named && version != "" && version != piece
			if inComment, inVersion = true, named; named {
				version = piece
			}
		case inComment && piece == "*/":
			inComment = false
		case inVersion:
			ambiguous = ambiguous || strings.Contains(piece, "*/") || strings.Contains(piece, "/*")
		}
		if !inVersion {
			others.WriteString(piece)
		} else if inVersion = inComment; !inVersion {
			others.WriteByte(' ')
		}
		if skipped {
			trusted = trusted || Mentions(piece, Trusted)
			continues = continues || s.isPostgres && strings.ContainsAny(piece, "\n\r") && strings.HasPrefix(tokens.At(len(tokens)-1), "'")
			continue
		}
		continues = continues && piece[0] == '\''
		escaping = isEscapeString(piece) || escaping && continues
		token, isString := piece, false
		switch last := piece[len(piece)-1:]; {
		case len(piece) == 1:
		case s.isPostgres && piece[0] == '$' && strings.Contains(piece[1:], "$"):
			tag := piece[:strings.Index(piece[1:], "$")+2]
			token = "'" + strings.TrimSuffix(piece[len(tag):], tag)
		case strings.Contains(s.nameQuotes, piece[:1]):
			if token = strings.ReplaceAll(piece[1:len(piece)-1], last+last, last); len(token) == 1 && strings.Contains(";(),.", token) ||
				!s.isPostgres && (strings.EqualFold(token, "set") || strings.EqualFold(token, "where")) {
				token = "'" + token // it must not pass for that sign or word
			}
		case escaping && continues:
			token = "'" + s.unquote("e"+piece)
		case last == "'" || last == `"`:
			token, isString = "'"+s.unquote(piece), true
		}
		if n := len(tokens); s.isPostgres { // the scanner does not read the escapes of U&
			ambiguous = ambiguous || tokens.At(n-2) == "u" && tokens.At(n-1) == "&" && strings.HasSuffix(others.String(), "&"+piece) &&
				(piece[0] == '"' || tokens.At(n-3) == "do" || tokens.At(n-4) == "language")
		} else { // another character set has other spaces
			isForeign := !utf8.ValidString(piece) || s.notUTF8 && utf8.RuneCountInString(piece) < len(piece)
			ambiguous = ambiguous || isForeign && (!isString || halfCharacter.MatchString(piece))
		}
		switch {
		case continues:
			tokens[len(tokens)-1] += token[1:]
		case strings.HasPrefix(token, "'"):
			tokens = append(tokens, token)
		default:
			tokens = append(tokens, strings.ToLower(token))
		}
		continues = false
	}
	if ambiguous || inVersion {
		return append(tokens, ";", Ambiguous), trusted, ""
	} else if version != "" {
		forOthers = others.String()
	}
	return tokens, trusted, forOthers
}

// Split cuts MariaDB's SQL after each semicolon that is not in a string or a comment.
func (s Syntax) Split(sql string) (pieces []string) {
	start, at := 0, 0
	for token := range s.cut(sql) {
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
	t, _, forOthers := s.scan(sql)
	texts := s.built(t)
	if forOthers != "" {
		texts = append(texts, forOthers)
	}
	syntaxes := []Syntax{s}
	if !s.isPostgres && Mentions(sql, "sql_mode") {
		syntaxes = EveryMode
	}
	for _, text := range append(texts, s.blocks(t)...) {
		for _, s := range syntaxes {
			if !s.isPostgres { // an empty statement shows where a text begins
				t = append(t, ";")
			}
			t = append(append(t, ";"), s.ScanCode(text)...)
		}
	}
	return t.lower()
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
func (s Syntax) built(t Tokens) (texts []string) {
	if !t.Has("execute") && !t.Has("prepare") {
		return nil
	}
	builds := s.isPostgres // if the code holds each text whole, its other strings are data
	for i := range t {
		builds = builds || t.IsText(i) && !t.IsWholeText(i)
	}
	var text string
	var skip bool // the rest of the statement is a message, or values
	var cases int // the expressions that are open, whose THEN does not end a statement's condition
	isString := func(i int) bool { return strings.HasPrefix(t.At(i), "'") }
	for i := range len(t) + 1 {
		switch token := t.At(i); {
		case token == "case" && (cases > 0 || !slices.Contains([]string{"", ";", "begin", "then", "else", "loop", "end"}, t.At(i-1))):
			cases++
		case token == "end" && cases > 0:
			cases--
		case token == ";" || i == len(t) || cases == 0 && (token == "then" || token == "loop"):
			if text != "" {
				texts = append(texts, text)
			}
			text, skip, cases = "", false, 0
		case t.IsWholeText(i):
			texts = append(texts, token[1:])
		case token == "raise" || token == "signal" || token == "using":
			skip = true
		case builds && !skip && isString(i):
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

// IsText reports whether a token begins what MariaDB's EXECUTE IMMEDIATE or PREPARE takes as SQL.
func (t Tokens) IsText(i int) bool {
	return t.At(i-2) == "execute" && t.At(i-1) == "immediate" || t.At(i-3) == "prepare" && t.At(i-1) == "from"
}

// IsWholeText reports whether it is a string that has all of that.
func (t Tokens) IsWholeText(i int) bool {
	return t.IsText(i) && strings.HasPrefix(t.At(i), "'") && slices.Contains([]string{"", ";", "using"}, t.At(i+1))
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
