package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

const twoStatements = "UPDATE counts SET n = n + 1 WHERE k = 'stock'\nINSERT INTO counts VALUES ('%d', 1)"

// interfaces has each way to make a part of those.
var interfaces = map[string]func(t *testing.T, dsn string) (part func(n int)){
	"a handler": func(t *testing.T, dsn string) func(int) {
		store := open(t, dsn, runLines)
		return func(n int) {
			req := sqltest.Request(uint32(n), fmt.Sprintf(twoStatements, n))
			req.Roster = fmt.Appendf(nil, "%84s", req.Service) // as long as that of six services with names of eight letters
			sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Commit(t.Context(), req.Part)))
		}
	},
	"a step": runs(func(ctx context.Context, _ *sql.DB, req keelwright.Request) error {
		_, err := keelwright.Step(ctx, "yard", req.Payload)
		return err
	}),
	"joined": runs(func(ctx context.Context, db *sql.DB, req keelwright.Request) error {
		tx, err := db.BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		return errors.Join(runLines(ctx, tx, req), tx.Commit())
	}),
}

// A reportingStore says when it has committed. ReadYourWrites would too, but has a cost of its own.
type reportingStore struct {
	*mysql.Store
	committed chan error
}

func (s reportingStore) Commit(ctx context.Context, part keelwright.Part) error {
	err := s.Store.Commit(ctx, part)
	select {
	case s.committed <- err:
	default: // a repeat
	}
	return err
}

func runs(work func(context.Context, *sql.DB, keelwright.Request) error) func(*testing.T, string) func(int) {
	return func(t *testing.T, dsn string) func(int) {
		cluster, store := keelwrighttest.New(t), reportingStore{open(t, dsn, runLines), make(chan error, 1)}
		service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("yard"), store)
		sqltest.Check(t, err)
		db, client := store.DB(service), cluster.Client()
		t.Cleanup(func() { _, _ = db.Close(), service.Close() })
		cluster.Await("yard")
		return func(n int) {
			req := sqltest.Request(uint32(n), fmt.Sprintf(twoStatements, n))
			_, err := client.Run(t.Context(), func(ctx context.Context) error { return work(ctx, db, req) })
			sqltest.Check(t, err)
			sqltest.Check(t, <-store.committed)
		}
	}
}

// A part of n statements may take n + 5 round trips. Its flushes are the vote and the outcome. Work has a third, for its copy.
// MariaDB counts a compound statement as one, and MySQL counts each statement of a batch.
func TestAPartOfTwoStatementsCostsNoMoreThanItDid(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]sqltest.Cost{
		"a handler": {Statements: either(6, 18), RoundTrips: 6, Flushes: 2, MeanFlushes: 2},
		"a step":    {Statements: either(7, 25), RoundTrips: 7, Flushes: 3},
		"joined":    {Statements: either(7, 25), RoundTrips: 7, Flushes: 3},
	} {
		t.Run(name, func(t *testing.T) {
			db := dialect.Apart(t, "log_bin=binlog", "sync_binlog=1").Database(t)
			db.Do(`INSERT INTO counts VALUES ('stock', 0)`)
			db.Cost(interfaces[name]).Within(t, limit)
		})
	}
}

// Each part is prepared while the one before is held, as in a busy store, and so has a precedent.
func TestAPartOfTwoStatementsCostsLessBesideAnother(t *testing.T) {
	onlyMySQL(t, "short path")
	t.Parallel()
	handler := func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		_, updating := tx.ExecContext(ctx, `UPDATE counts SET n = n + 1 WHERE k = ?`, fmt.Sprint("stock", req.Tx[27]%2))
		_, inserting := tx.ExecContext(ctx, `INSERT INTO counts VALUES (?, 1)`, string(req.Payload))
		return errors.Join(updating, inserting)
	}
	for isStep, limit := range map[bool]sqltest.Cost{
		false: {Statements: 12, RoundTrips: 5, Flushes: 2},
		true:  {Statements: 16, RoundTrips: 7, Flushes: 3},
	} {
		t.Run(fmt.Sprint("step=", isStep), func(t *testing.T) {
			db := dialect.AsService().Apart(t, "log_bin=binlog", "sync_binlog=1").Database(t)
			db.Do(`INSERT INTO counts VALUES ('stock0', 0), ('stock1', 0)`)
			db.Cost(func(t *testing.T, dsn string) func(int) {
				store, ctx := open(t, dsn, handler), context.Background()
				commitLast := func() error { return nil }
				t.Cleanup(func() { sqltest.Check(t, commitLast()) })
				return func(n int) {
					req := sqltest.Request(uint32(n), fmt.Sprint(n))
					sqltest.Check(t, errors.Join(holdEither(ctx, store, isStep, req), commitLast()))
					commitLast = func() error { return store.Commit(ctx, req.Part) }
				}
			}).Within(t, limit)
		})
	}
}

// The rows that the server reads stand for its time, which a busy machine would blur. They include those of its catalog.
func TestAPartCostsNoMoreBesideManyTables(t *testing.T) {
	const tables, parts = 2000, 40
	db, n := dialect.Apart(t, "innodb_file_per_table=OFF", "innodb_flush_method=fsync", "skip_log_bin").Database(t), 0
	db.SetMaxIdleConns(1)
	db.Do(`INSERT INTO counts VALUES ('stock', 0)`)
	proxy, dsn := db.Proxy()
	read := func() [2]int64 {
		return [2]int64{int64(proxy.Traffic().RoundTrips), db.Status("Handler_read_key") + db.Status("Handler_read_next") + db.Status("Handler_read_rnd_next")}
	}
	measure := func() map[string][2]int64 {
		least := map[string][2]int64{}
		for name, serve := range interfaces {
			t.Run(name, func(t *testing.T) {
				part := serve(t, dsn)
				least[name] = [2]int64{math.MaxInt64, math.MaxInt64}
				for range parts {
					n++
					before := read()
					part(n)
					after := read()
					least[name] = [2]int64{min(least[name][0], after[0]-before[0]), min(least[name][1], after[1]-before[1])}
				}
			})
		}
		return least
	}
	few := measure()
	db.Do(`SET GLOBAL innodb_flush_log_at_trx_commit = 0`)
	for i := range tables {
		db.Do(fmt.Sprintf(`CREATE TABLE unrelated%d (id INT PRIMARY KEY)`, i))
	}
	db.Do(`SET GLOBAL innodb_flush_log_at_trx_commit = 1`)
	for name, many := range measure() {
		if many[0] > few[name][0] || many[1] > few[name][1]+tables/100 || many[1] == 0 {
			t.Errorf("the round trips and rows of %s went from %v to %v", name, few[name], many)
		}
	}
}

// The server's own log shows what it was sent. The control is a migration, after which the catalog is read.
func TestNoPartReadsTheCatalog(t *testing.T) {
	db, n := dialect.Apart(t, "log_output=TABLE").Database(t), 0
	db.Do(`CREATE TABLE audit (k TEXT)`, `CREATE TRIGGER audited AFTER INSERT ON counts FOR EACH ROW INSERT INTO audit VALUES (NEW.k)`)
	var before int64 // to empty the log would count as a migration
	readings := func(part func(int), parts int) (more int64) {
		db.Do(`SET GLOBAL general_log = ON`)
		for range parts {
			n++
			part(n)
		}
		db.Do(`SET GLOBAL general_log = OFF`)
		all := db.Number(`SELECT COUNT(*) FROM mysql.general_log
			WHERE argument RLIKE 'mysql[.]proc|SHOW (CREATE|GRANTS)|_schema[.](?!global_status|session_status|user_variables|processlist` +
			either(``, `|replication_applier|metadata_locks|data_lock_waits|threads|events_errors|events_statements_current|events_statements_summary_by_digest|setup_instruments|setup_consumers|plugins`) + `)'`)
		more, before = all-before, all
		return more
	}
	for name, serve := range interfaces {
		t.Run(name, func(t *testing.T) {
			part := serve(t, db.DSN)
			if db.Do(`CREATE OR REPLACE VIEW migrated AS SELECT 1`); readings(part, 10) == 0 {
				t.Error("the log shows no reading after a migration")
			}
			if got := readings(part, 20); got != 0 {
				t.Errorf("twenty parts read the catalog %d times", got)
			}
		})
	}
}
