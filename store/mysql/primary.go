package mysql

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// A switchover leaves the old primary up and read-only, and breaks no connection. The application's pool would go on
// reading there, and miss writes that any replica has confirmed on the new primary. So each of the pool's statements
// needs a lease: its server must have been found writable within the last primaryLease. In turn a store does nothing
// on a server until it has known it for that long. The old primary is made read-only before the address moves, so
// every lease on it has run out before the first write on the new one is confirmed.
const primaryLease = 100 * time.Millisecond

// serverName tells apart the servers of one topology. Unlike serverLife, it never changes under an open connection.
const serverName = `CAST(CONCAT_WS(' ', @@global.server_id, @@hostname, @@port) AS BINARY)`

// A primary is a server that was writable at some time after asked.
type primary struct {
	name  string
	asked time.Time
}

// findPrimary answers the pool's statements that have no lease. It uses a connection of the store's, since any query
// on theirs would replace what ROW_COUNT() or SHOW WARNINGS is about to report.
func (s *Store) findPrimary([]struct{}) (primary, error) {
	ctx, cancel := s.watch.Bound(context.Background())
	defer cancel()
	found, err := s.askIfPrimary(ctx)
	if errors.Is(err, errReadOnly) { // a new connection may reach the new primary
		s.dropIdle()
		found, err = s.askIfPrimary(ctx)
	}
	if err == nil {
		s.primary.Store(&found)
	}
	return found, err
}

func (s *Store) askIfPrimary(ctx context.Context) (primary, error) {
	conn, err := s.aside.Conn(ctx)
	if err != nil {
		return primary{}, err
	}
	defer conn.Close()
	found := primary{asked: time.Now()}
	var readOnly bool
	err = conn.QueryRowContext(ctx, `SELECT `+serverName+`, @@read_only = 1`).Scan(&found.name, &readOnly)
	if err == nil && readOnly {
		retire(conn)
		return found, errReadOnly
	}
	return found, err
}

// errNotPrimary has package sql drop the connection, and send the statement on another if it may.
var errNotPrimary = fmt.Errorf("mysql: nothing was done, because the connection does not lead to the store's primary, "+
	"as after a switchover: use a new one: %w", driver.ErrBadConn)

// checkPrimary fails unless a server has a lease, or is found writable now.
func (s *Store) checkPrimary(ctx context.Context, name string) error {
	if last := s.primary.Load(); last != nil && last.name == name && time.Since(last.asked) < primaryLease {
		return nil
	}
	switch found, err := s.findingPrimary.ask(ctx, struct{}{}); {
	case err != nil && s.isClosed(): // the pool of Store.DB may outlive it
		return nil
	case err != nil:
		return err
	case found.name != name:
		return errNotPrimary
	}
	return nil
}

// awaitLeases comes before the use of each of the store's own connections.
func (s *Store) awaitLeases(ctx context.Context) error {
	if left := primaryLease - time.Since(s.anchor.Reached()); left > 0 {
		return sqlstore.Sleep(ctx, left)
	}
	return nil
}

// leasedConnector makes the connections of the application's pool.
type leasedConnector struct {
	driver.Connector
	store *Store
}

func (l leasedConnector) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := l.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	made := &leasedConn{driverConn: conn.(driverConn), store: l.store}
	if err := scan(ctx, made.driverConn, `SELECT `+serverName+` LIMIT 1`, &made.server); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	if last := l.store.primary.Load(); last != nil && last.name != made.server { // the store's may be the stale ones
		l.store.dropIdle()
	}
	return made, nil
}

type leasedConn struct {
	driverConn
	store  *Store
	server string
}

// CheckUsable implements [sqlwork.CheckedConn].
func (c *leasedConn) CheckUsable(ctx context.Context) error {
	return c.store.checkPrimary(ctx, c.server)
}
