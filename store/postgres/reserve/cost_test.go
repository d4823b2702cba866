package reserve_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// The part takes from one row and inserts another, and is alone in its batches. The limit is what 28b0bb78 needed.
func TestAPartOfTwoChangesCostsNoMoreThanItDid(t *testing.T) {
	t.Parallel()
	h := &harbor{Database: dialect.Private(t), t: t}
	h.Do(harborTables, `INSERT INTO vessels VALUES ('aurora', 1000)`)
	h.Cost(func(t *testing.T, dsn string) func(int) {
		measured := &harbor{Database: &sqltest.Database{DSN: dsn}, t: t}
		measured.serve(takeAndBook, slots, bookings)
		return func(n int) { measured.ok(errors.Join(measured.send(n, fmt.Sprint(n)), measured.commit(n))) }
	}).Within(t, sqltest.Cost{Statements: 4, RoundTrips: 2, Flushes: 2}) // each batch is followed by a look at its server
}

// The server's own pg_class has over 400 rows, so a batch that scanned it would also grow with the schema.
func TestABatchScansNoCatalog(t *testing.T) {
	t.Parallel()
	const parts, rowsRead = 60, `SELECT sum(seq_tup_read + idx_tup_fetch) FROM pg_stat_sys_tables WHERE relname IN ('pg_class', 'pg_index', 'pg_constraint', 'pg_trigger')`
	h := &harbor{Database: dialect.Private(t), t: t}
	h.Do(harborTables, `INSERT INTO vessels VALUES ('aurora', 1000)`, `ALTER SYSTEM SET autovacuum = off`, `SELECT pg_reload_conf()`)
	var read []int64
	for run, length := range []int{1, 1, 1 + parts} { // the first makes the routines, and the second shows what opening costs
		t.Run(fmt.Sprint(length, " parts"), func(t *testing.T) {
			measured := &harbor{Database: &sqltest.Database{DSN: h.DSN + "&application_name=measured"}, t: t}
			measured.serve(takeAndBook, slots, bookings)
			for n := run; n < run+length; n++ {
				measured.ok(measured.send(n, fmt.Sprint(n)), measured.commit(n))
			}
		})
		sqltest.Eventually(t, "the store's sessions have ended, and so reported their counts", func() bool {
			return h.Number(`SELECT count(*) FROM pg_stat_activity WHERE application_name = 'measured'`) == 0
		})
		read = append(read, h.Number(rowsRead))
	}
	each := (read[2] - 2*read[1] + read[0]) / parts
	if t.Logf("a part reads %d rows of the catalog", each); each > 100 {
		t.Error("that is too many")
	}
}

func takeAndBook(hold *reserve.Hold, ref string) {
	hold.Take(slots, 1, "aurora")
	hold.Insert(bookings, ref, "aurora", 1)
}

// A session keeps what the catalog has said of a table. The parts before each change see to it that this one has.
func TestABusySessionNoticesThatItsTableIsNoLongerOrdinary(t *testing.T) {
	for why, change := range map[string]string{
		"keeps an abort from deleting": `CREATE RULE keep AS ON DELETE TO quays DO INSTEAD NOTHING`,
		"call Migrate":                 `DROP TABLE quays;` + quayTable,
		"needs a row of quays":         `ALTER TABLE quays ADD FOREIGN KEY (n) REFERENCES quays`,
	} {
		t.Run(why, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable)
			h.serve(claimQuay, quays)
			for n := range 8 {
				h.ok(h.send(n, fmt.Sprint(n)))
			}
			h.Do(change)
			if err := h.send(8, "8"); err == nil || !strings.Contains(err.Error(), why) {
				t.Errorf("Prepare = %v", err)
			}
		})
	}
}
