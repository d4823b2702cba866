package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// The primary hears only that a standby has received a change. It cannot tell whether the standby will apply it, leave it out or
// lose it, and it reports success even when it has given up waiting. So the store writes a ticket on the primary, and looks for
// it on the standbys themselves. They apply changes in order, so one that has the ticket has all that came before.

// A ticket is a number that the primary gives out in rising order. Those of another server, or another life of it, lie far away.
type ticket uint64

const (
	// UUID_SHORT() has only one byte of the server's id, so a hash of the whole takes its place. Package outbox draws them likewise.
	drawTicket  = `(UUID_SHORT() & ((1 << 56) - 1)) + (CRC32(@@global.server_id) << 30)`
	ticketRange = 1 << 24 // see serverLife
)

// covers reports whether t is the other ticket, or was drawn after it from the same server.
func (t ticket) covers(other ticket) bool { return t-other < ticketRange }

// write returns a statement like flush, after which row 1 covers the ticket. Row 2 then covers an earlier one that a standby is
// known to have applied. That is for package outbox, which cannot reach the standbys.
func (t ticket) write(applied ticket) string {
	rows := fmt.Sprintf(`(0, 1), (1, %d)`, t)
	if t.covers(applied) {
		rows += fmt.Sprintf(`, (2, %d)`, applied)
	}
	return fmt.Sprintf(`INSERT INTO keelwright_flush VALUES %s ON DUPLICATE KEY UPDATE
		count = CASE WHEN id = 0 THEN count + 1 WHEN count - VALUES(count) BETWEEN 0 AND %d THEN count ELSE VALUES(count) END`, rows, ticketRange-1)
}

// listStandbys reads the addresses that the operator has given. The server's own list takes a privilege that a service should not have.
func listStandbys(ctx context.Context, conn *sql.Conn) (addresses []string, _ error) {
	var address string
	err := read(ctx, conn, clean, `SELECT address FROM keelwright_standby`, []any{&address}, func() { addresses = append(addresses, strings.TrimSpace(address)) })
	if number(err) == unknownTable || err == nil && addresses == nil {
		return nil, needs("semi-synchronous replication is enabled, and a standby counts only if the store can see what it has applied. "+
			"Give each standby's address in the service's database",
			"CREATE TABLE IF NOT EXISTS keelwright_standby (address VARCHAR(255) PRIMARY KEY);", "INSERT INTO keelwright_standby VALUES ('HOST:PORT');")
	}
	return addresses, err
}

// standbys has a connection to each listed server.
type standbys struct {
	store   *Store
	config  *mysql.Config // the primary's
	applied atomic.Uint64 // the ticket that await last found

	mu        sync.Mutex
	byAddress map[string]*standby // nil once the store is closed
}

// await returns when any of the servers has applied a ticket of the primary with the given id, or else with each one's reason.
func (all *standbys) await(ctx context.Context, addresses []string, primary string, t ticket, plugin semiSync) error {
	listed, err := all.keepOnly(addresses)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(listed))
	for _, b := range listed {
		go func() { results <- b.await(ctx, primary, t) }()
	}
	var reasons []error
	for range listed {
		reason := <-results
		if reason == nil {
			all.applied.Store(uint64(t))
			return nil
		}
		reasons = append(reasons, reason)
	}
	return fmt.Errorf("mysql: no server in keelwright_standby is known to have applied the change, so a failover could lose it: "+
		"repair a standby, or run SET GLOBAL %s = OFF to go on without one: %w", plugin.name("enabled"), errors.Join(reasons...))
}

// keepOnly returns the standbys at some addresses, and disconnects from all others.
func (all *standbys) keepOnly(addresses []string) ([]*standby, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byAddress == nil {
		return nil, sql.ErrConnDone
	}
	for address, b := range all.byAddress {
		if !slices.Contains(addresses, address) {
			delete(all.byAddress, address)
			go b.db.Close() // which waits for a silent server's query to be given up
		}
	}
	for _, address := range addresses {
		if all.byAddress[address] == nil {
			b, err := all.open(address)
			if err != nil {
				return nil, fmt.Errorf("mysql: keelwright_standby has %q: %w", address, err)
			}
			all.byAddress[address] = b
		}
	}
	return slices.Collect(maps.Values(all.byAddress)), nil
}

// open names no database, since a new standby may not have it yet. Without TLS, the driver works that out again for the new host.
func (all *standbys) open(address string) (*standby, error) {
	config := all.config.Clone()
	config.Addr, config.DBName, config.TLS = address, "", nil
	switch {
	case address == "":
		return nil, errors.New("give a host and a port, or the path of a socket")
	case strings.HasPrefix(address, "/"):
		config.Net = "unix"
	case config.Net == "unix":
		config.Net = "tcp"
	}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	b := &standby{address: address, database: all.config.DBName, flavor: all.store.flavor, db: pool(sessions{connector, all.store, false}, 1)}
	b.looking.answer = b.look
	return b, nil
}

func (all *standbys) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, b := range all.byAddress {
		_ = b.db.Close() // fails only for a connection that was already broken
	}
	all.byAddress = nil
}

// A standby is a listed server, which may be the primary itself.
type standby struct {
	address, database string
	flavor            *flavor
	db                *sql.DB
	looking           rounds[struct{}, progress]
	warned            time.Time // belongs to the round that is running
}

// progress is what a server with nothing wrong says of itself.
type progress struct {
	id      string
	follows []string // the ids of its primaries
	applied ticket
}

// The pause between two looks at a standby is an eighth of the wait so far, within these bounds.
const leastLookPause, longestLookPause = 200 * time.Microsecond, 50 * time.Millisecond

func (b *standby) await(ctx context.Context, primary string, t ticket) error {
	for began := time.Now(); ; {
		switch found, err := b.looking.ask(ctx, struct{}{}); {
		case ctx.Err() != nil:
			return fmt.Errorf("%s is behind, or does not answer", b.address)
		case errors.Is(err, context.DeadlineExceeded): // the next look has a new connection
		case err != nil:
			return fmt.Errorf("%s: %v", b.address, err) // not wrapped, or it could be taken for an error of the primary's
		case found.id == primary:
			return fmt.Errorf("%s is the primary", b.address)
		case !slices.Contains(found.follows, primary):
			return fmt.Errorf("%s does not replicate from the primary", b.address)
		case found.applied.covers(t):
			return nil
		}
		_ = sqlstore.Sleep(ctx, min(max(time.Since(began)/8, leastLookPause), longestLookPause)) // the next turn says why it ended
	}
}

// look warns of a server that does not count, since no call fails while another does.
func (b *standby) look([]struct{}) (progress, error) {
	ctx, cancel := context.WithTimeout(context.Background(), sqlstore.DialLimit)
	defer cancel()
	found, err := b.read(ctx)
	if err != nil && time.Since(b.warned) > time.Minute {
		b.warned = time.Now()
		slog.Warn("a standby does not count as holding votes", "address", b.address, "error", err)
	}
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	return found, err
}

// read takes the ticket first, so that the settings are no older than what was applied.
func (b *standby) read(ctx context.Context) (found progress, _ error) {
	conn, err := b.db.Conn(ctx)
	if err != nil {
		return found, err
	}
	defer conn.Close()
	f := b.flavor
	err = read(ctx, conn, clean, `SELECT count FROM `+quoteName(b.database)+`.keelwright_flush WHERE id = 1`, []any{&found.applied}, func() {})
	if n := number(err); err != nil && n != unknownTable && n != unknownDatabase {
		return found, err
	}
	var lacks string
	err = conn.QueryRowContext(ctx, `SELECT @@global.server_id, CONCAT_WS(', ',
		IF(@@innodb_flush_log_at_trx_commit IN (0, 2), 'innodb_flush_log_at_trx_commit = 1', NULL), IF(`+neverSyncs+`, 'innodb_flush_method = O_DIRECT', NULL),
		IF(@@log_bin AND @@sync_binlog <> 1, 'sync_binlog = 1', NULL), IF(@@sync_relay_log <> 1, 'sync_relay_log = 1', NULL), `+f.standbyLacks+`)`).Scan(&found.id, &lacks)
	if err != nil {
		return found, err
	}
	channels, err := readByName(ctx, conn, f.showChannels)
	if isLacking(err) {
		retire(conn) // a session keeps the privileges that it began with
	}
	if err != nil {
		return found, err
	}
	for _, channel := range channels {
		if err := checkChannel(channel); err != nil {
			return found, err
		}
		found.follows = append(found.follows, channel[f.source+"_server_id"])
	}
	if channels != nil && lacks != "" {
		return found, errors.New("it could lose a change that it has received: set " + lacks)
	}
	return found, nil
}

// checkChannel fails unless a standby applies all that it receives from one primary.
func checkChannel(channel map[string]string) error {
	for column, value := range channel {
		if strings.HasPrefix(column, "replicate_") && (strings.HasSuffix(column, "_db") || strings.HasSuffix(column, "_table")) && value != "" {
			return fmt.Errorf("it has the replication filter %s = %s: remove that, and rebuild the standby", column, value)
		}
		if strings.HasSuffix(column, "_sql_running") && value != "Yes" {
			return fmt.Errorf("its SQL thread has stopped, and its last error is %q", channel["last_sql_error"])
		}
	}
	return nil
}

// readByName returns a query's rows, by the names of their columns in lower case.
func readByName(ctx context.Context, conn *sql.Conn, query string) (all []map[string]string, _ error) {
	rows, err := conn.QueryContext(ctx, query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	if err != nil {
		return nil, err
	}
	values := make([]any, len(names))
	for i := range values {
		values[i] = new(sql.NullString)
	}
	for rows.Next() {
		if err := rows.Scan(values...); err != nil {
			return nil, err
		}
		row := map[string]string{}
		for i, name := range names {
			row[strings.ToLower(name)] = values[i].(*sql.NullString).String
		}
		all = append(all, row)
	}
	return all, rows.Err()
}
