package sqlwork

import (
	"regexp"
	"slices"
	"strings"
)

// A Syntax is how a server quotes, and how it writes comments.
type Syntax struct {
	token        *regexp.Regexp // its first group is what the server skips
	nameQuote    string
	nestsComment bool
}

const word = `[\w\x{80}-\x{10ffff}][\w$\x{80}-\x{10ffff}]*`

// The syntaxes. MariaDB runs what is in a comment that begins with ! or M!.
var (
	Postgres = Syntax{regexp.MustCompile(`(?s)^(?:(\s+|--[^\n\r]*)|/\*|e'(?:[^'\\]|\\.|'')*'|'(?:[^']|'')*'|"[^"]*"|\$(?:[a-z_]\w*)?\$|\$\d+|` + word + `|.)`), `"`, true}
	MariaDB  = Syntax{regexp.MustCompile(`(?s)^(?:(\s+|(?:--\s|#)[^\n]*|/\*m?!\d*|\*/|/\*.*?\*/)|'(?:[^'\\]|\\.|'')*'|"(?:[^"\\]|\\.|"")*"|` + "`[^`]*`|" + word + `|.)`), "`", false}
)

// Tokens is SQL in lower case, with no comments. A name has lost its quotes, and a string is a single quote and then its text.
type Tokens []string

// Scan splits SQL into tokens. It is for what a server cannot be asked about until it is too late.
func (s Syntax) Scan(sql string) (tokens Tokens) {
	for rest := strings.ToLower(sql); rest != ""; {
		match := s.token.FindStringSubmatch(rest)
		token := match[0]
		rest = rest[len(token):]
		switch last := token[len(token)-1]; {
		case match[1] != "":
			continue
		case token == "/*" && s.nestsComment:
			rest = afterComment(rest)
			continue
		case len(token) == 1:
		case token[:1] == s.nameQuote:
			token = token[1 : len(token)-1]
		case last == '\'' || last == '"':
			token = "'" + strings.ReplaceAll(token[strings.IndexByte(token, last)+1:len(token)-1], "''", "'")
		case token[0] == '$' && last == '$':
			token, rest, _ = strings.Cut(rest, token)
			token = "'" + token
		}
		tokens = append(tokens, token)
	}
	return tokens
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
