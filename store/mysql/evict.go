package mysql

import (
	"context"
	"database/sql"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Evict implements [keelwright.Evictor] by having the server end the handler's session.
func (s *Store) Evict(part keelwright.Part) bool { return s.handlers.Evict(part) }

// If MariaDB is told to kill a session that is in SLEEP() just as another enters or leaves it, both
// stall for two seconds, and keep their locks. Handlers that hung together are evicted together, so
// all the stores of a server take turns, under one user lock. The waits are short, since a
// turn that has stalled all the same must not hold up the others.
const (
	turnToKill, turnToKillWait = `'keelwright_kill'`, 250 * time.Millisecond

	exitPolls, exitPollInterval = 10, time.Millisecond
)

// Another program's SLEEP() can cause that stall too. So a session that is in SLEEP() is not given until the vote
// deadline: with the stall, its locks still go within P4's five seconds.
const (
	sleeperLimit      = 2500 * time.Millisecond
	sleeperPollPeriod = 100 * time.Millisecond
)

// evictIfAsleep calls evict if a session is in SLEEP() at any time after sleeperLimit, until stop is called.
func (s *Store) evictIfAsleep(session uint64, evict func()) (stop func()) {
	var stopped atomic.Bool
	timer := time.AfterFunc(sleeperLimit, func() {
		ctx, cancel := s.watch.Bound(context.Background())
		defer cancel()
		for asleep := false; !stopped.Load() && ctx.Err() == nil; time.Sleep(sleeperPollPeriod) {
			err := s.outcomes.QueryRowContext(ctx, fmt.Sprint(
				`SELECT COUNT(*) > 0 FROM information_schema.processlist WHERE state = 'User sleep' AND id = `, session)).Scan(&asleep)
			if err == nil && asleep && !stopped.Load() {
				evict()
				return
			}
		}
	})
	return func() {
		stopped.Store(true)
		timer.Stop()
	}
}

// end kills a session if it still has a user lock, such as a part's attach lock. A restarted server gives
// out the same ids again, so all the statements use one connection, which a restart would break.
func (s *Store) end(ctx context.Context, lock string, session uint64) (gone bool, err error) {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return false, err
	}
	defer func() {
		if exec(ctx, conn, `DO RELEASE_LOCK(`+turnToKill+`)`) != nil {
			retire(conn)
		}
		_ = conn.Close() // fails only if it has been retired
	}()
	if err := s.awaitLock(ctx, conn, turnToKill, turnToKillWait); err != nil {
		return false, err
	}
	if gone, err := hasReleased(ctx, conn, lock, session); gone || err != nil {
		return gone, err
	}
	if err := exec(ctx, conn, fmt.Sprint("KILL CONNECTION ", session)); err != nil {
		return false, err
	}
	for range exitPolls { // the turn lasts until the session has left its statement
		if gone, err := hasReleased(ctx, conn, lock, session); gone || err != nil {
			return gone, err
		}
		if err := sqlstore.Sleep(ctx, exitPollInterval); err != nil {
			return false, err
		}
	}
	return false, nil
}

func hasReleased(ctx context.Context, conn *sql.Conn, lock string, session uint64) (released bool, err error) {
	err = conn.QueryRowContext(ctx, fmt.Sprintf("SELECT NOT (IS_USED_LOCK(%s) <=> %d)", lock, session)).Scan(&released)
	return released, err
}
