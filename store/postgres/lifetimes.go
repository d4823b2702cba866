package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// To put back a setting that was meant for the session makes later statements run without it. The server cannot say which kind a setting
// is. PREPARE TRANSACTION shows only the session's last value, and most code that makes such a setting also undoes it. So the store
// must be shown: it puts a setting back only if the work's text, or code that it leads to, makes that one locally and none for the session.
// Code that cannot be read may make any, and a local setting would then mask it or be taken for it.

var errUnreadCode = errors.New("postgres: earlier statements have made a local setting, and may have run SQL that is built as it runs, or a routine " +
	"in another language, themselves or in a trigger. That could have made the same setting for the session, so no further database transaction " +
	"can begin in this Keelwright transaction: use SET LOCAL only in the last one, or spell the SQL out")

// lifetimes is what the text of some work has shown.
type lifetimes struct {
	statements []string

	local         []string // the settings that it may have made locally
	session       bool     // it has made one for the session, itself or in code that it names
	unread        bool     // it has run code that cannot be read
	unreadEarlier bool     // and has done so in an earlier database transaction
	sets          bool     // it has used SET LOCAL or set_config, itself or in code that it names
}

// obstacle says why no further database transaction may begin, if the work may have made settings of both kinds.
func (l lifetimes) obstacle() error {
	switch {
	case l.sets && l.session:
		return errSessionSetting
	case l.sets && l.unread:
		return errUnreadCode
	}
	return nil
}

// errNewCode is a conflict, since the next try will know of the code.
var errNewCode = fmt.Errorf("%w: the transaction has used a routine, a view or a trigger that was changed just now, and may have lost a setting", keelwright.ErrConflict)

// checkCode is for work that has had a setting put back, or has not, on the word of a reading that is older than its statements.
func (w *work) checkCode(ctx context.Context) error {
	now, err := w.store.codeSince(ctx, time.Now())
	if err == nil && now.changedFor(w.shown.statements, w.code) && (w.doubtful || slices.ContainsFunc(w.shown.statements, now.reachesSetter)) {
		return errNewCode
	}
	return err
}

// buildsSQL takes the body of a routine. The functions are those of the server's own that run a query which they are given.
// A routine that the work itself makes is in no reading, since that has another session.
var buildsSQL = regexp.MustCompile(`(?i)\b(execute|query_to_xml\w*|ts_stat|ts_rewrite|(create|replace)\s+(function|procedure))\b`).MatchString

// runsUnread reports whether a statement may run code that cannot be read. Its strings are data, unless it has a DO.
func (c *code) runsUnread(sql string) bool {
	if c.reachesUnread(sql) {
		return true
	}
	if !sqlwork.Mentions(sql, "execute", "language", "query_to_xml", "ts_stat", "ts_rewrite", "create", "alter") {
		return false
	}
	begins := func(verbs ...string) bool {
		return slices.ContainsFunc(sqlwork.Postgres.Beginnings(sql), func(t sqlwork.Tokens) bool { return slices.Contains(verbs, t.At(0)) })
	}
	if begins("create", "alter") {
		return true
	} else if begins("do") {
		return buildsSQL(sql) || sqlwork.Mentions(sql, "language") && !sqlwork.Mentions(sql, "plpgsql")
	}
	return slices.ContainsFunc(sqlwork.Postgres.Scan(sql), func(token string) bool { return !strings.HasPrefix(token, "'") && buildsSQL(token) })
}

var errUnnamedSetting = errors.New("postgres: the statement reads a setting whose name it builds, itself or in code that it leads to. " +
	"An earlier database transaction has run code that the store cannot read, which may have made that setting, locally or for a session, so its value could be wrong: spell the name out")

// readsUnnamed reports whether a statement may read a setting that the store cannot name, and so can neither check nor put back.
func (c *code) readsUnnamed(sql string, args []any) bool {
	return c.reachesBuiltReader(sql) || readsBuiltName(sql, args)
}

// mayPutBack takes a setting that one of the work's database transactions has left changed.
func (w *work) mayPutBack(name string) bool {
	reachesLocal := w.code.reachesLocal[name]
	return !w.shown.session && !w.shown.unread &&
		(slices.Contains(w.shown.local, name) || reachesLocal != nil && slices.ContainsFunc(w.shown.statements, reachesLocal))
}

// spellings has the settings for which SET has words of its own, by the first of those.
var spellings = map[string]string{"time": "timezone", "schema": "search_path", "names": "client_encoding", "session": "session_authorization", "xml": "xmloption"}

// withLocal adds to a list the settings that some SQL may make locally, given all that it names.
func withLocal(list []string, sql string, names []string) []string {
	if len(names) == 0 || !setsLocally(sql) {
		return list
	}
	for _, name := range names {
		if setting, ok := spellings[name]; ok {
			name = setting
		}
		if !slices.Contains(list, name) {
			list = append(list, name)
		}
	}
	return list
}

// setsSession reports whether a statement shows that it makes a setting for the session.
func (c *code) setsSession(sql string, args []any) bool {
	if !sqlwork.Mentions(sql, "set") {
		return false
	}
	isSuspect := func(t sqlwork.Tokens) bool { return t.At(0) == "set" || t.At(0) == "reset" || t.At(0) == "do" }
	if !sqlwork.Mentions(sql, "set_config", "pg_settings") && !slices.ContainsFunc(sqlwork.Postgres.Beginnings(sql), isSuspect) {
		return false // which saves scanning each UPDATE
	}
	return c.showsSession(sqlwork.Postgres.Scan(sql), givesOnlyTrue(args), false)
}

// givesOnlyTrue reports whether a statement's boolean parameter must be true. A library passes on only those that are text.
func givesOnlyTrue(args []any) bool {
	has := func(values ...any) bool {
		return slices.ContainsFunc(values, func(value any) bool { return slices.Contains(args, value) })
	}
	return has(true, "true") && !has(false, "false", "f", "off")
}

// showsSession also takes the body of a routine. Strings that may be run could be prose, so there SET counts only before a setting's name.
func (c *code) showsSession(t sqlwork.Tokens, givenTrue, inStrings bool) bool {
	for i, token := range t {
		next := t.At(i + 1)
		isSetting := c.settable[next] || spellings[next] != "" || next == "all" || strings.Contains(next+t.At(i+2), ".")
		isBrief := t.At(i+2) != "." && slices.Contains([]string{"local", "transaction", "constraints"}, next) // not local.x
		switch {
		case beginsCommand(t, i) && (token == "set" || token == "reset") && !isBrief && (isSetting || !inStrings),
			token == "update" && (next == "pg_settings" || t.At(i+3) == "pg_settings"),
			token == "set_config" && next == "(" && !endsWithTrue(t[i+2:], givenTrue):
			return true
		}
	}
	inner := stringsRunBy(t)
	return inner != nil && c.showsSession(inner, false, true)
}

// beginsCommand reports whether a token may be the first of a command, in SQL or in PL/pgSQL.
func beginsCommand(t sqlwork.Tokens, i int) bool {
	return slices.Contains([]string{"", ";", "begin", "then", "else", "loop"}, t.At(i-1))
}

// stringsRunBy returns the tokens of some code's strings, if it has a DO or an EXECUTE that could run them.
func stringsRunBy(t sqlwork.Tokens) sqlwork.Tokens {
	var strung []string
	runs := false
	for i, token := range t {
		runs = runs || token == "execute" || token == "do" && beginsCommand(t, i)
		if strings.HasPrefix(token, "'") {
			strung = append(strung, strings.ReplaceAll(token[1:], "''", "'"))
		}
	}
	if !runs {
		return nil
	}
	return sqlwork.Postgres.Scan(strings.Join(strung, "\n;"))
}

// endsWithTrue takes what follows a call's opening bracket, and reports whether its last argument is true.
func endsWithTrue(t sqlwork.Tokens, givenTrue bool) bool {
	var last string
	for depth, i := 1, 0; depth > 0 && i < len(t); i++ {
		switch {
		case t[i] == "(":
			depth++
		case t[i] == ")":
			depth--
		case t[i] == "," && depth == 1:
			last = t.At(i + 1)
		}
	}
	return slices.Contains([]string{"true", "'true", "'t", "'on"}, last) || givenTrue && strings.HasPrefix(last, "$")
}
