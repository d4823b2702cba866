package mysql

import (
	"cmp"
	"database/sql/driver"
	"errors"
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

var gate = sqlwork.Gate{Syntax: sqlwork.MariaDB, Words: []string{"use", "share", "get_lock", "isolation", "only"}, Judge: judge}

func judge(t sqlwork.Tokens) error {
	switch {
	case t.Has("lock", "in", "share", "mode"), t.Has("for", "share"), t.Has("get_lock", "("):
		return errBriefLock
	case t.At(0) == "use", t.Has(";", "use"): // the connection must stay with the store's tables
		return errUse
	case t.Has("transaction", "read", "only"), t.Has(",", "read", "only"), t.Has("tx_read_only", "="), t.Has("transaction_read_only", "="):
		return errReadOnlySession
	}
	// The server takes these, and applies them only to the session's next transaction.
	for i, token := range t {
		switch {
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
	if err := cmp.Or(sqlwork.CheckIsolation(chosenIsolation), gate.Check(query, s.catalog.Load().routines)); err != nil {
		return "", err
	}
	if sqlwork.Mentions(query, "skip") && !strings.Contains(query, Patiently) && gate.Scan(query).Has("skip", "locked") {
		query = Patiently + query
	}
	return query, nil
}

// probes implements [sqlwork.Probes].
func probes(statement string, _ []driver.NamedValue) []string {
	if !sqlwork.Mentions(statement, "set", "use") {
		return nil
	}
	if t := gate.Scan(statement); t.At(0) != "set" && t.At(0) != "use" && !t.Has(";", "set") && !t.Has(";", "use") {
		return nil
	}
	return []string{`SELECT CONCAT_WS(',', ` + sessionIsolation + ` = 'SERIALIZABLE', @@sql_select_limit, ` + sessionSettings + `) LIMIT 1`}
}
