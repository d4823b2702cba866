package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The store ends a wait for a lock early. The server's lock_timeout will not do for that: the application's code can catch it and go
// on without a write, where in a database of its own it would have waited, and nothing tells the session. So the store looks for
// waits itself, and cancels the statement. It knows that it has, and reports a conflict whatever the statement returns.
//
//   - A cancel reaches nothing but the use of the connection that it was meant for. That use does not end until the server has
//     confirmed the signal, and a session that is idle drops it. Without the confirmation, the connection is closed.
//   - A part is never prepared in a round trip in which it may have been cancelled; see [waiter.prepare].
//   - The watcher may be frozen or cut off, so lock_timeout is still set, to a backstop that is much later. If the watcher has not
//     looked often enough to rule out a wait of that length, that is a conflict too. So is a look that does not find the session:
//     after a failover the watcher may be on another server.
const (
	// backstopMargin is how much later. With [sqlstore.IdleLimit] after it, it is within P4's five seconds.
	backstopMargin = 1500 * time.Millisecond

	// ownTimeout is how much longer SQL may wait once it has named lock_timeout, which it may have set and mean to catch.
	ownTimeout = time.Second

	// deferredWait is added for deferred triggers and constraints. They seldom wait, and it keeps parts from stopping at the gate on a busy server.
	deferredWait = 200 * time.Millisecond

	lookLimit = time.Second          // for one look, with its cancels
	lookPause = 2 * time.Millisecond // between two, since each locks the server's table of locks

	// readWaits has a row for each of some sessions, and for each of their parallel workers.
	readWaits = `SELECT coalesce(leader_pid, pid), backend_start, waitstart, clock_timestamp() FROM ` + sessions + `
		LEFT JOIN (SELECT pid, waitstart FROM pg_locks WHERE NOT granted) AS waits USING (pid) WHERE coalesce(leader_pid, pid) = ANY ($1::int[])`

	// cancelWaits first bars the victim's gate, if it has one. It also lifts the bars that are no longer needed.
	cancelWaits = `SELECT n FROM ` + sessions + `
		JOIN unnest($1::int[], $2::bigint[], $3::timestamptz[], $4::bigint[]) WITH ORDINALITY AS victim (pid, xid, started, bar, n) USING (pid)
		WHERE CASE WHEN (backend_xid::text::bigint = xid OR backend_start = started) AND application_name <> '` + preparing + `' THEN
			CASE WHEN bar = 0 OR pg_try_advisory_lock(bar) THEN pg_cancel_backend(pid) END END
		UNION ALL SELECT 0 FROM unnest($5::bigint[]) AS bar WHERE pg_advisory_unlock(bar)`
)

var (
	// errLockTimeout is what the server would have said, which drivers and applications know.
	errLockTimeout = &pgconn.PgError{Severity: "ERROR", Code: lockNotAvailable, Message: "canceling statement due to lock timeout"}

	errMaybeCaught = fmt.Errorf("postgres: the SQL may have gone on after its wait for a lock was cut short, so none of it is kept: %w", errLockTimeout)
)

// A lockWatcher ends the waits of all of a store's sessions. It asks the server nothing while they all finish within their limits.
type lockWatcher struct {
	pool     *pgxpool.Pool // of one connection, since all the others may be waiting
	backstop time.Duration
	wake     chan struct{}
	stop     context.CancelFunc
	done     sync.WaitGroup
	barred   []*use // once for each advisory lock that its connection has taken; only its own goroutine uses this

	mu   sync.Mutex
	uses map[*use]bool
	next time.Time // when it will look, at the latest
}

// A waiter is a session that runs the application's SQL.
type waiter struct {
	watcher *lockWatcher
	conn    *pgconn.PgConn
	session session
	started time.Time // its backend_start, by which the watcher knows that it is on the same server
	limit   time.Duration
	extra   atomic.Int64 // added to the limit; it only grows
}

// A use is a time for which a waiter is watched. The watcher's mutex guards it.
type use struct {
	*waiter
	since time.Time // no wait that may be under way began before this
	blind bool      // a wait may have reached the backstop
	bar   int64     // if it has a gate, the key of an advisory lock that shuts it

	cancels    int
	cancelled  time.Time     // the start of the last wait that was, by the server's clock
	cancelling chan struct{} // closed when the server has answered
	unsure     bool          // it has not, so a cancel may yet come
}

func (l *lockWatcher) start(pool *pgxpool.Pool, backstop time.Duration) {
	var ctx context.Context
	ctx, l.stop = context.WithCancel(context.Background())
	l.pool, l.backstop, l.wake, l.uses = pool, backstop, make(chan struct{}, 1), map[*use]bool{}
	l.done.Go(func() {
		for warned := false; ctx.Err() == nil; {
			if wait := l.untilDue(); wait > 0 {
				select {
				case <-time.After(wait):
				case <-l.wake:
				case <-ctx.Done():
				}
			} else if err := l.look(ctx); err == nil {
				warned = false
				_ = sqlstore.Sleep(ctx, lookPause)
			} else {
				if !warned && ctx.Err() == nil {
					warned = true
					slog.Warn("could not look for waits for locks, so they will last longer; trying again", "err", err)
				}
				_ = sqlstore.Sleep(ctx, endWait)
			}
		}
	})
}

func (l *lockWatcher) close() {
	l.stop()
	l.done.Wait()
	l.pool.Close()
}

func (l *lockWatcher) untilDue() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next = time.Now().Add(time.Hour)
	for u := range l.uses {
		if due := u.since.Add(u.allowed()); due.Before(l.next) {
			l.next = due
		}
	}
	return time.Until(l.next)
}

// look asks who is waiting, and cancels those whose time is up.
func (l *lockWatcher) look(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	l.mu.Lock()
	uses, asked := slices.Collect(maps.Keys(l.uses)), time.Now()
	var pids []int64
	for _, u := range uses {
		pids = append(pids, u.session.pid)
	}
	l.mu.Unlock()

	var pid int64
	var started, began pgtype.Timestamptz
	var now time.Time
	backends, starts, ages := map[int64][]time.Time{}, map[int64]time.Time{}, map[int64]time.Duration{}
	rows, _ := l.pool.Query(ctx, readWaits, pids) // the rows have the error
	if _, err := pgx.ForEachRow(rows, []any{&pid, &started, &began, &now}, func() error {
		backends[pid] = append(backends[pid], started.Time)
		if age := now.Sub(began.Time); began.Valid && age > ages[pid] {
			starts[pid], ages[pid] = began.Time, age
		}
		return nil
	}); err != nil {
		return err
	}

	var victims []*use
	var hasFound, hasMissed bool
	answered := make(chan struct{})
	defer close(answered)
	l.mu.Lock()
	for _, u := range uses {
		if l.uses[u] {
			pid := u.session.pid
			if !slices.ContainsFunc(backends[pid], u.started.Equal) {
				hasMissed, u.blind, u.since = hasMissed || !u.blind, true, asked
				continue
			}
			hasFound, u.blind, u.since = true, u.isBlind(), asked.Add(-ages[pid])
			if ages[pid] >= u.allowed() && !starts[pid].Equal(u.cancelled) {
				u.cancelled, u.cancelling, victims = starts[pid], answered, append(victims, u)
			}
		}
	}
	l.mu.Unlock()
	if hasMissed && !hasFound { // so no session needs the bars that this connection has
		l.pool.Reset()
		l.barred = nil
	}
	return l.cancel(ctx, victims)
}

func (l *lockWatcher) cancel(ctx context.Context, victims []*use) error {
	if len(victims) == 0 {
		return nil
	}
	var pids, xids, bars, lifted []int64
	var starts []time.Time
	for _, u := range victims {
		pids, xids, starts, bars = append(pids, u.session.pid), append(xids, u.session.xid), append(starts, u.session.started), append(bars, u.bar)
	}
	l.mu.Lock()
	l.barred = slices.DeleteFunc(l.barred, func(u *use) bool {
		if !l.uses[u] {
			lifted = append(lifted, u.bar)
		}
		return !l.uses[u]
	})
	l.mu.Unlock()
	rows, _ := l.pool.Query(ctx, cancelWaits, pids, xids, starts, bars, lifted) // the rows have the error
	signalled, err := pgx.CollectRows(rows, pgx.RowTo[int])
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, u := range victims {
		if u.unsure = u.unsure || err != nil; slices.Contains(signalled, i+1) {
			if u.cancels++; u.bar != 0 {
				l.barred = append(l.barred, u)
			}
		} else {
			u.cancelled = time.Time{}
		}
	}
	if err != nil { // or it might keep locks for ever
		l.pool.Reset()
		l.barred = nil
	}
	return err
}

func (u *use) isBlind() bool { return u.blind || time.Since(u.since) >= u.watcher.backstop }

func (w *waiter) allowed() time.Duration { return w.limit + time.Duration(w.extra.Load()) }

func (w *waiter) extend(by time.Duration) { w.extra.Store(max(w.extra.Load(), int64(by))) }

// note takes a statement that is about to be sent.
func (w *waiter) note(sql string) {
	if sqlwork.Mentions(sql, "lock_timeout") {
		w.extend(ownTimeout)
	}
}

// watch calls a function that uses the session. If a wait was ended, the result is errLockTimeout, or errMaybeCaught unless that failed the function.
func (w *waiter) watch(f func() error) error { return w.watchWithBar(0, f) }

func (w *waiter) watchWithBar(bar int64, f func() error) (err error) {
	l, u := w.watcher, &use{waiter: w, since: time.Now(), bar: bar}
	l.mu.Lock()
	if l.uses[u] = true; u.since.Add(w.limit).Before(l.next) {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
	l.mu.Unlock()
	defer func() { // the function may panic
		l.mu.Lock()
		delete(l.uses, u)
		blind, cancelling := u.isBlind(), u.cancelling
		l.mu.Unlock()
		if cancelling != nil {
			<-cancelling
		}
		switch {
		case err != nil && w.conn.IsClosed(), errors.Is(err, sqlstore.ErrInspect): // nothing is kept, and these say more
		case blind, u.unsure:
			err = errMaybeCaught
		case u.cancels == 1 && sqlState(err) == queryCanceled:
			err = errLockTimeout
		case u.cancels > 0:
			err = errMaybeCaught
		}
		if u.unsure {
			ctx, cancel := context.WithTimeout(context.Background(), endWait)
			defer cancel()
			_ = w.conn.Close(ctx)
		}
	}()
	return f()
}

const (
	// preparing is the application_name of a session that is past its gate. Nothing ends its waits early.
	preparing = "keelwright: preparing"
	passGate  = `SELECT pg_catalog.set_config('application_name', '` + preparing + `', true), pg_catalog.set_config('lock_timeout', '0', true)`

	gateLength = 2
)

// prepare is for the round trip with PREPARE TRANSACTION, which may first run deferred triggers and queued statements. Once the part is held
// it is too late for a conflict, since others may vote for it. But only a round trip that has lasted for the limit can have been cancelled.
// So a gate stops such a one there, and the rest is sent again if it was not. The server's clock may go back, so the watcher also
// bars the gate with an advisory lock before it cancels. That alone would not do, since the lock goes with the watcher's connection.
//
// The function sends some statements, the gate and the rest, or with again only the last two. The clock is SQL for a time no later than its start.
func (w *waiter) prepare(before int, clock string, send func(gate []string, again bool) ([]*pgconn.Result, error)) (results []*pgconn.Result, err error) {
	bar := rand.Int64() | 1
	gate := []string{`SAVEPOINT keelwright_gate`, fmt.Sprintf(passGate+` WHERE CASE WHEN pg_catalog.clock_timestamp() < pg_catalog.%s + interval '%f s'
			AND CASE WHEN pg_catalog.pg_try_advisory_lock_shared(%d) THEN pg_catalog.pg_advisory_unlock_shared(%[3]d) END
		THEN '1' ELSE 'this is no fault: Keelwright prepares a slow part in a second round trip' END::pg_catalog.text::int = 1`, clock, w.allowed().Truncate(time.Microsecond).Seconds(), bar)}
	conflict := w.watchWithBar(bar, func() error {
		if results, err = send(gate, false); len(results) == before+1 && sqlState(err) == invalidText {
			return nil
		}
		return err
	})
	if len(results) >= before+gateLength {
		return results, err
	}
	if conflict != nil {
		return results, conflict
	}
	rest, err := send([]string{`ROLLBACK TO keelwright_gate`, passGate}, true)
	return append(results[:before], rest...), err
}
