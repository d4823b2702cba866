package sqlstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
)

// A store's identity is a row of keelwright_floor, so it goes wherever the floors are copied. The row has the
// key IdentitySeries. Its value has the form of a floor at epoch 0, below which nothing lies.

// IdentitySeries is the key of that row.
var IdentitySeries = []byte("identity")

// IdentityRow returns the row's value.
func IdentityRow(identity uint64) []byte {
	_, below := Range(keelwright.Epoch{Series: identity})
	return below
}

// An Anchor is what a store has seen of its database. Each new connection must find the same, since one address can lead to
// several databases, and after a failover to another. The zero value has seen nothing.
type Anchor struct {
	identity atomic.Uint64
	mark     atomic.Pointer[keelwright.Epoch]

	mu        sync.Mutex
	run       string    // of the server that the last new connection reached
	reachedAt time.Time // when the first of them did
	failovers atomic.Uint64
}

// Identify takes the context of the store's Identity and the value of the identity's row, and returns the identity.
func (a *Anchor) Identify(ctx context.Context, below []byte) (uint64, error) {
	keelwright.CountFailovers(ctx, a.failovers.Load)
	if len(below) != 12 {
		return 0, errors.New("the store's identity in keelwright_floor is malformed")
	}
	identity := binary.BigEndian.Uint64(below)
	a.identity.CompareAndSwap(0, identity)
	return identity, nil
}

// Raised takes floors that are durable. If the first is a mark, it is the participant's own and latest.
func (a *Anchor) Raised(floors []keelwright.Epoch) {
	if len(floors) > 0 && protocol.SeriesID(floors[0].Series).IsMark() {
		a.mark.Store(new(floors[0]))
	}
}

// FailedOver takes a sign that the database may have gone back.
func (a *Anchor) FailedOver() { a.failovers.Add(1) }

// Failovers counts those signs.
func (a *Anchor) Failovers() uint64 { return a.failovers.Load() }

func (a *Anchor) reached(run string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.run != "" && a.run != run {
		a.FailedOver()
	}
	if a.run != run {
		a.run, a.reachedAt = run, time.Now()
	}
}

// AwaitLeases follows [Anchor.Check]. It returns once no [Lease] can be left on a server that was the primary before this one.
func (a *Anchor) AwaitLeases(ctx context.Context) error {
	a.mu.Lock()
	left := LeaseTerm - time.Since(a.reachedAt)
	a.mu.Unlock()
	if left <= 0 {
		return nil
	}
	return Sleep(ctx, left)
}

// A ProbeSyntax is what a [Probe] needs of its database's SQL.
type ProbeSyntax struct {
	bytes  string // given in hexadecimal
	hex    string // gives a column's bytes in hexadecimal
	insert string // of a row unless its key is there, given the rest of the statement
	orSet  string // follows a floor's values in an INSERT, and comes before what to set if its series is there
	run    string // a query for something that differs between two servers, and between two runs of one
}

// The syntaxes. The upper bits of UUID_SHORT are the second at which the server started.
var (
	PostgresProbe = ProbeSyntax{`pg_catalog.decode('%x', 'hex')`, `pg_catalog.encode(%s, 'hex')`, `INSERT INTO %s ON CONFLICT DO NOTHING`,
		`ON CONFLICT (series) DO UPDATE SET`, `SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time())::text`}
	MariaDBProbe = ProbeSyntax{`X'%x'`, `HEX(%s)`, `INSERT IGNORE INTO %s`, `ON DUPLICATE KEY UPDATE`,
		`SELECT CONCAT_WS(' ', @@server_id, @@hostname, UUID_SHORT() >> 24) LIMIT 1`}
)

// A Probe is a connection on which the store's tables are checked.
type Probe struct {
	Floors string // the table's name
	Syntax ProbeSyntax
	// Query returns the one value that a query selects, as text. If the table is locked it may return [ErrMaintenance]. The
	// connection is then let in, since the maintenance may be waiting for a part which only that can finish.
	Query func(string) (string, error)
	// ForWork asks for the latest mark too. Any other connection must be able to show the participant that it is gone.
	ForWork bool
}

// Check refuses a connection that leads to another database, and counts one that leads to another server. It takes two
// statements, since the first must not wait for maintenance.
func (a *Anchor) Check(p Probe) error {
	run, err := p.Query(p.Syntax.run)
	if err != nil {
		return fmt.Errorf("asking which server a new connection leads to: %w", err)
	}
	a.reached(run)
	identity, mark := a.identity.Load(), a.mark.Load()
	if identity == 0 {
		return nil
	}
	has := func(series []byte, relation string, below []byte) string {
		return fmt.Sprintf(`EXISTS (SELECT 1 FROM %s WHERE series = `+p.Syntax.bytes+` AND below %s `+p.Syntax.bytes+`)`, p.Floors, series, relation, below)
	}
	query := `SELECT CASE WHEN NOT ` + has(IdentitySeries, "=", IdentityRow(identity)) + ` THEN 'other'`
	if p.ForWork && mark != nil {
		series, below := Range(*mark)
		query += ` WHEN NOT ` + has(series, ">=", below) + ` THEN 'older'`
	}
	switch found, err := p.Query(query + ` ELSE 'same' END LIMIT 1`); {
	case found == "same", errors.Is(err, ErrMaintenance):
		return nil
	case err != nil:
		return fmt.Errorf("reading the store's identity on a new connection: %w", err)
	case found == "older":
		return errors.New("a new connection leads to an older state of the store's database, as after a restore, so nothing was done on it")
	}
	return fmt.Errorf("%w: a new connection leads to another database than the store %016x, so nothing was done on it. "+
		"Check where the connection string leads", keelwright.ErrWrongStore, identity)
}
