// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"cmp"
	"context"
	"fmt"

	"github.com/keelwright/keelwright"
	calls "github.com/keelwright/keelwright/internal/ticket"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// MySQL parses and answers each statement of a batch by itself. So in the ordinary case the store's questions are
// conditions within the statements that it needs anyway. They are the questions of the long way, which is taken if an
// answer is unusual, or if a transaction does more than plain queries and writes. See journal/xa-short-path.md.

// provided is SQL for a value, which fails with outOfRange unless a condition holds. It does so in every sql_mode.
func provided(condition, value string) string {
	return `IF(~0 + ((` + condition + `) IS NOT TRUE), ` + value + `, NULL)`
}

// leavesNothing reports whether a plain statement can leave no user variable or named lock in the session either.
func leavesNothing(statement string) bool { return !sqlwork.Mentions(statement, "@", "get_lock") }

// isShort reports whether that holds for all so far. The vote finds out whether a migration has since given one of them
// stored code to run.
func (t *transaction) isShort() bool {
	return t.store.flavor.hasShortPath && t.isPlain && !t.leavesTraces
}

// beginShort does what [work.beginLong] does, provided that the answers are those which the session last had.
// It also records a ticket that is on offer. Otherwise it leaves the session as it was, and returns false.
func (w *work) beginShort(ctx context.Context, first []step) (begun bool, _ error) {
	s := w.store
	if !s.flavor.hasShortPath || w.serial && w.session.asStatements {
		return false, nil
	}
	usual := fmt.Sprintf(`(%s) IS NULL AND NOT @@read_only AND @@global.%s = '%s' AND (%s) = %t
		AND LAST_INSERT_ID(0) = 0 AND GET_LOCK(%s, 0) AND GET_LOCK(%s, 0)`, findNoCopy, s.flavor.isolation,
		w.session.serversLevel, logsStatements, w.session.asStatements, s.busyLock("CONNECTION_ID()"), w.lock)
	first = append(first, do(`SET wait_timeout = `+provided(usual, idleSeconds)))
	offer := calls.OfferIn(ctx)
	if offer != nil && trial != "unsafe" { // only now, since a call whose work is elsewhere goes there with the same ticket
		first = append(first, do(`INSERT `+intoTickets(offer.Key)))
	}
	err := w.run(ctx, append(first, w.opening()...)...)
	if n := number(err); n == outOfRange || n == duplicateKey { // the second is for UseTicket to report
		return false, w.trace(ctx, do(`DO RELEASE_ALL_LOCKS()`))
	}
	if offer != nil {
		offer.Recorded = err == nil
	}
	return err == nil, err
}

// fenceShort takes only the fence row. The work has no named lock to count, and keeps those of the store.
func (w *work) fenceShort(req keelwright.Request) ([]step, func(error) error) {
	return []step{w.insertFence(req, w.global)}, judgeFence
}

// withFloor has work whose reads do not lock read the floor itself, after its fence row. It then has that table's
// metadata lock, as a precedent needs. The query is a statement of its own, since within any other it would lock the row.
// It is in lower case for the same reason as [askOfSettings].
func withFloor(part keelwright.Part, fence []step, fenced func(error) error) ([]step, func(error) error) {
	var below string
	query := `select below FROM keelwright_floor WHERE series = ` + literal(seriesOf(part)) + ` LIMIT 1`
	return append(fence, step{text: query, columns: []any{&below}, each: func() {}}), func(err error) error {
		if err == nil && string(sqlstore.Key(part)) < below {
			return sqlstore.ErrInspect
		}
		return fenced(err)
	}
}

// nameShort does what nameLong does, and takes the attach lock. Only an attempt that is ending can still have that.
func (w *work) nameShort(req keelwright.Request, notesLocks bool) []step {
	attach := `GET_LOCK(` + w.store.attachLock(req.Part) + `, 0)`
	if !notesLocks {
		return append(w.nameLong(req, false), do(`DO `+provided(attach, `0`)))
	}
	key := provided(attach, `IF(ROW_COUNT() = 1, `+literal(locksKey(req.Part))+`, NULL)`) // see checkFirstRow
	return w.patiently(w.rename(req), w.noteLocks(key, w.global))
}

// explainShort gives the error of a vote's steps as the long way would.
func explainShort(err error) error {
	switch number(err) {
	case badNull: // which is an error in every sql_mode, for an INSERT of one row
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
	sure := `RELEASE_ALL_LOCKS() >= 0 AND NOT (` + t.session.needsInspection() + `)`
	steps := []step{do(commit + t.xid), do(`SET wait_timeout = ` + provided(sure, `@@global.wait_timeout`) + `, ` + partSession)}
	var hasPlugin bool
	err := t.run(ctx, append(steps, t.session.askIfPluginHasCome(&hasPlugin)...)...)
	if err == nil && hasPlugin {
		err = errPluginChanged
	}
	if err != nil {
		t.store.discard(t.conn)
		return err
	}
	t.store.release(t.conn)
	return nil
}
