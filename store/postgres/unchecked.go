package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Work that has run the application's SQL can be checked only after it is prepared (see settings.go), and its session may die
// before it has acted on the result. So such a part's name has no roster, and nobody votes for it until that is in
// keelwright_register. The column is written once: with the roster, by the session that has passed the check, or with
// the word rejected, by anybody. After that word nobody has voted or ever will, and rule 2 of package sqlstore allows a rollback.
const (
	rejected = "rejected"

	// keepFirstRoster ends an INSERT of a roster. It divides by zero if the part is rejected.
	keepFirstRoster = writeRosterOnce + ` RETURNING 1 / (roster <> '` + rejected + `')::int`
	writeRosterOnce = ` ON CONFLICT (part) DO UPDATE SET roster = coalesce(keelwright_register.roster, excluded.roster)`

	// checkLock is the key of an advisory lock, which a session has from before it prepares part until it has saved the roster.
	// It only keeps inspections from rejecting a part whose session is still at work.
	checkLock = `hashtextextended(encode(part, 'hex'), 0)`
)

// holdUnlessChanged is [Store.hold] for such work, and for any other whose roster is too long for its name. If all is well, it takes no more round trips.
func (w *work) holdUnlessChanged(ctx context.Context, conn *pgx.Conn, req keelwright.Request) error {
	name, key := w.store.stem(req.Part)+rosterInTable, fmt.Sprintf(`decode('%x', 'hex')`, sqlstore.Key(req.Part))
	// The lock comes after the application's deferred triggers, which could release it. A check that fails leaves
	// the session in a transaction, so that the idle limit frees the lock if the replica freezes.
	before := slices.Concat(beforePrepare, []string{`SELECT pg_advisory_lock(` + checkLock + `) FROM ` + key + ` AS part`})
	checkAt := len(before) + 2 // after PREPARE TRANSACTION and BEGIN
	var check []string
	if w.joined { // no name is a number, so this fails if there is one, and the server skips the rest
		check = []string{`SELECT name::int FROM (` + changed(w.watched()) + `) AS lost`}
	}
	save := []string{`RESET ALL`, `RESET SESSION AUTHORIZATION`, `RESET ROLE`, `COMMIT`, beginPart, `SET LOCAL lock_timeout = 0`, // an inspection may be raising the register
		fmt.Sprintf(`INSERT INTO keelwright_register (part, roster) VALUES (%s, decode('%x', 'hex'))`, key, req.Roster) + keepFirstRoster, `COMMIT`}
	results, err := sendPrepare(ctx, w.waiter, before, name, slices.Concat([]string{`BEGIN`}, check, save, afterPrepare))
	if err == nil {
		return w.store.held(conn, req.Part, name, synced(results, nil))
	}
	defer func() { // until then the lock stays
		if _, err := conn.Exec(ctx, "ROLLBACK; "+strings.Join(afterPrepare, "; ")); err != nil {
			_ = conn.Close(ctx)
		}
	}()
	switch state := sqlState(err); {
	case len(results) == checkAt && state != "":
		if w.store.reject(ctx, req.Part); state == invalidText {
			return errSessionSetting
		}
	case len(results) > checkAt && state == divisionByZero:
		err = keelwright.ErrVetoed
	}
	return w.store.held(conn, req.Part, name, err)
}

// reject rolls back a part unless its roster has been saved. If that fails, the part is left to the next Recover, or to its outcome.
func (s *Store) reject(ctx context.Context, part keelwright.Part) {
	var b pgx.Batch
	var isRejected bool
	b.Queue(`INSERT INTO keelwright_register (part, roster) VALUES ($1, '`+rejected+`')`+writeRosterOnce+` RETURNING roster = '`+rejected+`'`, sqlstore.Key(part)).
		QueryRow(func(row pgx.Row) error { return row.Scan(&isRejected) })
	if s.durably(ctx, &b) != nil || !isRejected {
		return
	}
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	_, _ = s.outcomes.Exec(ctx, rollback+quote(s.stem(part)+rosterInTable))
}
