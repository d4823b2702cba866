package sqltest

import (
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
		return pooler.DSN()
	}
	return &copied
}
