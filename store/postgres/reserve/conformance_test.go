package reserve_test

import (
	"context"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
	"github.com/keelwright/keelwright/store/storetest"
)

var dialect = sqltest.Dialect{Kind: localdb.Postgres, Open: func(ctx context.Context, dsn string) (sqltest.Store, error) {
	store, err := openDeclared(ctx, dsn)
	return neverHangs{store}, err
}}

func TestMain(m *testing.M) { dialect.Main(m) }

// neverHangs is for the shared tests, which expect an Evictor. A handler here has no locks to evict.
type neverHangs struct{ *reserve.Store }

func (neverHangs) Evict(keelwright.Part) bool { return false }

// openDeclared counts by locking the key, and inserting a row for it on a commit.
func openDeclared(ctx context.Context, dsn string) (*reserve.Store, error) {
	return openDeclaredWith(ctx, dsn)
}

func openDeclaredWith(ctx context.Context, dsn string, opts ...reserve.Option) (*reserve.Store, error) {
	if conn, err := pgx.Connect(ctx, dsn); err == nil { // if not, Open says why
		_, _ = conn.Exec(ctx, `DO $$ BEGIN IF to_regclass('counts_pkey') IS NOT NULL THEN ALTER TABLE counts DROP CONSTRAINT counts_pkey; END IF; END $$`)
		_ = conn.Close(ctx)
	}
	counts := &reserve.Rows{Table: "counts", Columns: []string{"k", "n"}}
	return reserve.Open(ctx, dsn, func(ctx context.Context, hold *reserve.Hold, req keelwright.Request) error {
		hold.Lock(string(req.Payload))
		hold.Insert(counts, sqltest.Row(req), 1)
		return storetest.Verdict(ctx)
	}, append(opts, counts)...)
}

// openCustom counts with statements of its own. A second row has the number of reservations, which must never be negative.
func openCustom(ctx context.Context, dsn string) (*reserve.Store, error) {
	const release = `UPDATE counts SET n = (n - 1) / (n > 0)::int WHERE k = 'held ' || $1`
	count := &reserve.Custom{
		Name:    "count",
		Reserve: `INSERT INTO counts VALUES ('held ' || $1, 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1`,
		Confirm: `WITH released AS (` + release + ` RETURNING 1) INSERT INTO counts SELECT $1, 1 FROM released ON CONFLICT (k) DO UPDATE SET n = counts.n + 1`,
		Cancel:  release,
	}
	return reserve.Open(ctx, dsn, func(ctx context.Context, hold *reserve.Hold, req keelwright.Request) error {
		hold.Lock(string(req.Payload))
		hold.Run(count, sqltest.Row(req))
		return storetest.Verdict(ctx)
	}, count)
}

// unaccounted is 0 if each of openCustom's reservations is still held, or has been released once.
const unaccounted = `SELECT (SELECT coalesce(sum(n), 0) FROM counts WHERE k LIKE 'held %')::bigint
	- (SELECT coalesce(sum(jsonb_array_length(effects -> 'custom count')), 0) FROM keelwright_held)`

func conform(t *testing.T, dialect *sqltest.Dialect) {
	storetest.RunShared(t, func(t *testing.T) storetest.Shared {
		db := dialect.Database(t)
		// After each crash the server syncs every file that it has, so it is quicker to leave none.
		t.Cleanup(func() { db.Do(`DO $$ BEGIN EXECUTE format('DROP SCHEMA %I CASCADE', current_schema()); END $$`) })
		t.Cleanup(func() {
			if n := db.Number(unaccounted); n != 0 {
				t.Errorf("the custom statements count %d more reservations than are held", n)
			}
		})
		return db.Store()
	})
}

func TestConformance(t *testing.T) { conform(t, dialect.Apart(t)) }

func TestConformanceUnderAwkwardSettings(t *testing.T) { dialect.RunOnAwkwardPostgres(t) }

func TestAnEarlierStoreIsPrunedBesideAPublication(t *testing.T) {
	dialect.Apart(t).AnEarlierStoreIsPrunedBesideAPublication(t, "keelwright_clock", "keelwright_format", "keelwright_reserved")
}

// This is also the suite's run for custom statements.
func TestConformanceThroughPgBouncer(t *testing.T) {
	pooled, poolers := dialect.Apart(t), map[string]*localdb.Pooler{}
	defer func() {
		for _, pooler := range poolers {
			sqltest.Check(t, pooler.Close())
		}
	}()
	pooled.Open = func(ctx context.Context, dsn string) (sqltest.Store, error) {
		if poolers[dsn] == nil {
			poolers[dsn] = newPooler(t, dsn)
		}
		// After the server has crashed, the pooler refuses clients until it has logged in again.
		sqltest.Eventually(t, "the pooler reaches the server", func() bool {
			conn, err := pgx.Connect(ctx, poolers[dsn].DSN())
			if err != nil {
				return false
			}
			defer conn.Close(ctx)
			return conn.Ping(ctx) == nil
		})
		store, err := openCustom(ctx, poolers[dsn].DSN())
		return neverHangs{store}, err
	}
	conform(t, pooled)
}

func newPooler(t *testing.T, dsn string) *localdb.Pooler {
	_, query, _ := strings.Cut(dsn, "?")
	values, err := url.ParseQuery(query)
	sqltest.Check(t, err)
	pooler, err := localdb.NewPooler(localdb.Address{Kind: localdb.Postgres, Dir: values.Get("host")}, values.Get("search_path"))
	sqltest.Check(t, err)
	return pooler
}

func TestNothingIsReportedBeforeTheStandbyHasIt(t *testing.T) {
	dialect.Apart(t).NothingIsReportedBeforeTheStandbyHasIt(t)
}

func TestANewConnectionMustLeadToTheSameDatabase(t *testing.T) {
	dialect.Apart(t).ANewConnectionMustLeadToTheSameDatabase(t, false)
}

func TestAFailoverNeedsAnOperatorOnlyIfItLostSomething(t *testing.T) {
	dialect.Apart(t).AFailoverNeedsAnOperatorOnlyIfItLostSomething(t, `ALTER SYSTEM SET synchronous_standby_names = ''`, `SELECT pg_reload_conf()`)
}

func TestNoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost(t *testing.T) {
	dialect.Apart(t).NoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost(t, `ALTER SYSTEM SET synchronous_standby_names = ''`, `SELECT pg_reload_conf()`)
}

func TestAFailoverKeepsEveryVote(t *testing.T) { dialect.Apart(t).AFailoverKeepsEveryVote(t) }

func TestAFailoverUnderLoadKeepsEveryClaim(t *testing.T) {
	dialect.Apart(t).AFailoverUnderLoadKeepsEveryClaim(t)
}

func TestBookingsStayWholeAcrossAFailover(t *testing.T) {
	dialect.Apart(t).BookingsStayWholeAcrossAFailover(t)
}

func TestNoVoteRestsOnAStandbyThatDoesNotSync(t *testing.T) {
	dialect.NoVoteRestsOnAStandbyThatDoesNotSync(t)
}

func TestAPartIsFinishedAfterThePasswordHasChanged(t *testing.T) {
	t.Parallel()
	dialect.APartIsFinishedAfterThePasswordHasChanged(t, func(ctx context.Context, dsn string, ask sqltest.Asker) (sqltest.Store, error) {
		store, err := openDeclaredWith(ctx, dsn, reserve.WithPassword(ask))
		return neverHangs{store}, err
	})
}

func TestEachConnectionReadsItsFilesAgain(t *testing.T) { dialect.EachConnectionReadsItsFilesAgain(t) }
