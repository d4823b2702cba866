package mysql

import (
	"cmp"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// XA PREPARE releases a shared lock, and an application releases a named one before others can see its changes.
const briefLock = "a shared or named lock would not be held until the outcome of a Keelwright transaction: write a row, or read it FOR UPDATE"

var (
	errBriefLock       = errors.New("mysql: " + briefLock)
	errReadOnlySession = errors.New("mysql: a statement in a Keelwright transaction cannot make its session read-only: use BeginTx with ReadOnly")
	errUse             = errors.New("mysql: a statement in a Keelwright transaction cannot change the database with USE: qualify the names of its tables")
)

var gate = sqlwork.Gate{Syntax: sqlwork.MariaDB, Words: []string{"use", "share", "get_lock", "isolation", "only", "autocommit"}, Judge: judge}

func judge(t sqlwork.Tokens) error {
	switch {
	case t.Has("lock", "in", "share", "mode"), t.Has("for", "share"), t.Has("get_lock", "("):
		return errBriefLock
	case t.At(0) == "use", t.Has(";", "use"): // the connection must stay with the store's tables
		return errUse
	case t.Has("transaction", "read", "only"), t.Has(",", "read", "only"), t.Has("tx_read_only", "="), t.Has("transaction_read_only", "="):
		return errReadOnlySession
	}
	// The server takes these, and applies them only after the work.
	for i, token := range t {
		switch {
		case token == "autocommit" && t.At(i+1) == "=" && t.Has("set") && !slices.Contains([]string{"1", "on", "true"}, t.At(i+2)):
			return errors.New("mysql: a statement in a Keelwright transaction cannot turn autocommit off: use BeginTx")
		case token == "isolation" && t.At(i+1) == "level":
			return sqlwork.CheckIsolation(t.At(i + 2))
		case (token == "tx_isolation" || token == "transaction_isolation") && t.At(i+1) == "=" && t.Has("set"):
			return sqlwork.CheckIsolation(strings.TrimPrefix(t.At(i+2), "'"))
		}
	}
	return nil
}

// admit refuses what work cannot do as a session would. It also adds [Patiently], of which code that joins knows nothing.
func (s *Store) admit(query, chosenIsolation string) (string, error) {
	if err := cmp.Or(sqlwork.CheckIsolation(chosenIsolation), gate.Check(query, s.catalog.Load().routines), s.checkTargets(query)); err != nil {
		return "", err
	}
	if sqlwork.Mentions(query, "skip") && !strings.Contains(query, Patiently) && gate.Scan(query).Has("skip", "locked") {
		query = Patiently + query
	}
	return query, nil
}

// probes implements [sqlwork.Probes].
func (s *Store) probes(statement string, _ []driver.NamedValue) (queries []string) {
	if !sqlwork.Mentions(statement, "set", "use", "@") {
		return nil
	}
	t := gate.Scan(statement)
	// Other variables are a query's scratch space, and nobody puts those back.
	for _, name := range userVariables(t) {
		if slices.Contains(s.catalog.Load().variables, name) {
			queries = append(queries, "SELECT CAST(@`"+name+"` AS BINARY) LIMIT 1")
		}
	}
	if t.At(0) != "set" && t.At(0) != "use" && !t.Has(";", "set") && !t.Has(";", "use") {
		return queries
	}
	// A session may fall from the server's default to READ COMMITTED, but not rise from that.
	isRaised := fmt.Sprintf(`%s = 'SERIALIZABLE' OR %[1]s = 'REPEATABLE-READ' AND (%t OR %s <> %[1]s)`, sessionIsolation, s.namesIsolation, globalIsolation)
	return append(queries, `SELECT CONCAT_WS(',', `+isRaised+`, @@sql_select_limit, `+sessionSettings+`) LIMIT 1`)
}

func userVariables(t sqlwork.Tokens) (names []string) {
	for i, token := range t {
		if t.At(i-1) == "@" && t.At(i-2) != "@" && token != "@" && !strings.Contains(token, "`") {
			names = append(names, strings.TrimPrefix(token, "'"))
		}
	}
	return names
}
