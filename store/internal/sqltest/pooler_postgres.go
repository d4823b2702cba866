package sqltest

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// ThroughPgBouncer returns a dialect whose stores connect through one, in transaction mode. It has enough sessions for
// the tests' parts, and hands them out in turn. Any proxy of a test's lies between it and the server.
func (d *Dialect) ThroughPgBouncer(t *testing.T) *Dialect {
	copied := *d
	copied.pooled = func(at localdb.Address, database string) string {
		pooler, err := localdb.NewPooler(at, database, "default_pool_size = 64", "max_client_conn = 1000",
			"server_idle_timeout = 1", "server_fast_close = 1")
		Check(t, err)
		t.Cleanup(func() { Check(t, pooler.Close()) })
		return pooler.StoreDSN()
	}
	return &copied
}

// awaitPooler is for a server that has just restarted. PgBouncer turns clients away after a failed login, until one has succeeded.
func (db *Database) awaitPooler() {
	if db.dialect.pooled == nil {
		return
	}
	dsn, _, _ := strings.Cut(db.DSN, "&direct_")
	pool, err := sql.Open("pgx", dsn)
	Check(db.t, err)
	defer pool.Close()
	Eventually(db.t, "the pooler reaches the server", func() bool { return pool.Ping() == nil })
}
