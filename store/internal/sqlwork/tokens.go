package sqlwork

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strings"
)

// A Syntax is how a server quotes, and how it writes comments, with its default settings.
type Syntax struct {
	token      *regexp.Regexp // its first group is what the server skips
	nameQuotes string
	isPostgres bool
}

const (
	word         = `[\w\x{80}-\x{10ffff}][\w$\x{80}-\x{10ffff}]*`
	mariaDBWord  = `[\w$\x{80}-\x{10ffff}]+`
	escapeString = `'(?:[^'\\]|\\.|'')*'`
)

// The syntaxes. MariaDB runs what is in a comment that begins with ! or M!, and there a word may follow a number or \N with no space.
var (
	Postgres = Syntax{regexp.MustCompile(`(?s)^(?:([\s\v]+|--[^\n\r]*)|/\*|[eE]` + escapeString + `|'(?:[^']|'')*'|"(?:[^"]|"")*"|` +
		`\$(?:[a-zA-Z_\x{80}-\x{10ffff}][\w\x{80}-\x{10ffff}]*)?\$|\$\d+|` + word + `|.)`), `"`, true}

	MariaDB = Syntax{regexp.MustCompile(`(?s)^(?:([\s\v]+|--\n|(?:--[\x00-\x20\x7f]|#)[^\n]*|/\*M?!(?:\d{5,6})?|/\*.*?\*/)|` +
		escapeString + `|"(?:[^"\\]|\\.|"")*"|` + "`(?:[^`]|``)*`|" +
		`(?:\d+\.\d*|\.\d+)(?:[eE][+-]?\d+)?|\d+[eE][+-]?\d+|\\N|` + mariaDBWord + `|.)`), "`", false}
)

var (
	startsWithWord         = regexp.MustCompile(`^` + mariaDBWord)
	startsWithVariable     = regexp.MustCompile(`^(?:\.|` + mariaDBWord + `)+`)
	startsWithEscapeString = regexp.MustCompile(`(?s)^` + escapeString)
)

// Tokens is SQL in lower case, with no comments. A name has lost its quotes, and a string is a single quote and then its text, with any escapes.
type Tokens []string

// Scan splits SQL into tokens. It is for what a server cannot be asked about until it is too late.
func (s Syntax) Scan(sql string) (tokens Tokens) {
	for piece, skipped := range s.cut(sql) {
		if !skipped {
			tokens = append(tokens, strings.ToLower(s.unquote(piece)))
		}
	}
	return tokens
}

// Beginnings returns the first few tokens of each statement in some SQL. It reads no further than it must.
func (s Syntax) Beginnings(sql string) (all []Tokens) {
	const few = 3
	var first Tokens
	lastSemicolon, at := strings.LastIndexByte(strings.TrimRight(sql, "; \t\r\n"), ';'), 0
	for piece, skipped := range s.cut(sql) {
		switch at += len(piece); {
		case piece == ";":
			all, first = append(all, first), nil
		case !skipped && len(first) < few:
			first = append(first, strings.ToLower(s.unquote(piece)))
		case len(first) == few && at > lastSemicolon:
			return append(all, first)
		}
	}
	return append(all, first)
}

func (s Syntax) unquote(piece string) string {
	switch last := piece[len(piece)-1:]; {
	case len(piece) == 1:
	case s.isPostgres && piece[0] == '$' && strings.Contains(piece[1:], "$"):
		tag := piece[:strings.Index(piece[1:], "$")+2]
		return "'" + strings.TrimSuffix(piece[len(tag):], tag)
	case strings.Contains(s.nameQuotes, piece[:1]):
		name := strings.ReplaceAll(piece[1:len(piece)-1], last+last, last)
		if slices.Contains([]string{"", ";", "(", ")", ",", ".", "set", "where"}, strings.ToLower(name)) {
			return "'" + name // it must not pass for that sign or word
		}
		return name
	case last == "'" || last == `"`:
		return "'" + piece[strings.Index(piece, last)+1:len(piece)-1]
	}
	return piece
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
			case strings.HasPrefix(piece, "/*!") || strings.HasPrefix(piece, "/*M!"):
				inComment = true
			case last == "@" && !strings.HasSuffix(sql[:len(sql)-len(rest)], "@@"): // the name of a user's variable may begin like a number
				piece = cmp.Or(startsWithVariable.FindString(rest), piece)
			case piece[0] == '.' && (startsWithWord.MatchString(last) || strings.HasSuffix(last, "`")): // neither is a number
				piece = "."
			case last == ".":
				piece = cmp.Or(startsWithWord.FindString(rest), piece)
			}
			if !skipped {
				escaping = strings.HasPrefix(piece, "e'") || strings.HasPrefix(piece, "E'") || escaping && piece[0] == '\''
			}
			if last = piece; !yield(piece, skipped) {
				return
			}
		}
	}
}

// afterComment allows for PostgreSQL's comments, which nest.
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

// Mentions reports whether SQL has any of some words, which are in lower case. It saves scanning most statements.
func Mentions(sql string, words ...string) bool {
	sql = strings.ToLower(sql)
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(sql, word) })
}
