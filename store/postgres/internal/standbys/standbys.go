// Package standbys is how both PostgreSQL stores, and the outbox, learn that a synchronous standby really has a change on its disk. One that has
// fsync off tells its primary the same as any other, so it must be asked itself. The operator lists them in keelwright_standby.
package standbys

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright/internal/standbywatch"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

const trusted = standbywatch.Trusted

// listLife is how long a reading of the list is used, while the standbys in it count.
const listLife = time.Second

var errUnlisted = errors.New("synchronous_standby_names is set, and a standby counts only if the store can see that it syncs. " +
	"Give each standby's address in the store's schema, and let the service's role read it:\n" +
	"\tCREATE TABLE IF NOT EXISTS keelwright_standby (address text PRIMARY KEY);\n" +
	"\tINSERT INTO keelwright_standby VALUES ('HOST:PORT'); -- or '" + trusted + "', if it takes no connections and you know that it has fsync = on")

// A Set is the listed standbys of one store. It is safe for concurrent use.
type Set struct {
	config  *pgx.ConnConfig // the primary's
	failing atomic.Bool

	mu      sync.Mutex
	servers map[string]*server // by address; nil once closed
	trusted bool
	readAt  time.Time
}

// New connects to none until they are needed.
func New(primary *pgx.ConnConfig) *Set { return &Set{config: primary, servers: map[string]*server{}} }

// A Primary lends a connection to the primary that is in no transaction.
type Primary func(context.Context, func(context.Context, *pgconn.PgConn) error) error

// CheckListed refuses a primary that waits for standbys and lists none.
func (s *Set) CheckListed(ctx context.Context, primary *pgconn.PgConn) error {
	_, err := s.readGoal(ctx, primary)
	return err
}

// AreFailing reports whether the last wait failed. New work should then wait first, since its vote would fail.
func (s *Set) AreFailing() bool { return s.failing.Load() }

// Await follows a commit. It returns once as many standbys that sync have it as the primary waits for, or else with each one's reason.
// It takes the name of the server that has the commit, if that is known, and fails unless that is still the writable primary.
// Otherwise a standby may have been promoted, while another went on acknowledging the old primary's commits.
func (s *Set) Await(ctx context.Context, server string, primary Primary) (err error) {
	defer func(caller context.Context) {
		if caller.Err() == nil {
			s.failing.Store(err != nil)
		}
	}(ctx)
	var g goal
	err = primary(ctx, func(ctx context.Context, conn *pgconn.PgConn) (err error) {
		if g, err = s.readGoal(ctx, conn); err == nil && server != "" && g.primary != server {
			return sqlstore.ErrNotPrimary
		}
		return cmp.Or(err, g.unfit)
	})
	if err != nil || g.copies == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sqlstore.DialLimit)
	defer cancel()
	results := make(chan sight, len(g.servers))
	for _, b := range g.servers {
		go func() { results <- b.await(ctx, g) }()
	}
	var reasons []error
	synced := map[string]bool{}
	for range g.servers {
		if found := <-results; found.err != nil {
			reasons = append(reasons, found.err)
		} else if synced[found.started] = true; len(synced) == g.copies {
			return nil
		}
	}
	// The reasons are not wrapped, or one could be taken for an error of the primary's.
	return fmt.Errorf("%d of the servers in keelwright_standby must be known to have synced the change, or a failover could lose it: "+
		"repair or list a standby, or empty synchronous_standby_names to go on without one: %v", g.copies, cmp.Or(errors.Join(reasons...), errTooFew))
}

var errTooFew = errors.New("too few are listed")

// A goal is what some of the standbys must have.
type goal struct {
	primary  string // the name of the server that was asked
	unfit    error  // why that is not a writable primary
	copies   int    // 0 if nothing need be asked
	cluster  string
	timeline int
	position uint64
	servers  []*server
}

func (s *Set) readGoal(ctx context.Context, conn *pgconn.PgConn) (g goal, _ error) {
	found, err := values(ctx, conn, hosts.FindServer+`, CASE WHEN names <> '' THEN
		coalesce(substring(lower(names) FROM $$^\s*(?:any|first)?\s*(\d+)\s*\($$)::int, 1) END
		FROM current_setting('synchronous_standby_names') AS names`)
	if err != nil {
		return g, err
	}
	copies := found[3]
	if g.primary, g.unfit = hosts.Found(found[0], found[1], found[2]); copies == "" || g.unfit == hosts.ErrStandby {
		return g, nil
	}
	if g.servers, err = s.listed(ctx, conn); g.servers == nil {
		return g, err
	}
	row, err := values(ctx, conn, `SELECT system_identifier, pg_current_wal_flush_lsn() - '0/0',
		left(pg_walfile_name(pg_current_wal_flush_lsn() + 1), 8), pg_has_role('pg_read_all_stats', 'USAGE'),
		quote_ident(current_user), `+hosts.ThisServer+` FROM pg_control_system()`)
	if err != nil {
		return g, err
	}
	if row[5] != g.primary { // a pooler has given another session
		return g, sqlstore.ErrNotPrimary
	}
	if row[3] != "t" {
		return g, fmt.Errorf("the store cannot see which primary a standby follows, and one that a failover has left behind "+
			"would pass for a copy: run GRANT pg_read_all_stats TO %s", row[4])
	}
	_, err = fmt.Sscanf(copies+" "+strings.Join(row[:3], " "), "%d %s %d %x", &g.copies, &g.cluster, &g.position, &g.timeline)
	return g, err
}

// listed returns none if they are trusted. It does not wait for a migration that has locked the list, and may be waiting for a held part.
func (s *Set) listed(ctx context.Context, conn *pgconn.PgConn) (all []*server, err error) {
	s.mu.Lock()
	isDue := time.Since(s.readAt) > listLife || s.AreFailing()
	s.mu.Unlock()
	var found []string // the name of the database, and then the addresses
	if isDue {
		found, err = values(ctx, conn, `SET LOCAL lock_timeout = '50ms'; SELECT current_database(); SELECT trim(address) FROM keelwright_standby`)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	const undefinedTable, noPrivilege, lockNotAvailable = "42P01", "42501", "55P03"
	switch e, _ := errors.AsType[*pgconn.PgError](err); {
	case s.servers == nil:
		return nil, pgconn.ErrConnClosed
	case e != nil && (e.Code == undefinedTable || e.Code == noPrivilege):
		return nil, errUnlisted
	case e != nil && e.Code == lockNotAvailable && !s.readAt.IsZero():
		s.readAt = time.Now()
	case err != nil:
		return nil, err
	case isDue:
		s.keepOnly(found[0], found[1:])
	}
	if s.trusted {
		return nil, nil
	} else if len(s.servers) == 0 {
		return nil, errUnlisted
	}
	for _, b := range s.servers {
		all = append(all, b)
	}
	return all, nil
}

func (s *Set) keepOnly(database string, addresses []string) {
	s.trusted, s.readAt = slices.Contains(addresses, trusted), time.Now()
	for address, b := range s.servers {
		if !slices.Contains(addresses, address) {
			delete(s.servers, address)
			b.close()
		}
	}
	for _, address := range addresses {
		if s.servers[address] == nil && address != trusted {
			s.servers[address] = newServer(s.config, address, database)
		}
	}
}

// Close disconnects from them all.
func (s *Set) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepOnly("", nil)
	s.servers = nil
}

// values returns those of all the rows of some statements, as text. They are one message, and so one transaction, even through a pooler.
func values(ctx context.Context, conn *pgconn.PgConn, statements string) (all []string, _ error) {
	results, err := conn.Exec(ctx, statements).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		for _, value := range slices.Concat(result.Rows...) {
			all = append(all, string(value))
		}
	}
	return all, nil
}
