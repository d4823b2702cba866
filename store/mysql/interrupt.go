package mysql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// MySQL has no limit below a second on a wait for a row, or on a statement that writes. So the store times each statement. If one is slow,
// it asks the server whether that is waiting for a lock, and if so interrupts it. No stored code can swallow an interruption.

// errInterrupted is the error that the server's own time-out would have been, which applications know.
var errInterrupted = &mysql.MySQLError{Number: lockWaitTimeout, SQLState: [5]byte([]byte("HY000")), Message: "Lock wait timeout exceeded; try restarting transaction"}

// leastLookInterval keeps a statement that is merely slow from having the server list its waits without a pause.
const leastLookInterval = 10 * time.Millisecond

// limitWaits applies to the session's statements until it is lifted. It does nothing in MariaDB, where each statement carries its limit.
func (c *session) limitWaits(limit time.Duration) (lift func()) {
	if !c.store.flavor.hasCompounds {
		c.patience.Store(int64(max(limit, time.Millisecond)))
	}
	return func() { c.patience.Store(0) }
}

func unchanged(err error) error { return err }

// watch comes before a statement. Its result takes the statement's error, and returns the one to report. That waits for any look
// that is under way, so that an interruption cannot be sent during the next statement.
func (c *session) watch() (end func(error) error) {
	patience := time.Duration(c.patience.Load())
	if patience == 0 {
		return unchanged
	}
	var looking sync.Mutex
	var order interruption
	running, stop := context.WithCancel(context.Background())
	timer := time.AfterFunc(patience, func() {
		looking.Lock()
		defer looking.Unlock()
		for pause := time.Duration(0); order == notSent; pause = max(patience, leastLookInterval) {
			if _ = sqlstore.Sleep(running, pause); running.Err() != nil {
				return
			}
			orders, _ := c.store.interrupting.ask(context.Background(), c.id) // after a failure it looks again
			order = orders[c.id]
		}
	})
	return func(err error) error {
		if stop(); timer.Stop() {
			return err
		}
		looking.Lock()
		defer looking.Unlock()
		switch {
		case order == notSent:
			return err
		case order == delivered && number(err) == queryInterrupted:
			return errInterrupted
		}
		// The wait ended first. The order may have cut a function such as SLEEP() short, or may yet reach another statement.
		c.spoiled.Store(true)
		return errors.Join(errSpoiled, err)
	}
}

var errSpoiled = fmt.Errorf("%w: %w", errMayBeCut, errInterrupted)

// An interruption is what became of the order for one.
type interruption int

const (
	notSent interruption = iota
	unanswered
	delivered
)

// interrupt ends the statements of those sessions that are waiting for a lock. It uses one connection, which a restart would break.
func (s *Store) interrupt(sessions []uint64) (map[uint64]interruption, error) {
	ctx, cancel := s.watch.Bound(context.Background())
	defer cancel()
	conn, err := s.aside.Conn(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	var id uint64
	var waiting []uint64
	err = read(ctx, conn, clean, `SELECT DISTINCT processlist_id FROM performance_schema.data_lock_waits
		STRAIGHT_JOIN performance_schema.threads ON thread_id = requesting_thread_id WHERE processlist_id IS NOT NULL`, []any{&id}, func() {
		if slices.Contains(sessions, id) {
			waiting = append(waiting, id)
		}
	})
	orders := map[uint64]interruption{}
	for i := 0; err == nil && i < len(waiting); i++ {
		orders[waiting[i]] = unanswered
		if err = exec(ctx, conn, fmt.Sprint("KILL QUERY ", waiting[i])); err == nil {
			orders[waiting[i]] = delivered
		}
	}
	return orders, err
}
