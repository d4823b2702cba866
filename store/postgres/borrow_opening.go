package postgres

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A loan begins in one of two ways. The full opening suits any session. The quick one runs statements that an earlier loan has left
// prepared, and does not read the server's table of locks. It fails on any other session, and the full one then follows.

// beforeLoan makes a session read-only outside the work's transaction, as the store's own are. That must outlast a ROLLBACK of the
// application's, so it is committed. It divides by zero if that would commit somebody else's writes as well.
const beforeLoan = `BEGIN; SELECT current_setting('` + readOnlyDefault + `'), 1 / (txid_current_if_assigned() IS NULL)::int,
	set_config('` + readOnlyDefault + `', NULL, true) || ' ' || set_config('` + readOnlyDefault + `', 'on', false); `

var beginLoan = `; COMMIT; ` + beginPart + `; SET LOCAL ` + stage + ` = handler; ` + limitIdling + `; `

// open begins the work on a borrowed connection. If it fails, it has returned that.
func (w *work) open(ctx context.Context, b *borrowed) error {
	opening := w.opening()
	badge := badgeOf(opening)
	var row []string
	var err error
	if b.isQuick = b.from.habit.expectsBadge(); b.isQuick {
		row, err = b.Run(ctx, beforeLoan+`EXECUTE `+badge+beginLoan+executing(opening))
		if sqlState(err) == noSuchStatement {
			b.isQuick = false
			_, err = b.Run(ctx, `ROLLBACK`)
		}
	}
	if err == nil && !b.isQuick {
		row, err = b.Run(ctx, beforeLoan+`SELECT `+countAdvisory+`, plans.* FROM `+readLentPlans+` AS plans`+beginLoan+opening.String())
	}
	if err != nil {
		b.release(true) // nobody knows how far it got
		return explainLoan(err)
	}
	if err = w.accept(ctx, b, row); err == nil {
		err = b.pin(ctx, badge, opening)
	}
	if err != nil && w.giveUp(ctx) != nil {
		w.store.endSoon(w.backend)
	}
	return err
}

// accept takes the results of either opening.
func (w *work) accept(ctx context.Context, b *borrowed, row []string) error {
	wasReadOnly, advisoryLocks, plans, sign := row[0], row[3], row[4], row[5]
	// A value for the session outranks the server's, and would keep it writable after a switchover has frozen that. So the
	// setting is reset, unless the application had made it differ.
	value := quote(wasReadOnly)
	if afterReset, _, _ := strings.Cut(row[2], " "); afterReset == wasReadOnly {
		value = "NULL"
	}
	b.restore = `SELECT set_config('` + readOnlyDefault + `', ` + value + `, false)`
	b.plans, b.knowsAllPlans = strings.Fields(plans), !b.isQuick
	err := w.opened(row[6:])
	switch {
	case !b.isQuick && advisoryLocks != "0": // which are left as they are
		return errInUse
	case wasReadOnly == "on":
		return errReadOnlyPool
	case err == errOtherFence:
		return errOtherDatabase
	case err != nil:
		return err
	case b.PID() != 0 && b.PID() != uint32(w.backend.pid): // a pooler makes one up
		return errPooledLoan
	}
	b.hadNoLocks = !b.isQuick
	seen, err := w.store.sightings.find(lentSession{w.backend.pid, sign}, func() (seen sighting, err error) {
		if seen.started, err = w.findSession(ctx); err == nil && b.isQuick {
			err = b.readPlans(ctx)
		}
		seen.plans = slices.Clip(b.plans)
		return seen, err
	})
	if b.isQuick {
		b.plans = seen.plans
	}
	w.waiter = &waiter{watcher: &w.store.locks, noCancel: new(atomic.Bool), session: w.backend, started: seen.started, limit: w.wait}
	return err
}

// badgeOf names a statement that a session has only if it has all those of an opening.
func badgeOf(opening script) string {
	var texts strings.Builder
	for _, each := range opening {
		texts.WriteString(each.sql)
	}
	return planName(texts.String())
}

// pin gives a session its badge, once it is lent for a second time. The badge's columns are those that the full opening reads.
func (b *borrowed) pin(ctx context.Context, badge string, opening script) error {
	has := b.isQuick || slices.Contains(b.plans, badge)
	if b.from.habit.note(has); has || len(b.plans) == 0 || len(b.plans)+len(opening) >= maxPlans {
		return nil
	}
	var text strings.Builder
	for _, each := range opening {
		if name, isNew := b.planFor(each); isNew {
			text.WriteString(preparing(name, each))
		}
	}
	_, err := b.Run(ctx, text.String()+`PREPARE `+badge+` AS SELECT NULL, NULL, '`+rand.Text()+`'`)
	b.unsureOfPlans = err != nil
	return err
}

// A habit predicts whether a pool's next session will have a badge. A wrong guess costs two round trips and a line in the server's log.
type habit struct {
	mu      sync.Mutex
	streak  int // of loans whose sessions had one
	last    time.Time
	careful time.Time // until when every opening is full
}

const (
	leastStreak = 8
	streakLife  = time.Second // a pool that is idle for longer may close its connections
	carefulTime = time.Minute
)

func (h *habit) expectsBadge() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.streak >= leastStreak && time.Since(h.last) < streakLife && time.Now().After(h.careful)
}

func (h *habit) note(hadBadge bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.streak, h.last = min(h.streak+1, leastStreak), time.Now(); !hadBadge {
		h.streak = 0
	}
}

func (h *habit) takeCare() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.careful = time.Now().Add(carefulTime)
}

// The store finds an advisory lock for the session by releasing it. So it may look for one only if it knows that the application had
// left none on the connection. After a quick opening it counts them before the first statement that seems to use any. If it then
// meets one that it has not counted, it releases nothing, and has the transaction tried again with a full opening.
const (
	releaseLocks   = `pg_catalog.pg_advisory_unlock_all()`
	foundUncounted = refusalPrefix + "uncounted"
	failUncounted  = `('` + foundUncounted + `' || pg_catalog.random())::pg_catalog.int4` // which the planner cannot evaluate beforehand
)

var errUncounted = fmt.Errorf("%w: the connection has an advisory lock that may be older than its transaction", keelwright.ErrConflict)

// countLocks comes before each of the application's statements.
func (w *work) countLocks(ctx context.Context, b *borrowed, query string) error {
	if b.hadNoLocks || b.Status() != 'T' || !sqlwork.Mentions(query, "advisory") && !w.code.reachesAdvisory(query) && !w.code.runsUnread(query) {
		return nil
	}
	row, err := b.send(ctx, scriptOf(`SELECT `+countAdvisory))
	if b.hadNoLocks = err == nil && row[0] == "1"; err == nil && !b.hadNoLocks { // the work has one of its own
		b.from.habit.takeCare()
		return errInUse
	}
	return err
}

// explainUncounted takes the error of some of the store's statements.
func (b *borrowed) explainUncounted(err error) error {
	if sqlState(err) != invalidText || !strings.Contains(err.Error(), foundUncounted) {
		return err
	}
	b.from.habit.takeCare()
	return errUncounted
}
