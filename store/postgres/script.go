package postgres

import (
	"encoding/hex"
	"strconv"
	"strings"
)

// A statement is one of the store's own. Its arguments are text, and each use of one has a cast, as in $1::text.
type statement struct {
	sql  string
	args []string
	once bool // its text will not come again
}

// A script is the statements of one round trip. The server skips those that follow one that fails.
type script []statement

// do returns the script with a statement added.
func (s script) do(sql string, args ...string) script {
	return append(s[:len(s):len(s)], statement{sql: sql, args: args})
}

// doOnce is for a statement that cannot take arguments, and has a value in its text.
func (s script) doOnce(sql string) script {
	return append(s[:len(s):len(s)], statement{sql: sql, once: true})
}

func scriptOf(statements ...string) script {
	s := make(script, len(statements))
	for i, sql := range statements {
		s[i].sql = sql
	}
	return s
}

// String puts the arguments into the text.
func (s script) String() string {
	var text strings.Builder
	for _, statement := range s {
		var pairs []string
		for i, arg := range statement.args {
			pairs = append(pairs, "$"+strconv.Itoa(i+1)+"::", quote(arg)+"::")
		}
		text.WriteString(strings.NewReplacer(pairs...).Replace(statement.sql) + ";\n")
	}
	return text.String()
}

// bytea returns an argument of that type.
func bytea(b []byte) string { return `\x` + hex.EncodeToString(b) }
