package sqltest

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// A Cost is what one part asks of its database.
type Cost struct {
	Statements, RoundTrips int
	Flushes                float64 // of the server's log, to the nearest tenth
	MeanFlushes            float64 // the same, over all parts; a limit may leave it out
}

// Cost measures a part that commits. The database must have a server to itself; see [Dialect.Private].
//
// The function serve opens a store at a connection string, until its test ends. It returns a function that takes a part
// from its start until it is applied. The counts are those of the cheapest quarter of the parts, which leaves out a store's
// periodic work however slow the machine is. PostgreSQL's flushes cannot be told apart by part, and are an average.
func (db *Database) Cost(serve func(t *testing.T, dsn string) (part func(n int))) (cost Cost) {
	const warmUp, parts = 40, 200
	proxy, dsn := db.Proxy()
	var statements, roundTrips []int
	var flushes [2]int64
	var flushesOfParts []int64
	// PostgreSQL reports a session's flushes in full only when it ends. So two runs are compared, which differ in their lengths.
	for run, length := range []int{warmUp, warmUp + parts} {
		before := db.flushes()
		if !db.t.Run("measuring", func(t *testing.T) {
			part := serve(t, dsn)
			for n := range length {
				flushed := db.flushesNow()
				began := db.traffic(proxy)
				part(run*warmUp + n + 1)
				if used := db.traffic(proxy).Since(began); n >= warmUp {
					statements, roundTrips = append(statements, used.Statements), append(roundTrips, used.RoundTrips)
					flushesOfParts = append(flushesOfParts, db.flushesNow()-flushed)
				}
			}
		}) {
			db.t.FailNow()
		}
		flushes[run] = db.flushes() - before
	}
	slices.Sort(statements)
	slices.Sort(roundTrips)
	slices.Sort(flushesOfParts)
	cost = Cost{statements[parts/4], roundTrips[parts/4], float64(flushesOfParts[parts/4]), float64((flushes[1]-flushes[0]+parts/20)*10/parts) / 10}
	if db.dialect.Kind == localdb.Postgres {
		cost.Flushes = cost.MeanFlushes
	}
	return cost
}

// flushesNow is 0 in PostgreSQL, which cannot say while the store's sessions are open.
func (db *Database) flushesNow() int64 {
	if db.dialect.Kind == localdb.Postgres {
		return 0
	}
	return db.flushes()
}

// traffic adds MariaDB's or MySQL's count of statements, less the ones that read it.
func (db *Database) traffic(proxy *localdb.Proxy) localdb.Traffic {
	if db.dialect.Kind == localdb.Postgres {
		return proxy.Traffic()
	}
	traffic := proxy.Traffic()
	traffic.Statements = int(db.Status("Questions")) - 2*db.readings // each also ends its connection
	db.readings++
	return traffic
}

func (db *Database) flushes() int64 {
	if db.dialect.Kind == localdb.MySQL { // the syncs of its binary log, each of which follows one of InnoDB's
		return db.Number(`SELECT count_misc FROM performance_schema.file_summary_by_event_name WHERE event_name = 'wait/io/file/sql/binlog'`)
	}
	if db.dialect.Kind == localdb.MariaDB { // it needs a binary log, since InnoDB counts no flushes of a log that is in memory
		return db.Status("Binlog_group_commits")
	}
	Eventually(db.t, "the store's sessions have ended", func() bool {
		return db.Number(`SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'`) == 1
	})
	if db.Number(`SHOW server_version_num`) >= 180000 {
		return db.Number(`SELECT sum(fsyncs) FROM pg_stat_io WHERE object = 'wal'`)
	}
	return db.Number(`SELECT wal_sync FROM pg_stat_wal`)
}

// Within fails the test if a part is dearer than the limit. Its flushes may be half of one more, for the periodic work.
func (c Cost) Within(t *testing.T, limit Cost) {
	t.Helper()
	if t.Logf("a part costs %+v", c); c.Statements > limit.Statements || c.RoundTrips > limit.RoundTrips || c.Flushes > limit.Flushes+0.5 ||
		limit.MeanFlushes > 0 && c.MeanFlushes > limit.MeanFlushes+0.5 {
		t.Errorf("a part costs %+v, and may cost %+v", c, limit)
	} else if c.Statements == 0 || c.RoundTrips == 0 || c.Flushes < 1 {
		t.Errorf("a part costs %+v, so something went uncounted", c)
	}
}
