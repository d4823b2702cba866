package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

const insertCount, updateCount = `INSERT INTO counts VALUES ($1, 1)`, `UPDATE counts SET n = n + 1 WHERE k = $1`

// twoStatements is a handler that runs the statements which its payload asks for.
func twoStatements(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
	key := string(req.Payload[1:])
	exec := func(statement string) error {
		_, err := tx.Exec(ctx, statement, key)
		return err
	}
	switch req.Payload[0] {
	case 'i':
		return exec(insertCount)
	case 'u':
		return exec(updateCount)
	case 'q':
		return errors.Join(postgres.Queue(ctx, tx, insertCount, key), postgres.Queue(ctx, tx, updateCount, key))
	}
	return errors.Join(exec(insertCount), exec(updateCount))
}

type execer interface {
	ExecContext(context.Context, string, ...any) (sql.Result, error)
}

func joinTwoStatements(ctx context.Context, via execer, key string) error {
	_, insertErr := via.ExecContext(ctx, insertCount, key)
	_, updateErr := via.ExecContext(ctx, updateCount, key)
	return errors.Join(insertErr, updateErr)
}

func joinInOneTransaction(ctx context.Context, db *sql.DB, key string) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	return errors.Join(joinTwoStatements(ctx, tx, key), tx.Commit())
}

func twoSteps(ctx context.Context, _ *sql.DB, key string) error {
	_, insertErr := keelwright.Step(ctx, "yard", []byte("i"+key))
	_, updateErr := keelwright.Step(ctx, "yard", []byte("u"+key))
	return errors.Join(insertErr, updateErr)
}

// A way is an interface. It runs in Run, unless it has only a payload. A part of n statements in one database transaction may take n + 3 round trips.
var ways = []struct {
	name    string
	limit   sqltest.Cost
	probes  int64 // of the catalog, before the vote; parts that overlap share them
	payload string
	options []keelwright.TxOption
	run     func(ctx context.Context, db *sql.DB, key string) error
}{
	{name: "a handler", payload: "b", limit: sqltest.Cost{Statements: 9, RoundTrips: 4, Flushes: 2}},
	{name: "a handler that queues", payload: "q", limit: sqltest.Cost{Statements: 9, RoundTrips: 3, Flushes: 2}},
	{name: "steps", limit: sqltest.Cost{Statements: 9, RoundTrips: 4, Flushes: 2}, run: twoSteps},
	{name: "steps at a store that also takes joined calls", limit: sqltest.Cost{Statements: 11, RoundTrips: 5, Flushes: 2}, run: twoSteps},
	{name: "joined in one transaction", limit: sqltest.Cost{Statements: 12, RoundTrips: 5, Flushes: 2}, run: joinInOneTransaction},
	{name: "a handler through PgBouncer", probes: 3, payload: "b", limit: sqltest.Cost{Statements: 14, RoundTrips: 5, Flushes: 2}},
	{name: "joined through PgBouncer", probes: 3, limit: sqltest.Cost{Statements: 19, RoundTrips: 5, Flushes: 2}, run: joinInOneTransaction},
	{name: "joined as separate statements", probes: 5, limit: sqltest.Cost{Statements: 17, RoundTrips: 7, Flushes: 2}, run: func(ctx context.Context, db *sql.DB, key string) error {
		return joinTwoStatements(ctx, db, key)
	}},
	{name: "joined, and reading its writes", options: []keelwright.TxOption{keelwright.ReadYourWrites()}, probes: 5, limit: sqltest.Cost{Statements: 30, RoundTrips: 9, Flushes: 2}, run: func(ctx context.Context, db *sql.DB, key string) error {
		return joinTwoStatements(ctx, db, key)
	}},
	{name: "joined as two transactions, each with a tenant", probes: 7, limit: sqltest.Cost{Statements: 32, RoundTrips: 11, Flushes: 3}, run: func(ctx context.Context, db *sql.DB, key string) (all error) {
		for _, statement := range []string{insertCount, updateCount} {
			tx, err := db.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			_, tenantErr := tx.Exec(`SET LOCAL app.tenant = 'acme'`)
			_, err = tx.Exec(statement, key)
			all = errors.Join(all, tenantErr, err, tx.Commit())
		}
		return all
	}},
}

// A telling store says when it has applied a part. To ask the service would add to the cost.
type telling struct {
	*postgres.Store
	applied chan<- keelwright.ID
}

func (s telling) Commit(ctx context.Context, part keelwright.Part) error {
	defer func() { s.applied <- part.Tx }()
	return s.Store.Commit(ctx, part)
}

const catalogScans = `SELECT sum(seq_scan + idx_scan) FROM pg_stat_sys_tables
	WHERE relname IN ('pg_trigger', 'pg_constraint', 'pg_policy', 'pg_rewrite', 'pg_attrdef', 'pg_depend')`

func TestAPartOfTwoStatementsCostsNoMoreThanItDid(t *testing.T) {
	t.Parallel()
	for _, way := range ways {
		t.Run(way.name, func(t *testing.T) {
			dialect := dialect.Apart(t, "autovacuum=off")
			if strings.Contains(way.name, "PgBouncer") {
				dialect = dialect.ThroughPgBouncer(t)
			}
			outside, began := dialect.Database(t), time.Now()
			scans, parts := outside.Number(catalogScans), int64(0)
			outside.Cost(func(t *testing.T, dsn string) func(int) {
				cluster, store := keelwrighttest.New(t), open(t, dsn, twoStatements)
				applied := make(chan keelwright.ID, 1000)
				service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("yard"), telling{store, applied})
				sqltest.Check(t, err)
				t.Cleanup(func() { sqltest.Check(t, service.Close()) })
				var db *sql.DB
				if strings.Contains(way.name, "joined") {
					db = store.DB(service)
					t.Cleanup(func() { sqltest.Check(t, db.Close()) })
				}
				client := cluster.Client()
				cluster.Await("yard")
				return func(n int) {
					if parts++; parts == 70 { // the second run's session has loaded its code by now
						sqltest.Check(t, store.ReadCode(t.Context()))
					}
					var result keelwright.Result
					if key := fmt.Sprint(n); way.run == nil {
						result.ID, err = client.Commit(t.Context(), keelwright.Op{Service: "yard", Payload: []byte(way.payload + key)})
					} else {
						result, err = client.Run(t.Context(), func(ctx context.Context) error { return way.run(ctx, db, key) }, way.options...)
					}
					sqltest.Check(t, err)
					for <-applied != result.ID {
					}
				}
			}).Within(t, way.limit)

			// The store reads four of these twice a second, and each new session reads a few. One scan for each part would be too many.
			scans = outside.Number(catalogScans) - scans - way.probes*parts - int64(8*time.Since(began).Seconds())
			if t.Logf("%d parts scanned the catalog %d times", parts, scans); scans >= parts {
				t.Errorf("%d parts scanned the catalog %d times", parts, scans)
			}
		})
	}
}
