package reserve_test

import (
	"errors"
	"fmt"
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
		measured.serve(func(hold *reserve.Hold, ref string) {
			hold.Take(slots, 1, "aurora")
			hold.Insert(bookings, ref, "aurora", 1)
		}, slots, bookings)
		return func(n int) { measured.ok(errors.Join(measured.send(n, fmt.Sprint(n)), measured.commit(n))) }
	}).Within(t, sqltest.Cost{Statements: 2, RoundTrips: 2, Flushes: 2})
}
