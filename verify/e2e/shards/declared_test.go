package shards

import (
	"context"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/mysql"
)

func TestNoSlotMovesUntilEveryTableIsDeclared(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		first := b.branches[0].(sqlBranch)
		refused := func(table string, step func(context.Context, string, []byte) ([]byte, error)) {
			t.Helper()
			m := b.mover()
			m.Step = step
			b.wantError(m.Spread(b.ctx(), 2), "would leave its rows behind: "+table)
			if b.survey()[0].Entries[shard.Slots].Phase != shard.Open {
				t.Fatal("the slot is no longer served by its owner")
			}
		}
		must(first.db.Exec(`CREATE VIEW totals AS SELECT n FROM deposits`))
		must(first.db.Exec(`CREATE TABLE refunds (name VARCHAR(64))`))
		refused("refunds", nil)

		must(first.db.Exec(`DROP TABLE refunds`))
		refused("refunds", func(ctx context.Context, name string, order []byte) ([]byte, error) {
			if must(shard.DecodeOrder(order)).Op == shard.Drain { // a migration runs in mid-move
				must(first.db.Exec(`CREATE TABLE IF NOT EXISTS refunds (name VARCHAR(64))`))
			}
			return keelwright.Step(ctx, name, order)
		})

		if kind == localdb.Postgres {
			const declare = `CREATE OR REPLACE FUNCTION keelwright_local_tables() RETURNS text[] LANGUAGE sql AS `
			must(first.db.Exec(declare + `$$SELECT ARRAY['refunds']$$; CREATE SCHEMA crm; CREATE TABLE crm.refunds ()`))
			refused("crm.refunds", nil)
			must(first.db.Exec(declare + `$$SELECT ARRAY['refunds', 'crm.*']$$`))

			// The service's former store has left its tables beside the application's. The control is the other shard's schema.
			must(first.db.Exec(`CREATE SCHEMA former; CREATE TABLE former.keelwright_claim (); CREATE TABLE former.invoices ();
				CREATE TABLE former.credits (); CREATE FUNCTION keelwright_slot(former.credits) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1'`))
			refused("former.invoices", nil)
			must(first.db.Exec(`DROP TABLE former.credits CASCADE`))
			first.dsn += ",former" // which ends with the search_path
			b.branches[0] = first
			b.restart(0)
			refused("former.invoices", nil)
			must(first.db.Exec(`DROP TABLE former.invoices`))
		} else {
			first.extra = []mysql.Option{mysql.WithLocalTables("refunds")}
			b.branches[0] = first
			b.restart(0)
		}
		b.moveOnce()
	})
}
