// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// MySQL takes about as long over a trivial statement as over one that writes a row. So in the ordinary case the store's
// questions are conditions within the statements that it needs anyway. They are the questions of the long way, which
// is taken if an answer is unusual, or if a transaction does more than plain queries and writes. See journal/xa-cost.md.

// provided is SQL for a value, which fails with outOfRange unless a condition holds. It does so in every sql_mode.
func provided(condition, value string) string {
	return `IF(~0 + ((` + condition + `) IS NOT TRUE), ` + value + `, NULL)`
}

// isShort reports whether the statements so far can have left nothing in the session: no setting, user variable or
// named lock. The vote finds out whether a migration has since given one of them stored code to run.
func (t *transaction) isShort() bool {
	return t.store.flavor.hasShortPath && t.isPlain && t.allTraits&(namesLocks|usesSession|fillsSession) == 0
}

// beginShort does what [work.beginLong] does, provided that the answers are those which the session last had.
// If they are not, it leaves the session as it was, and returns false.
func (w *work) beginShort(ctx context.Context, first []step) (begun bool, _ error) {
	s := w.store
	if !s.flavor.hasShortPath || w.serial && w.session.asStatements {
		return false, nil
	}
	usual := fmt.Sprintf(`(%s) IS NULL AND NOT @@read_only AND @@global.%s = '%s' AND (%s) = %t
		AND LAST_INSERT_ID(0) = 0 AND GET_LOCK(%s, 0) AND GET_LOCK(%s, 0)`, findNoCopy, s.flavor.isolation,
		w.session.serversLevel, logsStatements, w.session.asStatements, s.busyLock("CONNECTION_ID()"), w.lock)
	first = append(first, do(`SET wait_timeout = `+provided(usual, idleSeconds)))
	err := w.run(ctx, append(first, w.opening()...)...)
	if number(err) != outOfRange {
		return err == nil, err
	}
	return false, w.trace(ctx, do(`DO RELEASE_ALL_LOCKS()`))
}

// fenceShort takes the fence row of some work, provided that it still has its first row; see checkFirstRow.
func (w *work) fenceShort(req keelwright.Request) ([]step, func(error) error) {
	key := ifThere(sqlstore.Key(req.Part), w.rowAt([]byte(w.global)))
	return []step{w.insertFence(req, key, w.global)}, func(err error) error { return judgeFence(explainShort(err)) }
}

// nameShort does what nameLong does, and takes the attach lock. Only an attempt that is ending can still have that.
func (w *work) nameShort(req keelwright.Request, others []string) []step {
	first := provided(`GET_LOCK(`+w.store.attachLock(req.Part)+`, 0)`, literal([]byte(w.global)))
	rows := strings.Join(append([]string{`(` + first + `, X'')`}, others...), ", ")
	return w.patiently(fmt.Sprintf(`%s ON DUPLICATE KEY UPDATE part = X'%x', roster = X'%x'`,
		insertWork+rows, sqlstore.Key(req.Part), req.Roster))
}

// ifThere is SQL for the key of the only row in an INSERT. That fails with badNull unless some other row is there.
func ifThere(key []byte, row string) string { return `(SELECT ` + literal(key) + ` FROM ` + row + `)` }

// explainShort gives the error of a vote's steps as the long way would.
func explainShort(err error) error {
	switch number(err) {
	case badNull:
		return errRolledBack
	case outOfRange:
		return sqlstore.ErrInspect
	}
	return err
}

// patiently is the flavor's, unless no work locks a gap in the store's tables. Any other wait there is for a moment.
func (t *transaction) patiently(statements ...string) (steps []step) {
	level := cmp.Or(t.session.isolation, t.session.serversLevel)
	if f := t.store.flavor; !f.hasShortPath || t.store.joins.Load() && level != "READ-COMMITTED" {
		return f.patiently(statements...)
	}
	for _, statement := range statements {
		steps = append(steps, do(statement))
	}
	return steps
}

// commitShort is [transaction.giveUp] for a commit. After any error the outcome needs an inspection.
func (t *transaction) commitShort(ctx context.Context) error {
	sure := `RELEASE_ALL_LOCKS() >= 0 AND NOT (` + t.store.flavor.needsInspection() + `)`
	err := t.run(ctx, do(commit+t.xid), do(`SET wait_timeout = `+provided(sure, `@@global.wait_timeout`)+`, `+partSession))
	if err != nil {
		t.store.discard(t.conn)
		return err
	}
	t.store.release(t.conn)
	return nil
}
