package postgres

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

// limitWaitsForSilentHosts keeps a machine that answers nothing from taking up the places in a pool. The
// driver would wait 15 s to close a connection that was interrupted.
func limitWaitsForSilentHosts(config *pgxpool.Config) {
	config.BeforeConnect = func(_ context.Context, own *pgx.ConnConfig) error {
		hosts.RenewCertificates(&own.Config, own.ConnString())
		var connected atomic.Bool // after which the driver dials only to cancel
		var preparing atomic.Bool
		own.AfterConnect = func(_ context.Context, conn *pgconn.PgConn) error {
			connected.Store(true)
			conn.CustomData()[preparingKey] = &preparing
			return nil
		}
		dial := own.DialFunc
		own.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			if !connected.Load() {
				return dial(ctx, network, address)
			}
			if preparing.Load() {
				return nil, errors.New("a deferred trigger could catch the cancel, and the part be held without its write")
			}
			ctx, cancel := context.WithTimeout(ctx, hosts.Limit)
			defer cancel()
			conn, err := dial(ctx, network, address)
			if err == nil {
				closeSoon(conn)
			}
			return conn, err
		}
		return nil
	}
	config.BeforeClose = func(conn *pgx.Conn) {
		if conn.IsClosed() {
			closeSoon(conn.PgConn().Conn())
		}
	}
}

// preparingKey is a key in a connection's custom data, for a flag that keeps the driver from cancelling; see [waiter.watchPrepare].
const preparingKey = "keelwright: preparing"

func closeSoon(conn net.Conn) { time.AfterFunc(hosts.Limit, func() { _ = conn.Close() }) }

// dialLine makes the connection of the store's watch.
func (s *Store) dialLine(ctx context.Context) (sqlstore.Line, error) {
	conn, err := hosts.Connect(ctx, s.outcomes.Config().ConnConfig)
	if err != nil {
		return sqlstore.Line{}, err
	}
	// A switchover breaks no connection, and every call may be waiting on the old primary. So the watch has the lease renewed.
	ping := func(ctx context.Context) error {
		s.lease.Refresh()
		if primary := s.lease.Last(); primary != "" && primary != hosts.ServerOf(conn.PgConn()) {
			return sqlstore.ErrNotPrimary
		}
		return conn.Ping(ctx)
	}
	return sqlstore.Line{Ping: ping, Close: func() { _ = conn.Close(context.Background()) }}, nil
}
