package postgres

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// A pooler such as PgBouncer lends a session only until a round trip ends outside a transaction, and passes on none of
// the settings that the store sends as it connects. So whatever the store would keep in a session has a replacement.
//
//   - Each transaction begins with an entry, which makes those settings locally. It also fails if the connection now
//     leads to another server or database than it was checked with, so a failover still shows as a new connection.
//   - No statement is prepared by name, and no session is reset, which would undo the pooler's own settings.
//   - A session is known by its transaction's id. So an opening has a round trip of its own, in which the server's
//     lock_timeout ends any wait. None of the application's code runs there.
//   - A session's caches are unknown, so every part takes the guards that caches.go would spare it.
//   - Nothing keeps a session read-only after a ROLLBACK, or takes back what SQL leaves in it. pooler_refusals.go
//     refuses such SQL before it is sent.
type pooler struct {
	settings map[string]string      // that every entry makes
	drop     atomic.Pointer[func()] // closes the store's connections
}

const (
	// entryKey is a key in a connection's custom data. Only one that leads through a pooler has it.
	entryKey = "keelwright: entry"

	// The path of pg_class has the database's id. To read pg_database would leave a held part with a lock on that.
	thisServer = `pg_catalog.concat(extract(epoch FROM pg_catalog.pg_postmaster_start_time()), ' ',
		pg_catalog.pg_relation_filepath(1259))`
	foundOtherServer = "the pooler now leads to another server, or its server has restarted"

	// leaveWaitsToWatcher ends an opening, and gives no row.
	leaveWaitsToWatcher = `SELECT WHERE pg_catalog.set_config('lock_timeout', '0', true) IS NULL`

	// settingsArrived is a query for whether the server has had the store's settings from the connection itself.
	settingsArrived = `SELECT bool_and(source = 'client') FROM pg_catalog.pg_settings
		WHERE name IN ('synchronous_commit', 'client_min_messages')`
)

// findPooler returns nil if a connection with some settings gets a session that has them. It takes one without.
func findPooler(ctx context.Context, conn *pgx.Conn, settings map[string]string) (*pooler, error) {
	var pid uint32
	var path, role string
	if err := conn.QueryRow(ctx, `SELECT pg_catalog.pg_backend_pid(), pg_catalog.current_setting('search_path'),
		pg_catalog.current_setting('role')`).Scan(&pid, &path, &role); err != nil || pid == conn.PgConn().PID() {
		return nil, err
	}
	// A proxy that gives each connection a session of its own may make up the process id too.
	config := conn.Config()
	maps.Copy(config.RuntimeParams, settings)
	var arrived bool
	probe, err := pgx.ConnectConfig(ctx, config)
	if err == nil {
		defer probe.Close(ctx)
		err = probe.QueryRow(ctx, settingsArrived).Scan(&arrived)
	} else if sqlState(err) != "" {
		err = nil
	}
	if err != nil || arrived {
		return nil, err
	}
	p := &pooler{settings: maps.Clone(settings)}
	p.settings["search_path"], p.settings["role"] = path, role // another of its clients may leave its own
	return p, nil
}

// adapt is for the configuration that all of the store's connections share.
func (p *pooler) adapt(config *pgx.ConnConfig) {
	withoutNames(config)
	keepsConnection := config.OnPgError
	config.OnPgError = func(conn *pgconn.PgConn, err *pgconn.PgError) bool {
		if err.Code == invalidText && strings.Contains(err.Message, foundOtherServer) {
			if drop := p.drop.Load(); drop != nil {
				go (*drop)()
			}
			return false
		}
		return keepsConnection(conn, err)
	}
}

// withoutNames keeps the driver from preparing statements by name.
func withoutNames(config *pgx.ConnConfig) {
	if config.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
		config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
		config.DescriptionCacheCapacity = max(config.DescriptionCacheCapacity, config.StatementCacheCapacity)
	}
}

// giveEntries gives one to each connection of a pool, which is checked in the transaction that finds its server.
func (p *pooler) giveEntries(config *pgxpool.Config, further map[string]string) {
	settings := maps.Clone(p.settings)
	maps.Copy(settings, further)
	entry := `SELECT WHERE pg_catalog.num_nulls(` + refuseIf(thisServer+` <> $1::pg_catalog.text`, foundOtherServer)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if !strings.HasPrefix(name, "default_") { // which a transaction that has begun does not heed
			entry += `, pg_catalog.set_config('` + name + `', ` + quote(settings[name]) + `, true)`
		}
	}
	entry += `) < 0`
	check := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		found, err := conn.PgConn().Exec(ctx, beginOwn+`; SELECT `+thisServer).ReadAll()
		if err != nil {
			return err
		}
		first := statement{sql: entry, args: []string{string(found[1].Rows[0][0])}, once: true}
		conn.PgConn().CustomData()[entryKey] = first
		if _, err = (direct{conn}).send(ctx, script{first}); err == nil {
			err = check(ctx, conn)
		}
		_, rollbackErr := conn.Exec(ctx, `ROLLBACK`)
		return errors.Join(err, rollbackErr)
	}
}

func isThroughPooler(conn *pgx.Conn) bool { return conn.PgConn().CustomData()[entryKey] != nil }

// withEntries returns a script as it must be sent on a connection. It is unchanged unless that leads through a pooler.
func withEntries(conn *pgx.Conn, s script) (all script) {
	entry, ok := conn.PgConn().CustomData()[entryKey].(statement)
	if !ok {
		return s
	}
	hasEntered := conn.PgConn().TxStatus() != 'I'
	for _, next := range s {
		next.once = true
		switch sql := next.sql; {
		case strings.HasPrefix(sql, `BEGIN`), sql == commitAndChain:
			all, hasEntered = append(all, next, entry), true
		case sql == `COMMIT`, sql == `ROLLBACK`, strings.HasPrefix(sql, prepareTransaction),
			strings.HasPrefix(sql, commit), strings.HasPrefix(sql, rollback):
			all, hasEntered = append(all, next), false
		case !hasEntered:
			all, hasEntered = append(all, entry, next), true
		default:
			all = append(all, next)
		}
	}
	return all
}

// afterPooledUse takes the place of resetSession, and has its columns.
var afterPooledUse = scriptOf(`SELECT pg_catalog.pg_advisory_unlock_all(), ` + readEnd)

// An ownPool runs the store's own statements. Through a pooler, each use is a transaction that has an entry.
type ownPool struct{ *pgxpool.Pool }

const beginOwn = `BEGIN ISOLATION LEVEL READ COMMITTED`

func (p ownPool) AcquireFunc(ctx context.Context, use func(*pgxpool.Conn) error) error {
	return p.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		if !isThroughPooler(conn.Conn()) {
			return use(conn)
		}
		_, err := direct{conn.Conn()}.send(ctx, scriptOf(beginOwn))
		if err == nil {
			err = use(conn)
		}
		if err != nil {
			_, _ = conn.Exec(ctx, `ROLLBACK`) // if this fails, the pool closes the connection
			return err
		}
		tag, err := conn.Exec(ctx, `COMMIT`)
		if err == nil && tag.String() != "COMMIT" {
			err = pgx.ErrTxCommitRollback
		}
		return confirmed(conn.Conn(), err)
	})
}

// sendBatch lets no later statement take its locks before the first has run. Through a pooler the driver describes them
// within the transaction, which would keep those locks while the first waited for maintenance; see [Store.inspect].
func sendBatch(ctx context.Context, conn *pgx.Conn, b *pgx.Batch) error {
	if isThroughPooler(conn) && b.Len() > 1 {
		if err := conn.SendBatch(ctx, &pgx.Batch{QueuedQueries: b.QueuedQueries[:1]}).Close(); err != nil {
			return err
		}
		b = &pgx.Batch{QueuedQueries: b.QueuedQueries[1:]}
	}
	return conn.SendBatch(ctx, b).Close()
}

func (p ownPool) Exec(ctx context.Context, sql string, args ...any) (tag pgconn.CommandTag, _ error) {
	err := p.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
		tag, err = conn.Exec(ctx, sql, args...)
		return err
	})
	return tag, err
}

// QueryRow runs its query when the row is scanned.
func (p ownPool) QueryRow(ctx context.Context, sql string, args ...any) pgx.Row {
	return rowFunc(func(dest ...any) error {
		return p.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return conn.QueryRow(ctx, sql, args...).Scan(dest...) })
	})
}

type rowFunc func(dest ...any) error

func (f rowFunc) Scan(dest ...any) error { return f(dest...) }
