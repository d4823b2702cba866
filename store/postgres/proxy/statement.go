package proxy

import (
	"regexp"
	"strings"
)

// A verb says what the proxy does with a statement. All but forward are about the state of a session, which the
// application's connection does not have, so the proxy carries them out itself.
type verb uint8

const (
	forward verb = iota
	empty
	setScope
	setName
	setExactFloats
	begin
	commit
	rollback
	deallocate
	ignore
	refuse
)

// A statement is some SQL, and the types of its parameters: those that the driver gave, and then all that the server inferred.
type statement struct {
	sql      string
	types    []uint32
	verb     verb
	argument string // a token, a name, or the reason for a refusal
	tag      string // with which it completes, unless it is forwarded
	columns  string // of its result, when it was first parsed
	readOnly bool   // it begins such a transaction
}

const (
	// A comment must be matched to the end of its line, or its last words could be taken for the statement.
	gap      = `(?:\s|--[^\n\r]*(?:[\n\r]|$)|/\*[^*]*\*/)`
	optional = `(?:\s+(?:work|transaction))?`
	mode     = `(?:[\s,]+(?:isolation\s+level\s+read\s+(?:un)?committed|read\s+(?:only|write)|(?:not\s+)?deferrable))`
)

func whole(pattern string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^` + gap + `*` + pattern + `(?:;|` + gap + `)*$`)
}

// A statement that controls a transaction and matches none of these is forwarded. It then ends the
// work, either by the store's own guard or by its tag: see [foreignTags].
var patterns = []struct {
	pattern     *regexp.Regexp
	verb        verb
	tag, reason string
}{
	{whole(`set\s+keelwright\.scope\s*(?:=|to)\s*'([^']*)'`), setScope, "SET", ""},
	{whole(`begin` + optional + mode + `*`), begin, "BEGIN", ""},
	{whole(`start\s+transaction` + mode + `*`), begin, "START TRANSACTION", ""},
	{whole(`(?:commit|end)` + optional), commit, "COMMIT", ""},
	{whole(`(?:rollback|abort)` + optional), rollback, "ROLLBACK", ""},
	{whole(``), empty, "", ""},
	{whole(`(?:deallocate(?:\s+prepare)?|discard)\s+all`), deallocate, "DEALLOCATE ALL", ""},
	{whole(`deallocate(?:\s+prepare)?\s+"?(\w+)"?`), deallocate, "DEALLOCATE", ""},
	{whole(`set\s+session\s+characteristics\s[\w\s,]*[\s,]read\s+only[\w\s,]*`), refuse, "", "a connection through the Keelwright agent cannot be made read-only: use BEGIN READ ONLY"},
	{whole(`set\s+application_name\s*(?:=|to)\s*'((?:[^'\\]|'')*)'`), setName, "SET", ""},
	{whole(`set\s+extra_float_digits\s*(?:=|to)\s*(?:'[123]'|[123])`), setExactFloats, "SET", ""},
	// Drivers and pools send this by themselves, and it does not change what a statement does.
	{whole(`set\s+(?:session\s+characteristics\s+as\s+)?transaction` + mode + `+`), ignore, "SET", ""},
	{whole(`(?:begin|start|set)\s[\w\s,]*isolation\s+level[\w\s,]*`), refuse, "", onlyReadCommitted},
}

const setReadOnly = "SET LOCAL transaction_read_only = on"

const onlyReadCommitted = "the work of a Keelwright transaction runs at READ COMMITTED: lock the rows that you read instead"

var (
	rollbackToSavepoint = regexp.MustCompile(`(?i)^` + gap + `*rollback` + optional + `\s+to\s`)
	readOnly            = whole(`[\w\s,]+[\s,]read\s+only[\w\s,]*`)
)

// classify decides what to do with some SQL.
func classify(sql string, types []uint32) *statement {
	s := &statement{sql: sql, types: types}
	if isData(sql) {
		return s
	}
	for _, p := range patterns {
		if match := p.pattern.FindStringSubmatch(sql); match != nil {
			if s.verb, s.tag, s.argument = p.verb, p.tag, p.reason; len(match) > 1 {
				s.argument = match[1]
			}
			break
		}
	}
	if s.readOnly = readOnly.MatchString(sql); s.readOnly && s.verb == ignore {
		s.verb, s.sql = forward, setReadOnly
	}
	return s
}

// isData recognises most statements cheaply, so that they need not be matched against the patterns.
func isData(sql string) bool {
	sql = strings.TrimSpace(sql)
	switch strings.ToLower(sql[:min(len(sql), 6)]) {
	case "select", "insert", "update", "delete":
		return true
	}
	return false
}

// foreignTags are those of statements that must not run on the store's connection, but can hide among
// others in one query. After a hidden BEGIN, the application's ROLLBACK would undo nothing. The rest change
// the prepared statements of a connection that other work will use.
var foreignTags = map[string]bool{"BEGIN": true, "START TRANSACTION": true, "PREPARE": true, "DEALLOCATE": true, "DEALLOCATE ALL": true}
