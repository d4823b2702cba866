package mysql

import (
	"context"
	"database/sql/driver"
	"errors"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// serverName tells apart the servers of one topology. Unlike serverLife, it never changes under an open connection.
const serverName = `CAST(CONCAT_WS(' ', @@global.server_id, @@hostname, @@port) AS BINARY)`

// findPrimary answers the store's [sqlstore.Lease]. It uses a connection of the store's, since any query
// on the pool's would replace what ROW_COUNT() or SHOW WARNINGS is about to report.
func (s *Store) findPrimary() (string, error) {
	ctx, cancel := s.watch.Bound(context.Background())
	defer cancel()
	server, err := s.askIfPrimary(ctx)
	if errors.Is(err, errReadOnly) { // a new connection may reach the new primary
		s.dropIdle()
		server, err = s.askIfPrimary(ctx)
	}
	return server, err
}

func (s *Store) askIfPrimary(ctx context.Context) (server string, _ error) {
	conn, err := s.aside.Conn(ctx)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	var readOnly bool
	var promotions int64
	err = s.flavor.together(ctx, conn, nil, ask(`SELECT `+serverName+`, @@read_only = 1`, &server, &readOnly), countPromotions(&promotions))
	if err == nil && readOnly {
		retire(conn)
		return server, errReadOnly
	}
	if err == nil && s.promotions.Swap(promotions) != promotions {
		s.term.Add(1)
	}
	return server, err
}

// whilePrimary returns a context that also ends once a call has been slow, and another server than its own is found to be the primary.
// A read-only server takes an XA COMMIT, and then waits for the standby that has been promoted.
func (s *Store) whilePrimary(ctx context.Context, server string) (context.Context, context.CancelFunc) {
	const pause = 500 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	slow := time.AfterFunc(pause, func() {
		defer cancel()
		for s.lease.Check(ctx, server) != sqlstore.ErrNotPrimary && sqlstore.Sleep(ctx, pause) == nil {
		}
	})
	return ctx, func() {
		slow.Stop()
		cancel()
	}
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
	if last := l.store.lease.Last(); last != "" && last != made.server { // the store's may be the stale ones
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
	if err := c.store.lease.Check(ctx, c.server); err != nil && !c.store.isClosed() { // the pool of Store.DB may outlive it
		return err
	}
	return nil
}
