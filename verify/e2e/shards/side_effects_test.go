package shards

import (
	"context"
	"database/sql"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/mysql"
)

const unlessMoving = ` (current_setting('keelwright.moving', true) IS DISTINCT FROM 'on')`

func freeSeats(db *sql.DB) (n int) {
	check(db.QueryRow(`SELECT free FROM seats`).Scan(&n))
	return n
}

// Each shard has seats of its own. A new deposit takes one, and one that is cancelled gives it back.
func TestAMoveSetsOffNoTriggerThatChangesARowWhichStays(t *testing.T) {
	for name, c := range map[string]struct {
		shard             int
		create, condition string
	}{
		"at the source": {0, `CREATE TRIGGER count_seats AFTER DELETE ON deposits FOR EACH ROW %s EXECUTE FUNCTION count_seats()`, "WHEN"},
		"at the target": {1, `CREATE TRIGGER count_seats AFTER INSERT ON deposits FOR EACH ROW %s EXECUTE FUNCTION count_seats()`, "WHEN"},
		"deferred": {0, `CREATE CONSTRAINT TRIGGER count_seats AFTER DELETE ON deposits INITIALLY DEFERRED
			FOR EACH ROW %s EXECUTE FUNCTION count_seats()`, "WHEN"},
		"a rule": {0, `CREATE RULE count_seats AS ON DELETE TO deposits %s DO ALSO UPDATE seats SET free = free + 1`, "WHERE"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, onServer(localdb.Postgres)).split(2)
			deposit, db := customerAt(shard.Slots)+"/1", b.branches[c.shard].(sqlBranch).db
			b.deposit(b.dial("desk"), deposit)
			must(db.Exec(`CREATE TABLE seats AS SELECT 10 AS free;
				CREATE OR REPLACE FUNCTION keelwright_local_tables() RETURNS text[] LANGUAGE sql AS $$SELECT ARRAY['seats']$$;
				CREATE FUNCTION count_seats() RETURNS trigger LANGUAGE plpgsql AS $$
				BEGIN UPDATE seats SET free = free + CASE TG_OP WHEN 'DELETE' THEN 1 ELSE -1 END; RETURN NULL; END $$; ` + fmt.Sprintf(c.create, "")))
			b.wantError(b.mover().Spread(b.ctx(), 2), `"count_seats"`)
			must(db.Exec(`DROP TRIGGER IF EXISTS count_seats ON deposits; DROP RULE IF EXISTS count_seats ON deposits; ` +
				fmt.Sprintf(c.create, c.condition+unlessMoving)))
			b.moveOnce()
			check(b.mover().Repair(b.ctx(), 2)) // which deletes the source's rows
			if b.audit(deposit); freeSeats(db) != 10 {
				t.Errorf("the move has left %d of 10 seats", freeSeats(db))
			}
		})
	}
}

func TestATriggerThatWritesNothingHoldsUpNoMove(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	deposit := customerAt(shard.Slots) + "/1"
	b.deposit(b.dial("desk"), deposit)
	for _, branch := range b.branches {
		must(branch.(sqlBranch).db.Exec(`CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
			CREATE TRIGGER look AFTER INSERT OR DELETE ON deposits FOR EACH ROW EXECUTE FUNCTION look()`))
	}
	b.moveOnce()
	check(b.mover().Repair(b.ctx(), 2))
	b.audit(deposit)
}

func TestAMoveInMariaDBSetsOffNoTriggerThatChangesARowWhichStays(t *testing.T) {
	knownbug.Fails(t, "ops-32103")
	b := newBank(t, onServer(localdb.MariaDB)).split(2)
	deposit, first := customerAt(shard.Slots)+"/1", b.branches[0].(sqlBranch)
	b.deposit(b.dial("desk"), deposit)
	must(first.db.Exec(`CREATE TABLE seats AS SELECT 10 AS free`))
	must(first.db.Exec(`CREATE TRIGGER count_seats AFTER DELETE ON deposits FOR EACH ROW UPDATE seats SET free = free + 1`))
	first.extra = []mysql.Option{mysql.WithLocalTables("seats")}
	b.branches[0] = first
	b.restart(0)
	b.moveOnce()
	if err := b.mover().Repair(b.ctx(), 2); freeSeats(first.db) != 10 {
		t.Errorf("the move has left %d of 10 seats: %v", freeSeats(first.db), err)
	}
}

// Shards that are schemas of one database share their large objects, so the source may not unlink one that has moved.
func TestAMoveSetsOffNoTriggerThatUnlinksALargeObject(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	deposit, source := customerAt(shard.Slots)+"/1", b.branches[0].(sqlBranch).db
	b.deposit(b.dial("desk"), deposit)
	must(source.Exec(`SELECT lo_from_bytea(70000, 'a bill of lading');
		CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN PERFORM lo_unlink(70000); RETURN OLD; END $$;
		CREATE TRIGGER tidy BEFORE DELETE ON deposits FOR EACH ROW EXECUTE FUNCTION tidy()`))
	b.moveOnce()
	b.wantError(b.mover().Repair(b.ctx(), 2), `"tidy"`)
	must(source.Exec(`SELECT lo_get(70000)`))
}

// The shards are schemas of one database here, so the target's copy of the object is taken away by hand.
func TestARowMovesOnlyWithItsLargeObjects(t *testing.T) {
	for column, value := range map[string]string{"oid": "%d", "document": "%d", "document[]": "'{%d}'"} {
		t.Run(column, func(t *testing.T) {
			b := newBank(t, onServer(localdb.Postgres)).split(2)
			deposit, source := customerAt(shard.Slots)+"/1", b.branches[0].(sqlBranch).db
			var object uint32
			check(source.QueryRow(`SELECT lo_from_bytea(0, 'a bill of lading')`).Scan(&object))
			must(source.Exec(fmt.Sprintf(`GRANT SELECT ON LARGE OBJECT %d TO PUBLIC`, object)))
			for _, branch := range b.branches {
				must(branch.(sqlBranch).db.Exec(`CREATE DOMAIN document AS oid; ALTER TABLE deposits ADD papers ` + column + ` DEFAULT ` + fmt.Sprintf(value, object)))
			}
			b.deposit(b.dial("desk"), deposit)
			m := b.mover()
			m.Step = func(ctx context.Context, name string, order []byte) ([]byte, error) {
				if name != service {
					must(source.Exec(`SELECT lo_unlink(oid) FROM pg_largeobject_metadata WHERE oid = $1`, object))
					defer source.Exec(fmt.Sprintf(`SELECT lo_from_bytea(%d, 'a bill of lading'); GRANT SELECT ON LARGE OBJECT %[1]d TO PUBLIC`, object))
				}
				return keelwright.Step(ctx, name, order)
			}
			b.wantError(m.Spread(b.ctx(), 2), "deposits")
			b.moveOnce() // the control, in which the target has the object
			check(b.mover().Repair(b.ctx(), 2))
			b.audit(deposit)
		})
	}
}
