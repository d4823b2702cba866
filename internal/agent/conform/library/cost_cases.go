package library

import (
	"database/sql"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// A cost is what one part asks of its database, through the application's pool and the agent's own connections together.
type cost struct {
	statements, roundTrips int
	catalogReads           int
	flushes                float64
}

// journal/lending-a-connection.md says what each round trip is for.
// The flushes are the ticket's, the vote's and the commit's.
var costCases = []testCase{
	{"cost: a part of two statements in one database transaction is cheap", func(t *trial) {
		t.wantCost(cost{statements: 28, roundTrips: 7, flushes: 3}, committed(t.add("x"), t.add("y")))
	}},
	{"cost: a part of two separate statements is cheap", func(t *trial) {
		t.wantCost(cost{statements: 33, roundTrips: 9, catalogReads: 9, flushes: 3}, t.add("x"), t.add("y"))
	}},
}

const (
	warmUpParts, countedParts = 20, 100

	// periodicFlushes is allowed for each part beyond the limit, since flushes cannot be told apart by part.
	periodicFlushes = 0.5
)

func (t *trial) wantCost(limit cost, part ...action) {
	got := t.measure(part)
	if got.statements > limit.statements || got.roundTrips > limit.roundTrips || got.catalogReads > limit.catalogReads || got.flushes > limit.flushes+periodicFlushes {
		t.fatalf("a part costs %+v, and may cost %+v", got, limit)
	} else if got.statements == 0 || got.roundTrips == 0 || got.flushes < 1 || !t.catalogPattern().Match(t.serverLog()) { // a store reads it as it opens
		t.fatalf("a part costs %+v, so something went uncounted", got)
	}
}

// measure runs a joined call many times. The counts are those of the cheapest quarter, which leaves out periodic work however slow the machine is.
func (t *trial) measure(part []action) cost {
	db, catalog := t.meter.db, t.catalogPattern()
	n, err := t.newNode(counted, counted)
	t.check(err)
	n.database = t.meter.proxy.DSN("")
	flushed := t.flushes(db)
	var statements, roundTrips, catalogReads []int
	t.beside(n, func() {
		for i := range warmUpParts + countedParts {
			logged, before := len(t.serverLog()), t.meter.proxy.Traffic()
			t.succeed(t.peer, run(unaware(counted, n.url(), part...)))
			t.eventually("the part is applied", func() bool {
				return t.number(db, `SELECT coalesce(sum(n), 0) FROM counts WHERE k = $1`, t.key("x")) > i
			})
			if used := t.meter.proxy.Traffic().Since(before); i >= warmUpParts {
				statements, roundTrips = append(statements, used.Statements), append(roundTrips, used.RoundTrips)
				catalogReads = append(catalogReads, len(catalog.FindAll(t.serverLog()[logged:], -1)))
			}
		}
	})
	quartile := func(counts []int) int { return slices.Sorted(slices.Values(counts))[len(counts)/4] }
	return cost{quartile(statements), quartile(roundTrips), quartile(catalogReads), float64(t.flushes(db)-flushed) / (warmUpParts + countedParts)}
}

func (t *trial) serverLog() []byte {
	log, err := os.ReadFile(t.meter.server.LogPath())
	t.check(err)
	return log
}

// catalogPattern matches the name of any of the server's own tables.
func (t *trial) catalogPattern() *regexp.Regexp {
	var names string
	t.check(t.meter.db.QueryRowContext(t.ctx, `SELECT string_agg(tablename, '|') FROM pg_tables WHERE schemaname = 'pg_catalog'`).Scan(&names))
	return regexp.MustCompile(fmt.Sprintf(`\b(%s|information_schema)\b`, names))
}

// flushes waits for the other sessions to end, since only then has the server all of their counts.
func (t *trial) flushes(db *sql.DB) int {
	t.eventually("the service's sessions have ended", func() bool {
		return t.number(db, `SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'`) == 1
	})
	if t.number(db, `SHOW server_version_num`) >= 180000 {
		return t.number(db, `SELECT sum(fsyncs) FROM pg_stat_io WHERE object = 'wal'`)
	}
	return t.number(db, `SELECT wal_sync FROM pg_stat_wal`)
}

// A meter is a server that only the service "counted" uses, through a relay that counts.
type meter struct {
	server *localdb.Server
	proxy  *localdb.Proxy
	db     *sql.DB // which passes the relay by
}

func (w *world) startMeter() (err error) {
	m := &w.meter
	// The log's writer would flush more often for each part, the slower the machine.
	if m.server, err = localdb.New(localdb.Postgres, "log_statement=all", "log_min_messages=log", "wal_writer_delay=10s"); err != nil {
		return err
	}
	w.closers = append(w.closers, m.server.Close)
	if m.proxy, err = localdb.NewProxy(m.server.Address); err != nil {
		return err
	}
	w.closers = append(w.closers, m.proxy.Close)
	if m.db, err = m.server.Open(""); err != nil {
		return err
	}
	w.closers = append(w.closers, m.db.Close)
	_, err = m.db.Exec(`CREATE TABLE counts ` + countsColumns)
	return err
}
