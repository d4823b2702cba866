// Safety: a mistake in this file can give a wrong answer.

package postgres

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

// No vote, confirmation or ordinary statement uses a server unless that very server has just been found to be the store's
// writable primary. [sqlstore.Lease] says why that is enough for whoever reads. A write that waits for a standby takes a finding of
// its own afterwards, in [standbys.Set.Await]. If the server is still writable then, no standby had been promoted when one got the write.
//
// Each connection knows its server from when it was made. Through a pooler, an entry holds it to that.

// A finder answers the store's lease. Its connection is its own: a handler's overrides the setting that makes a server
// read-only, and those for outcomes may all be waiting for a standby.
type finder struct {
	pool     *pgxpool.Pool // of one connection
	isClosed atomic.Bool
	server   atomic.Value // the name of the last that was writable

	// Only findPrimary touches these.
	wasReadOnly bool // since then
	redialled   time.Time
}

func (s *Store) findPrimary() (server string, err error) {
	ctx, cancel := s.watch.Bound(context.Background())
	defer cancel()
	f := &s.finder
	ask := func() error {
		return f.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
			server, err = hosts.Find(ctx, conn.Conn().PgConn())
			f.wasReadOnly = f.wasReadOnly || err == hosts.ErrReadOnly
			return err
		})
	}
	err = ask()
	// A new connection may reach the new primary, or the same one after its restart.
	if _, isNew := errors.AsType[*pgconn.ConnectError](err); err != nil && !isNew && time.Since(f.redialled) > sqlstore.LeaseTerm {
		f.pool.Reset()
		err = ask()
		f.redialled = time.Now()
	}
	if err != nil {
		return "", fmt.Errorf("postgres: %w", err)
	}
	if last := f.server.Swap(server); last != nil && last != server {
		if s.dropWorkers(); f.wasReadOnly { // calls there may be waiting for the standby that was promoted
			s.watch.GiveUp()
		}
	}
	f.wasReadOnly = false
	return server, nil
}

// dropWorkers closes the connections that do the store's work.
func (s *Store) dropWorkers() {
	s.outcomes.Reset()
	s.prepares.Reset()
	s.tickets.Reset()
}

// checkPrimary fails unless a connection's server has the lease.
func (s *Store) checkPrimary(ctx context.Context, server string) error {
	err := s.lease.Check(ctx, server)
	if err == sqlstore.ErrNotPrimary { // the finder's may be the connection that is out of date
		s.finder.pool.Reset()
		err = s.lease.Check(ctx, server)
	}
	return err
}

// validateByLease is for a new connection that cannot tell by itself whether it has reached the primary: a handler's, or
// one through a pooler. The driver goes on to the next host after an error.
func (s *Store) validateByLease(ctx context.Context, conn *pgconn.PgConn) error {
	if err := hosts.Note(ctx, conn); err != nil && err != hosts.ErrReadOnly {
		return err
	}
	return s.checkPlain(ctx, hosts.ServerOf(conn))
}

// checkPlain is checkPrimary for the pool of [Store.DB], which may outlive the store.
func (s *Store) checkPlain(ctx context.Context, server string) error {
	if err := s.checkPrimary(ctx, server); err != nil && !s.finder.isClosed.Load() {
		return err
	}
	return nil
}

// requireLease has a pool lend only connections whose server has the lease. A handler's reads and refusals are answers too.
func (s *Store) requireLease(config *pgxpool.Config) {
	config.ConnConfig.ValidateConnect = s.validateByLease
	next := config.BeforeConnect
	config.BeforeConnect = func(ctx context.Context, own *pgx.ConnConfig) error {
		if _, err := s.lease.Primary(ctx); err != nil { // which may take longer than one host is given
			return err
		}
		return next(ctx, own)
	}
	config.PrepareConn = func(ctx context.Context, conn *pgx.Conn) (keep bool, _ error) {
		if err := s.checkPrimary(ctx, hosts.ServerOf(conn.PgConn())); err != sqlstore.ErrNotPrimary {
			return true, err
		}
		return false, nil
	}
}

// CheckStatement is for the agent. It returns a statement that fails unless its connection leads to the database that the
// store last found to be its primary, and that is still writable. A library's pool has that as its lease. A copy has the store's
// identity, so it is the server that is compared.
func (s *Store) CheckStatement() string {
	server, _ := s.finder.server.Load().(string)
	return `DO ` + quote(`DECLARE server text; is_standby bool; read_only bool; why text; BEGIN
	`+hosts.FindServer+` INTO server, is_standby, read_only;
	why := CASE WHEN is_standby THEN 'this pool leads to a standby' WHEN read_only THEN 'this pool leads to a read-only database'
		WHEN server <> `+quote(server)+` THEN 'this pool leads to another server or database than the agent last found to be its primary' END;
	IF why IS NOT NULL THEN
		RAISE sqlserver_rejected_establishment_of_sqlconnection USING MESSAGE = 'keelwright: nothing was done, since ' || why;
	END IF;
END`)
}

// A leasedConnector makes the connections of the application's pool.
type leasedConnector struct{ store *Store }

func (leasedConnector) Driver() driver.Driver { return stdlib.GetDefaultDriver() }

func (l leasedConnector) Connect(ctx context.Context) (driver.Conn, error) {
	s, config := l.store, l.store.plain.Copy()
	if _, err := s.lease.Primary(ctx); err != nil && !s.finder.isClosed.Load() {
		return nil, err
	}
	if config.ValidateConnect = s.validateByLease; s.pooler != nil {
		enterPlainStatements(config)
	}
	conn, err := stdlib.GetConnector(*config, stdlib.OptionBeforeConnect(hosts.BeforeConnect)).Connect(ctx)
	if err != nil {
		return nil, err
	}
	return leasedConn{conn.(*stdlib.Conn), s}, nil
}

// driverConn lets a leasedConn keep the method Conn.
type driverConn = stdlib.Conn

type leasedConn struct {
	*driverConn
	store *Store
}

// CheckUsable implements [sqlwork.CheckedConn].
func (c leasedConn) CheckUsable(ctx context.Context) error {
	return c.store.checkPlain(ctx, hosts.ServerOf(c.Conn().PgConn()))
}
