package shards

import (
	"flag"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/embedded"
)

var rowsFlag = flag.Int("rows", 0, "show how long slots are closed when half of so many rows move")

func TestManyRowsMove(t *testing.T) {
	if *rowsFlag == 0 {
		t.Skip("this is a measurement: give -rows")
	}
	for name, newBranch := range map[string]func(*testing.T) branch{"embedded": newEmbedded, "postgres": onServer(localdb.Postgres)} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, newBranch).split(2)
			switch first := b.branches[0].(type) {
			case sqlBranch:
				must(first.db.Exec(`INSERT INTO deposits SELECT i::text, i % 1024 + 1, 1 FROM generate_series(1, $1) i`, *rowsFlag))
				for _, branch := range b.branches {
					must(branch.(sqlBranch).db.Exec(`CREATE INDEX ON deposits (slot); ANALYZE`))
				}
			case embeddedBranch:
				for from := 0; from < *rowsFlag; from += 500 {
					check(first.Update(t.Context(), service, func(tx *embedded.Tx) (err error) {
						for i := from; i < min(from+500, *rowsFlag) && err == nil; i++ {
							err = tx.Add(fmt.Sprint(i), 1)
						}
						return err
					}))
				}
			}
			m := b.mover()
			m.Report = t.Logf
			check(m.Spread(t.Context(), 2))
			if got := len(b.branches[0].rows()) + len(b.branches[1].rows()); got != *rowsFlag {
				t.Errorf("%d rows are left", got)
			}
		})
	}
}
