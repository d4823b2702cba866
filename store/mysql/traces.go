package mysql

import (
	"context"
	"slices"
	"strings"
)

// traces are the server's account of what has been done in a session that no rollback undoes. It counts statements of each kind,
// also those in routines and those that it refuses.
type traces struct {
	endings   int64  // see [ErrEnded]
	changes   int64  // to the session. The driver cannot reset one, so after any of these the connection is closed.
	variables string // likewise; a digest, since a query can assign them too
}

const changeCounters = `'COM_SET_OPTION', 'COM_SET_ROLE', 'COM_SET_RESOURCE_GROUP', 'COM_CHANGE_DB', 'COM_CREATE_TEMPORARY_TABLE', 'COM_PREPARE_SQL', 'COM_HA_OPEN'`

// isPlain reports whether a statement cannot move any of the counters, so that a transaction with no others need not read them.
// The server counts a statement by its verb, and only stored code runs one statement inside another.
func isPlain(statement string, stored traits) bool {
	return stored&runsCode == 0 && slices.Contains(singleVerbs, verbOf(strings.TrimPrefix(statement, Patiently))) && isSingle(statement)
}

// counters reads those.
func (t *traces) counters() step {
	var name string
	var count int64
	t.endings, t.changes = 0, 0
	return step{text: `SHOW SESSION STATUS WHERE variable_name IN (` + changeCounters + `, ` + endingCounters + `)`, columns: []any{&name, &count}, each: func() {
		if strings.Contains(changeCounters, "'"+strings.ToUpper(name)+"'") {
			t.changes += count
		} else {
			t.endings += count
		}
	}}
}

func (f *flavor) variablesDigest() string {
	return `(SELECT BIT_XOR(CAST(CONV(LEFT(SHA2(CONCAT(variable_name, '=', variable_value), 256), 15), 16, 10) AS UNSIGNED)) FROM ` + f.userVariables + `)`
}

// trace comes before a session's first transaction.
func (t *transaction) trace(ctx context.Context) error {
	var found traces
	err := t.run(ctx, ask(`SELECT `+t.store.flavor.variablesDigest(), &found.variables), found.counters())
	t.session.expected, t.session.isTraced = found, true
	return err
}
