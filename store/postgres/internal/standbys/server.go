package standbys

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

// A server is one that is listed, and may be the primary itself. Concurrent callers share each look at it, on one connection.
type server struct {
	address  string
	source   string         // the connection string
	database string         // the primary's own name for it
	config   *pgconn.Config // nil if the address is malformed
	turn     chan struct{}  // whoever has put a token here owns the rest

	conn   *pgconn.PgConn
	last   sight
	closed bool
}

// A sight is what a server says of itself.
type sight struct {
	began    time.Time
	err      error // why it does not count
	cluster  string
	started  string // tells it from another, since it may be listed under two addresses
	timeline int    // of what it is receiving, or 0
	position uint64
}

func newServer(primary *pgx.ConnConfig, address, database string) *server {
	return &server{address: address, source: primary.ConnString(), database: database, config: redirect(&primary.Config, address), turn: make(chan struct{}, 1)}
}

// redirect keeps the primary's user, database and ways of using TLS. An address is a host or a socket's directory, and a port.
func redirect(primary *pgconn.Config, address string) *pgconn.Config {
	host, digits, err := net.SplitHostPort(address)
	port, failed := strconv.ParseUint(digits, 10, 16)
	if err != nil || failed != nil || host == "" {
		return nil
	}
	renamed := func(config *tls.Config) *tls.Config {
		if config == nil || strings.HasPrefix(host, "/") {
			return nil
		}
		config = config.Clone()
		config.ServerName = host
		return config
	}
	config := primary.Copy()
	config.Host, config.Port, config.TLSConfig, config.Fallbacks, config.ValidateConnect = host, uint16(port), renamed(primary.TLSConfig), nil, nil
	for _, f := range primary.Fallbacks {
		if f.Host == primary.Host && f.Port == primary.Port {
			config.Fallbacks = append(config.Fallbacks, &pgconn.FallbackConfig{Host: host, Port: config.Port, TLSConfig: renamed(f.TLSConfig)})
		}
	}
	return config
}

// The pause between two looks is an eighth of the wait so far, within these bounds.
const leastPause, longestPause = 200 * time.Microsecond, 50 * time.Millisecond

func (b *server) await(ctx context.Context, g goal) sight {
	for began := time.Now(); ; {
		switch found := b.look(ctx); {
		case ctx.Err() != nil:
			return sight{err: fmt.Errorf("%s is behind, follows another primary, or does not answer", b.address)}
		case found.err != nil:
			return sight{err: fmt.Errorf("%s: %w", b.address, found.err)}
		case found.cluster != g.cluster:
			return sight{err: fmt.Errorf("%s is a standby of another server", b.address)}
		case found.timeline == g.timeline && found.position >= g.position: // positions compare only within a timeline
			return found
		}
		_ = sqlstore.Sleep(ctx, min(max(time.Since(began)/8, leastPause), longestPause)) // the next turn says why it ended
	}
}

// look returns a sight that began after it was called. That goes on if the caller gives up, which would otherwise close the connection.
func (b *server) look(ctx context.Context) sight {
	asked := time.Now()
	select {
	case b.turn <- struct{}{}:
	case <-ctx.Done():
		return sight{}
	}
	found := make(chan sight, 1)
	go func() {
		defer func() { <-b.turn }()
		if b.last.began.Before(asked) {
			b.last = sight{began: time.Now()}
			wasConnected := b.conn != nil
			if b.last.err = b.read(); b.conn == nil && wasConnected { // it may have restarted
				b.last.err = b.read()
			}
		}
		found <- b.last
	}()
	select {
	case last := <-found:
		return last
	case <-ctx.Done():
		return sight{}
	}
}

func (b *server) read() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), sqlstore.DialLimit)
	defer cancel()
	switch {
	case b.closed:
		return pgconn.ErrConnClosed
	case b.config == nil:
		return errors.New("give a host or a socket's directory, a colon and a port")
	case b.conn == nil:
		if b.conn, err = b.connect(ctx); err != nil {
			return err
		}
	}
	row, err := values(ctx, b.conn, `SELECT pg_is_in_recovery(), current_setting('fsync'), system_identifier,
		greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn(), '0/0') - '0/0', extract(epoch FROM pg_postmaster_start_time()),
		coalesce((SELECT received_tli FROM pg_stat_wal_receiver), 0) FROM pg_control_system()`)
	switch {
	case err != nil:
		b.disconnect()
		return err
	case row[0] != "t":
		return errors.New("it is not a standby")
	case row[1] != "on":
		return errors.New("it has fsync off, so a power cut could lose what it has received: run ALTER SYSTEM SET fsync = on and SELECT pg_reload_conf() there")
	}
	b.last.cluster, b.last.started = row[2], row[4]
	_, err = fmt.Sscan(row[3]+" "+row[5], &b.last.position, &b.last.timeline)
	return err
}

// connect allows for a pooler that has another name for the database. The address may be the standby's own, or a pooler's too.
func (b *server) connect(ctx context.Context) (*pgconn.PgConn, error) {
	named := b.config.Copy()
	hosts.RenewCertificates(named, b.source)
	direct := named.Copy()
	direct.Database = b.database
	conn, err := pgconn.ConnectConfig(ctx, direct)
	if _, refused := errors.AsType[*pgconn.PgError](err); !refused || b.database == b.config.Database {
		return conn, err
	}
	conn, again := pgconn.ConnectConfig(ctx, named)
	if again != nil {
		return nil, errors.Join(err, again)
	}
	return conn, nil
}

func (b *server) disconnect() {
	if b.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = b.conn.Close(ctx) // the socket is closed even if the goodbye fails
		b.conn = nil
	}
}

// close does not wait for a look at a server that is silent.
func (b *server) close() {
	go func() {
		b.turn <- struct{}{}
		defer func() { <-b.turn }()
		b.closed = true
		b.disconnect()
	}()
}
