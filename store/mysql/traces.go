package mysql

import (
	"context"
	"regexp"
	"slices"
	"strings"
)

// traces are the server's account of what has been done in a session that no rollback undoes. It counts statements of each kind,
// also those in routines and those that it refuses.
type traces struct {
	endings   int64  // see [ErrEnded]
	changes   int64  // to the session. The driver cannot reset one, so after any of these the connection is closed.
	variables string // likewise; a digest, since a query can assign them too
	refused   bool   // see [flavor.refusals]
}

// A kind of statement that is in neither of these counts as one that ends a transaction, since most of the rest do.
var (
	changesSession = regexp.MustCompile(`^Com_(set_option|set_role|set_resource_group|change_db|create_temporary_table|prepare_sql|ha_open)$`)
	leavesNoTrace  = regexp.MustCompile(`^Com_((insert|replace|update|delete|show|stmt|execute|ha)(_.*)?|select|load|do|call_procedure|compound_sql|` +
		`.*savepoint|(re)?signal|get_diagnostics|dealloc_sql|drop_temporary_table|unlock_tables|checksum|explain_other|help|kill|empty_query|admin_commands|` +
		`xa_(end|prepare|commit|rollback|recover))$`)
)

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
	return step{text: `SHOW SESSION STATUS WHERE LEFT(variable_name, 4) = 'Com_' AND value <> '0'`, columns: []any{&name, &count}, each: func() {
		if changesSession.MatchString(name) {
			t.changes += count
		} else if !leavesNoTrace.MatchString(name) {
			t.endings += count
		}
	}}
}

// steps read the counters, and any record of refusals. They set recorded if that is whole.
func (t *traces) steps(f *flavor, recorded *bool) []step {
	if f.refusals == "" {
		return []step{t.counters()}
	}
	return []step{ask(f.refusals, &t.refused, recorded), t.counters()}
}

func (f *flavor) variablesDigest() string {
	return `(SELECT BIT_XOR(CAST(CONV(LEFT(SHA2(CONCAT(variable_name, '=', variable_value), 256), 15), 16, 10) AS UNSIGNED)) FROM ` + f.userVariables + `)`
}

// trace comes before a session's first transaction, and after a batch that has run only in part. Other steps may go first.
func (t *transaction) trace(ctx context.Context, first ...step) error {
	var found traces
	state := ask(`SELECT `+serverLife+`, `+t.store.flavor.variablesDigest(), &t.session.life, &found.variables)
	err := t.run(ctx, append(first, state, found.counters())...)
	t.session.expected, t.session.isTraced = found, true
	return err
}
