// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// A switchover breaks no connection, so the store's connections may lead to different servers. What is found on one must not be
// taken for true of another. So a question that matters asks, on the same connection, whether its server is writable, or is the
// one that is meant. For the rest, a connection leaves the pool for outcomes only if its server was writable a moment ago.
//
// Any sign of a switchover begins a new term. What was found in an earlier term is asked again, even of the same server,
// since that may have been a standby in between. A replica that was paused meanwhile has seen no sign, so the server's own count
// of its promotions is one too.

// promotionCounters count the statements that stop replication. A promotion takes one, before the server is made writable.
const promotionCounters = `'COM_STOP_SLAVE', 'COM_STOP_ALL_SLAVES', 'COM_SLAVE_STOP', 'COM_REPLICA_STOP'`

// countPromotions adds those up.
func countPromotions(sum *int64) step {
	var count int64
	return step{text: `SHOW GLOBAL STATUS WHERE variable_name IN (` + promotionCounters + `)`, columns: []any{new(any), &count}, each: func() { *sum += count }}
}

// dropIdle begins a new term, and closes the connections that are in a pool.
func (s *Store) dropIdle() {
	s.term.Add(1)
	for _, db := range []*sql.DB{s.outcomes, s.prepares, s.aside, s.tickets} {
		db.SetMaxIdleConns(0)
		db.SetMaxIdleConns(db.Stats().MaxOpenConnections)
	}
}

// leave closes a connection that has shown such a sign, and the idle ones too. New ones may reach the new primary.
func (s *Store) leave(conn *sql.Conn) {
	retire(conn)
	s.dropIdle()
}

// ResetSession implements [driver.SessionResetter]. Package sql calls it before it hands a connection out again.
func (c *session) ResetSession(ctx context.Context) error {
	if err := c.driverConn.ResetSession(ctx); err != nil || c.isCurrent == nil || c.isCurrent(ctx) {
		return err
	}
	return driver.ErrBadConn
}

// keepOnPrimary has a new connection dropped once its server is read-only. It is let in whatever its server is, so that
// its first user can say what is wrong.
func (s *Store) keepOnPrimary(_ context.Context, conn driver.Conn) (driver.Conn, error) {
	c := conn.(*session)
	var wasWritable time.Time
	c.isCurrent = func(ctx context.Context) bool {
		asked := time.Now()
		if asked.Sub(wasWritable) < sqlstore.LeaseTerm {
			return true
		}
		var readOnly bool
		if scan(ctx, c.driverConn, `SELECT @@read_only = 1`, &readOnly) != nil {
			return false
		}
		if wasWritable = asked; readOnly {
			s.dropIdle()
		}
		return !readOnly
	}
	return c, nil
}

// askPrimary returns the answer to a condition, and the connection that gave it, which the caller closes. It fails on a server that is read-only.
func (s *Store) askPrimary(ctx context.Context, condition string) (holds bool, _ *sql.Conn, _ error) {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return false, nil, err
	}
	var readOnly bool
	if err := conn.QueryRowContext(ctx, `SELECT @@read_only = 1, `+condition).Scan(&readOnly, &holds); err != nil {
		_ = conn.Close() // fails only if the driver has already found it broken
		return false, nil, err
	}
	if readOnly {
		s.leave(conn)
		return false, nil, errReadOnly
	}
	return holds, conn, nil
}

// whileWritable returns the steps that come before an outcome on the connection that prepared. MySQL would log one though it is
// read-only, and then wait for the standby that has been promoted. A vote that was sure had no standby to wait for.
func (t *transaction) whileWritable() []step {
	if t.wasSure {
		return nil
	}
	return []step{t.store.flavor.refuseIf(`@@read_only`, errReadOnly)}
}
