package postgres

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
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
//
// Only handlers and the application's pool go through it; see route.go.
type pooler struct {
	settings map[string]string // that every entry makes
}

const (
	// entryKey is a key in a connection's custom data. Only one that leads through a pooler has it.
	entryKey = "keelwright: entry"

	foundOtherServer = "the pooler now leads to another server, or its server has restarted"

	// leaveWaitsToWatcher ends an opening, and gives no row.
	leaveWaitsToWatcher = `SELECT WHERE pg_catalog.set_config('lock_timeout', '0', true) IS NULL`

	// settingsArrived is a query for whether the server has had the store's settings from the connection itself.
	settingsArrived = `SELECT bool_and(source = 'client') FROM pg_catalog.pg_settings
		WHERE name IN ('synchronous_commit', 'client_min_messages')`
)

// isPooler reports whether a connection with some settings would get a session that lacks them. It takes one without.
func isPooler(ctx context.Context, conn *pgx.Conn, settings map[string]string) (bool, error) {
	var pid uint32
	if err := conn.QueryRow(ctx, `SELECT pg_catalog.pg_backend_pid()`).Scan(&pid); err != nil || pid == conn.PgConn().PID() {
		return false, err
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
	return !arrived, err
}

// refuseOtherServer returns an expression that fails on any server but the one that another names.
func refuseOtherServer(name string) string {
	return refuseIf(hosts.ThisServer+` OPERATOR(pg_catalog.<>) `+name+`::pg_catalog.text`, foundOtherServer)
}

// closeOnOtherServer closes a connection on which that has failed.
func closeOnOtherServer(config *pgx.ConnConfig) {
	keepsConnection := config.OnPgError
	config.OnPgError = func(conn *pgconn.PgConn, err *pgconn.PgError) bool {
		return keepsConnection(conn, err) && !(err.Code == invalidText && strings.Contains(err.Message, foundOtherServer))
	}
}

// withoutNames keeps the driver from preparing statements by name.
func withoutNames(config *pgx.ConnConfig) {
	if config.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
		config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
		config.DescriptionCacheCapacity = max(config.DescriptionCacheCapacity, config.StatementCacheCapacity)
	}
}

// giveEntries gives one to each connection of a pool, which is then checked in a transaction that has entered.
func (p *pooler) giveEntries(config *pgxpool.Config, further map[string]string) {
	settings := maps.Clone(p.settings)
	maps.Copy(settings, further)
	entry := `SELECT WHERE pg_catalog.num_nulls(` + refuseOtherServer(`$1`)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if !strings.HasPrefix(name, "default_") { // which a transaction that has begun does not heed
			entry += `, pg_catalog.set_config('` + name + `', ` + quote(settings[name]) + `, true)`
		}
	}
	entry += `) < 0`
	check := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		conn.PgConn().CustomData()[entryKey] = statement{sql: entry, args: []string{hosts.ServerOf(conn.PgConn())}, once: true}
		_, err := direct{conn}.send(ctx, scriptOf(beginOwn))
		if err == nil {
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
		case sql == `COMMIT`, sql == `ROLLBACK`, strings.HasPrefix(sql, prepareTransaction):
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

// An ownPool is the handlers', as the store uses it for queries of its own. Through a pooler, each use is a transaction that has an entry.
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

// QueryRow runs its query when the row is scanned.
func (p ownPool) QueryRow(ctx context.Context, sql string, args ...any) pgx.Row {
	return rowFunc(func(dest ...any) error {
		return p.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return conn.QueryRow(ctx, sql, args...).Scan(dest...) })
	})
}

type rowFunc func(dest ...any) error

func (f rowFunc) Scan(dest ...any) error { return f(dest...) }
