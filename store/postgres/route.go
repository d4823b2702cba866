package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/internal/connstring"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

// Whatever ends a part or a wait takes a direct route to the server. Those who wait for a held part can take every session of a
// pooler's, and they may be other programs, so no bound on our own pools would leave one for its outcome. Only handlers and the
// application's statements go through the pooler.

// directPrefix begins each keyword of a connection string that has a value for the direct route alone.
const directPrefix = "direct_"

var errNoDirectRoute = errors.New("the connection string leads through a pooler, whose sessions could all be waiting for a held part " +
	"when its outcome needs one. Add the server's own address to it: direct_host, direct_port, and direct_dbname if that differs")

// routes are how the store connects. They are the same unless the connection string has a direct one.
type routes struct {
	work, direct *pgxpool.Config
	differ       bool
}

func parseRoutes(connString string, password func(context.Context) (string, error)) (r routes, err error) {
	parse := func(connString string) (_ *pgxpool.Config, direct map[string]string, _ error) {
		config, err := pgxpool.ParseConfig(connString)
		if err != nil {
			return nil, nil, connstring.PostgresError(err)
		}
		direct = map[string]string{}
		for name, value := range config.ConnConfig.RuntimeParams {
			if keyword, ok := strings.CutPrefix(name, directPrefix); ok {
				direct[keyword] = value
				delete(config.ConnConfig.RuntimeParams, name)
			}
		}
		hosts.FindPrimary(&config.ConnConfig.Config)
		hosts.RenewPassword(&config.ConnConfig.Config, connString, password)
		return config, direct, nil
	}
	var direct map[string]string
	if r.work, direct, err = parse(connString); err == nil {
		r.direct, _, err = parse(hosts.With(connString, direct))
	}
	r.differ = len(direct) > 0
	return r, err
}

func connectUnnamed(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	config = config.Copy()
	withoutNames(config)
	return hosts.Connect(ctx, config)
}

// examineWorkRoute takes a direct connection, and the store's settings. It returns nil unless handlers go through a pooler.
func examineWorkRoute(ctx context.Context, work *pgx.ConnConfig, direct *pgx.Conn, settings map[string]string) (*pooler, error) {
	isPooled, err := compareRoutes(ctx, work, direct, settings)
	// A replica must open while the pooler has no session for it, since those may be waiting for a part that only it can
	// finish. Each connection is checked as it is made in any case.
	const poolersOwn = "08P01"
	if err != nil && (ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) && !pgconn.Timeout(err) && sqlState(err) != poolersOwn) {
		return nil, err
	} else if err == nil && !isPooled {
		return nil, nil
	}
	var path, role string // the pooler's session may have another client's
	err = direct.QueryRow(ctx, `SELECT pg_catalog.current_setting('search_path'), pg_catalog.current_setting('role')`).Scan(&path, &role)
	p := &pooler{settings: maps.Clone(settings)}
	p.settings["search_path"], p.settings["role"] = path, role
	return p, err
}

// compareRoutes refuses two that lead to different places.
func compareRoutes(ctx context.Context, work *pgx.ConnConfig, direct *pgx.Conn, settings map[string]string) (isPooled bool, _ error) {
	type place struct {
		server, user string
		hasTables    bool
	}
	read := func(ctx context.Context, conn *pgx.Conn) (p place, _ error) {
		err := conn.QueryRow(ctx, `SELECT `+hosts.ThisServer+`, session_user, pg_catalog.to_regclass('keelwright_format') IS NOT NULL`).
			Scan(&p.server, &p.user, &p.hasTables)
		return p, err
	}
	ours, err := read(ctx, direct)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, sqlstore.DialLimit)
	defer cancel()
	conn, err := connectUnnamed(ctx, work)
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	theirs, err := read(ctx, conn)
	if err == nil && theirs.hasTables && !ours.hasTables { // another replica may have just made them
		ours, err = read(ctx, direct)
	}
	switch {
	case err != nil:
		return false, err
	case theirs.server != ours.server:
		return false, errors.New("direct_host, direct_port and direct_dbname lead to another server or database than the rest of the connection string")
	case theirs.user != ours.user:
		return false, fmt.Errorf("the pooler logs in as %s and the direct route as %s, which could not finish its parts: set direct_user", theirs.user, ours.user)
	case theirs.hasTables && !ours.hasTables:
		return false, errors.New("the store's tables are in the pooler's search_path, and not in the direct route's: set direct_search_path")
	}
	return isPooler(ctx, conn, settings)
}
