// Package hosts is how both PostgreSQL stores connect. It keeps a host that answers nothing from holding them up.
package hosts

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Limit is for each of several hosts, of which the first may have frozen, and for a request to cancel a statement.
const Limit = time.Second

// LimitDials bounds the time for connecting to each host, unless the connection string has. It also makes each connection [quiet].
func LimitDials(config *pgconn.Config) {
	limit := sqlstore.DialLimit
	if slices.ContainsFunc(config.Fallbacks, func(f *pgconn.FallbackConfig) bool { return f.Host != config.Host || f.Port != config.Port }) {
		limit = Limit
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, limit)
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return quiet(conn), err
	}
}
