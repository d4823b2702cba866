package reserve_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

var tickets = &reserve.Rows{Table: "tickets", Columns: []string{"id"}}

func ticket(hold *reserve.Hold, id string) { hold.Insert(tickets, id) }

// The guide advises giving the store's tables to the service's role. The guard still runs as the role that made it.
func TestAGuardThatHasLostItsPrivilegeStopsOpenAndNotTheApplication(t *testing.T) {
	h := emptyHarbor(t)
	owner, service := "owner_"+h.Name(), "service_"+h.Name()
	h.Do(`CREATE ROLE `+owner+` LOGIN`, `CREATE ROLE `+service, `GRANT ALL ON SCHEMA `+h.Name()+` TO `+owner,
		`CREATE TABLE tickets (id int PRIMARY KEY)`, `ALTER TABLE tickets OWNER TO `+owner)
	h.ok(reserve.Migrate(t.Context(), h.DSN+"&user="+owner, tickets))
	h.Do(`ALTER TABLE keelwright_locks OWNER TO `+service, `INSERT INTO tickets VALUES (1)`)
	_, err := reserve.Open(t.Context(), h.DSN, book, tickets)
	h.want(err, errFailed, "GRANT INSERT ON keelwright_locks TO "+owner)

	h.Do(`GRANT INSERT ON keelwright_locks TO ` + owner)
	h.serve(ticket, tickets)
	h.ok(h.send(1, "2"))
	_, err = h.Exec(`INSERT INTO tickets VALUES (2)`)
	h.want(err, errFailed, "held by a Keelwright transaction")
}

func TestAGuardFollowsAParentThatWasReplacedUnderItsName(t *testing.T) {
	for name, swap := range map[string]string{
		"table":  `ALTER TABLE seats RENAME TO former; CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (2)`,
		"column": `ALTER TABLE seats RENAME id TO former; ALTER TABLE seats ADD id int UNIQUE DEFAULT 2`,
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(`CREATE TABLE seats (id int PRIMARY KEY)`, `INSERT INTO seats VALUES (1)`, `CREATE TABLE tickets (id int CONSTRAINT seat REFERENCES seats)`)
			h.ok(reserve.Migrate(t.Context(), h.DSN, tickets))
			h.Do(swap, `ALTER TABLE tickets DROP CONSTRAINT seat, ADD FOREIGN KEY (id) REFERENCES seats (id)`)
			h.serve(ticket, tickets)
			h.ok(h.send(1, "2"))
			_, err := h.Exec(`DELETE FROM seats`)
			h.want(err, errFailed, "keelwright_guard_")
			h.ok(h.commit(1))
		})
	}
}

func TestMakingTheGuardsDoesNotDeadlockWithTheApplication(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(harborTables, `INSERT INTO vessels VALUES ('aurora', 10)`)
	app, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer app.Rollback()
	_, err = app.Exec(adjusting + `UPDATE vessels SET free = 9`)
	h.ok(err)
	migrated := sqltest.Go(func() error { return reserve.Migrate(t.Context(), h.DSN, bookings) })
	sqltest.Eventually(t, "Migrate waits for the parent", func() bool {
		return len(migrated) > 0 || h.Number(`SELECT count(*) FROM pg_locks WHERE relation = 'vessels'::regclass AND NOT granted`) > 0
	})
	_, err = app.Exec(`LOCK bookings IN ROW EXCLUSIVE MODE NOWAIT; INSERT INTO bookings VALUES ('own', 'aurora', 1)`)
	h.ok(err, app.Commit())
	if err := <-migrated; err != nil && !strings.Contains(err.Error(), "lock timeout") { // on a slow machine it may have given up
		t.Fatal(err)
	}
}

// A session keeps the plans of a trigger's statements, with the types that the columns had.
func TestAGuardOutlivesAChangeOfItsKeysType(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`)
	h.ok(reserve.Migrate(t.Context(), h.DSN, tickets))
	app, err := h.Conn(t.Context())
	h.ok(err)
	defer app.Close()
	do := func(statement string) error {
		_, err := app.ExecContext(t.Context(), statement)
		return err
	}
	h.ok(do(`INSERT INTO tickets VALUES (1)`), do(`UPDATE tickets SET id = 2`))
	h.Do(`ALTER TABLE tickets ALTER id TYPE bigint`)
	h.ok(do(`INSERT INTO tickets VALUES (3)`), do(`UPDATE tickets SET id = id + 10`))

	h.serve(ticket, tickets)
	h.ok(h.send(1, "5000000000"))
	h.want(do(`INSERT INTO tickets VALUES (5000000000)`), errFailed, "held by a Keelwright transaction")
	h.want(do(`UPDATE tickets SET id = 5000000000 WHERE id = 12`), errFailed, "held by a Keelwright transaction")
	h.ok(h.commit(1))
}

func TestAGuardRefusesNoRowThatItsTableWouldTake(t *testing.T) {
	orders := &reserve.Rows{Table: "orders", Columns: []string{"id"}}
	for name, c := range map[string]struct{ before, after string }{
		"another row's trigger adds the parent": {before: `CREATE FUNCTION add_seat() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO seats VALUES (NEW.id); RETURN NEW; END';
			CREATE TRIGGER add_seat AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_seat()`},
		"the role may not read the parent": {before: `INSERT INTO seats VALUES (1); CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
			CREATE TRIGGER pass BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION pass()`},
		"the foreign key has been dropped": {after: `ALTER TABLE tickets DROP CONSTRAINT seat`},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(`CREATE TABLE orders (id int); CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE tickets (id int CONSTRAINT seat REFERENCES seats);` + c.before)
			h.actAsClerk("ALL ON seats", orders, tickets)
			h.serve(func(hold *reserve.Hold, id string) { hold.Insert(orders, id); hold.Insert(tickets, id) }, orders, tickets)
			h.Do(c.after + ";")
			h.ok(h.send(1, "1"), h.commit(1))
			h.wantNumber(`SELECT count(*) FROM tickets`, 1)
		})
	}
}

// The part's only lock is taken between its trial and its guard, so a trigger on that stands in for the application.
func TestAParentThatIsDeletedJustAfterTheTrialGetsNoVote(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1); CREATE TABLE tickets (id int REFERENCES seats);
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER pass BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION pass()`)
	h.serve(ticket, tickets)
	h.Do(`CREATE FUNCTION intrude() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM seats; RETURN NULL; END';
		CREATE TRIGGER intrude AFTER INSERT ON keelwright_locks FOR EACH ROW EXECUTE FUNCTION intrude()`)
	h.want(h.send(1, "1"), errFailed, "foreign key")
}

// A logical restore makes each type again, and so gives an enum's values other OIDs.
func TestAHeldRowKeepsItsKeyWhenItsEnumIsMadeAgain(t *testing.T) {
	for kind, values := range map[string][2]string{"deck": {"upper", "lower"}, "deck[]": {"{upper}", "{lower}"}} {
		t.Run(kind, func(t *testing.T) {
			h, held, other := emptyHarbor(t), values[0], values[1]
			const makeType = `CREATE TYPE deck AS ENUM ('upper', 'lower')`
			h.Do(makeType, `CREATE TABLE tickets (id `+kind+` PRIMARY KEY)`)
			h.serve(ticket, tickets)
			h.ok(h.send(1, held))

			h.Do(`ALTER TYPE deck RENAME TO former`, makeType, `ALTER TABLE tickets ALTER id TYPE `+kind+` USING id::text::`+kind)
			h.serve(ticket, tickets)
			h.want(h.send(2, held), keelwright.ErrConflict, "held by another")
			_, err := h.Exec(`INSERT INTO tickets VALUES ('` + held + `')`)
			h.want(err, errFailed, "held by a Keelwright transaction")
			h.ok(h.send(3, other), h.commit(1), h.commit(3))
			h.wantNumber(`SELECT count(*) FROM tickets`, 2)
			h.wantNumber(`SELECT count(*) FROM keelwright_locks`, 0)
		})
	}
}

// adjusting comes before a statement of the application's that changes a counter.
const adjusting = `SET LOCAL keelwright.adjusting = on; `

// adding is the same for a row that a part may have taken from.
func adding(n any) string {
	return fmt.Sprintf(`%sSET LOCAL keelwright.difference = '%v'; `, adjusting, n)
}

// An ORM reads a row, changes one field, and saves them all.
func TestWritingBackACounterLosesNoReservation(t *testing.T) {
	h := newHarbor(t)
	h.Do(`ALTER TABLE vessels ADD flag text`)
	save := fmt.Sprintf(`UPDATE vessels SET name = 'aurora', free = %d, flag = 'NO' WHERE name = 'aurora'`, h.Number(freeOnAurora))
	h.Do(save) // the control: nothing has been taken since
	h.ok(h.prepare(1, aurora(3)))
	for _, statement := range []string{save, `UPDATE vessels SET name = 'boreas' WHERE name = 'borealis'`,
		`DELETE FROM vessels WHERE name = 'borealis'`, `TRUNCATE vessels CASCADE; INSERT INTO vessels VALUES ('aurora', 10)`} {
		_, err := h.Exec(statement)
		h.want(err, errFailed, "SET LOCAL keelwright.adjusting = on")
	}
	h.Do(adding(5) + `UPDATE vessels SET free = free + 5 WHERE name = 'aurora'`)
	h.ok(h.abort(1))
	h.wantNumber(freeOnAurora, 15)
}

// Aurora had 10 slots when the writer read it, and a part has since taken them all.
func TestNoAdjustmentOverwritesACounterThatAPartHasTakenFrom(t *testing.T) {
	const replica, addsTwo = `SET LOCAL session_replication_role = replica; `, `SET LOCAL keelwright.difference = 2; `
	set := func(to string) string { return `UPDATE vessels SET free = ` + to + ` WHERE name = 'aurora'` }
	h := newHarbor(t)
	h.ok(h.prepare(1, aurora(10)))
	for _, statement := range []string{adjusting + set(`12`), replica + set(`12`), adjusting + addsTwo + set(`12`), replica + addsTwo + set(`12`),
		adjusting + set(`free * 100`), adjusting + `SET LOCAL keelwright.difference = two; ` + set(`12`)} {
		h.want(h.try(statement), errFailed, "keelwright.difference")
	}
	h.Do(adjusting+addsTwo+set(`free + 2`), adding(-1)+set(`1`),
		adjusting+`UPDATE vessels SET free = 7 WHERE name = 'borealis'`)
	h.ok(h.abort(1))
	h.wantNumber(freeOnAurora, 11)
	h.Do(adjusting + set(`free * 100`))
}

func TestACountersPartitionIsGuardedToo(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE vessels (name text PRIMARY KEY, free int NOT NULL) PARTITION BY LIST (name)`, `CREATE TABLE fleet PARTITION OF vessels DEFAULT`)
	h.ok(reserve.Migrate(t.Context(), h.DSN, slots))
	_, err := h.Exec(`TRUNCATE fleet`)
	h.want(err, errFailed, "could lose reservations")
	h.Do(adjusting + `TRUNCATE fleet`)
}

func TestNothingIsTakenFromWhatIsNewerThanItsGuard(t *testing.T) {
	const partitioned = `CREATE TABLE vessels (name text PRIMARY KEY, free int NOT NULL) PARTITION BY LIST (name)`
	for table, create := range map[string]string{
		"fleet":   `CREATE TABLE fleet PARTITION OF vessels DEFAULT`,
		"vessels": `DROP TABLE vessels; CREATE TABLE vessels (name text PRIMARY KEY, free int NOT NULL)`,
	} {
		t.Run(table, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(partitioned)
			h.serve(func(hold *reserve.Hold, vessel string) { hold.Take(slots, 3, vessel) }, slots)
			h.Do(create, `INSERT INTO vessels VALUES ('aurora', 10)`)
			h.want(h.send(1, "aurora"), errFailed, "call Migrate")
			h.wantNumber(freeOnAurora, 10)

			h.ok(reserve.Migrate(t.Context(), h.DSN, slots), h.send(2, "aurora"))
			_, err := h.Exec(`TRUNCATE ` + table + `; INSERT INTO vessels VALUES ('aurora', 10)`)
			h.want(err, errFailed, "could lose reservations")
			h.ok(h.abort(2))
			h.wantNumber(freeOnAurora, 10)
		})
	}
}

func TestAnAbortAddsNothingToStockThatWasLoadedAgain(t *testing.T) {
	const (
		plain       = `CREATE TABLE vessels (name text PRIMARY KEY, free int NOT NULL)`
		fleet       = `CREATE TABLE fleet PARTITION OF vessels FOR VALUES IN ('aurora')`
		partitioned = plain + ` PARTITION BY LIST (name); CREATE TABLE rest PARTITION OF vessels DEFAULT;` + fleet
		load        = `INSERT INTO vessels VALUES ('aurora', 10) ON CONFLICT DO NOTHING`
	)
	for name, c := range map[string]struct{ create, change string }{
		"control":                  {partitioned, `DROP TABLE rest`},
		"a new table":              {plain, `DROP TABLE vessels;` + plain},
		"a new partition":          {partitioned, `DROP TABLE fleet;` + fleet},
		"a partition that existed": {partitioned, `ALTER TABLE vessels DETACH PARTITION fleet`},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(c.create, load)
			h.serve(func(hold *reserve.Hold, vessel string) { hold.Take(slots, 3, vessel) }, slots)
			h.ok(h.send(1, "aurora"))
			h.Do(c.change, load)
			h.ok(reserve.Migrate(t.Context(), h.DSN, slots), h.send(2, "aurora"), h.abort(2))
			if name != "control" {
				h.want(h.abort(1), errFailed, "has been replaced")
				h.wantNumber(freeOnAurora, 10)
				h.serve(func(*reserve.Hold, string) {}, slots) // a restart does not forget it
				h.want(h.abort(1), errFailed, "has been replaced")
				h.Do(`SET LOCAL keelwright.adjusting = on; DELETE FROM vessels`)
			}
			h.ok(h.abort(1))
			h.Do(load)
			h.wantNumber(freeOnAurora, 10)
		})
	}
}

func TestACountersGuardOutlivesAChangeOfItsColumn(t *testing.T) {
	h := newHarbor(t)
	app, err := h.Conn(t.Context())
	h.ok(err)
	defer app.Close()
	for _, change := range []string{`SELECT`, `ALTER TABLE vessels ALTER free TYPE numeric`} {
		h.Do(change)
		_, err = app.ExecContext(t.Context(), `UPDATE vessels SET free = 1`)
		h.want(err, errFailed, "could lose reservations")
	}
	h.Do(`ALTER TABLE vessels RENAME free TO spare`, `UPDATE vessels SET spare = 1`)
}

// The first part's row goes with its table, and so does the guard, so the application can insert the same key.
func TestAnAbortDeletesNoRowFromAnotherTable(t *testing.T) {
	const (
		plain       = `CREATE TABLE quays (name text PRIMARY KEY, ship text)`
		north       = `CREATE TABLE north PARTITION OF quays DEFAULT`
		partitioned = plain + ` PARTITION BY LIST (name);` + north
	)
	quays := &reserve.Unique{Table: "quays", Key: []string{"name"}, Columns: []string{"ship"}}
	for name, c := range map[string]struct{ create, change string }{
		"a new table": {plain, `DROP TABLE quays;` + plain},
		"a new partition": {partitioned, `DROP TABLE north; CREATE TABLE north (LIKE quays);
			INSERT INTO north VALUES ('north', 'borealis'); ALTER TABLE quays ATTACH PARTITION north DEFAULT`},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(c.create)
			h.serve(func(hold *reserve.Hold, ship string) { hold.Claim(quays, "north", ship) }, quays)
			h.ok(h.send(1, "aurora"))
			h.Do(c.change)
			h.Do(`INSERT INTO quays VALUES ('north', 'borealis') ON CONFLICT DO NOTHING`)
			err := h.abort(1)
			h.wantNumber(`SELECT count(*) FROM quays WHERE ship = 'borealis'`, 1)
			h.want(err, errFailed, "has been replaced")
			h.Do(`DELETE FROM quays`)
			h.ok(h.abort(1))
		})
	}
}

func TestAnAbortAddsNothingToAColumnThatWasRewritten(t *testing.T) {
	for change, harmless := range map[string]bool{
		dropTypesGuard + `ALTER TABLE vessels ALTER free TYPE int USING 10`: false,
		`ALTER TABLE vessels DROP free, ADD free int DEFAULT 10`:            false,
		`ALTER TABLE vessels ALTER free SET DEFAULT 1`:                      true,
		`VACUUM FULL vessels`: true,
	} {
		t.Run(strings.TrimPrefix(change, dropTypesGuard), func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(`CREATE TABLE vessels (name text PRIMARY KEY, free int NOT NULL)`, `INSERT INTO vessels VALUES ('aurora', 10)`)
			h.serve(func(hold *reserve.Hold, _ string) { hold.Take(slots, 3, "aurora") }, slots)
			h.ok(h.send(1, ""))
			h.Do(change)
			h.ok(h.send(2, ""), h.abort(2))
			if err := h.abort(1); (err == nil) != harmless {
				t.Errorf("Abort = %v", err)
			}
			h.wantNumber(freeOnAurora, 10)
		})
	}
}

func TestAnAbortAddsNothingToASoldOutRowWhoseUnitHasChanged(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE vessels (name text PRIMARY KEY, free int NOT NULL)`, `INSERT INTO vessels VALUES ('aurora', 3)`)
	h.serve(func(hold *reserve.Hold, _ string) { hold.Take(slots, 3, "aurora") }, slots)
	h.ok(h.send(1, ""))
	h.Do(dropTypesGuard + `ALTER TABLE vessels ALTER free TYPE bigint USING free * 100`)
	if err, free := h.abort(1), h.Number(freeOnAurora); err == nil && free != 300 {
		t.Errorf("the abort succeeded, and left %d where there should be 300", free)
	}
}

// The writer read 10, and sells one. So has a part since.
func TestAStaleWriteIsRefusedThoughItChangesNothing(t *testing.T) {
	cranes := &reserve.Counter{Table: "quays", Column: "cranes", Key: []string{"id"}}
	h := emptyHarbor(t)
	h.Do(quayTable, `ALTER TABLE quays ADD cranes int, ADD version int; INSERT INTO quays VALUES (1, 10, 10, 10)`)
	h.serve(func(hold *reserve.Hold, _ string) { hold.Take(quayRoom, 1, 1); hold.Take(cranes, 1, 1) }, quayRoom, cranes)
	h.ok(h.send(1, ""))
	h.want(h.try(adding(-1)+`UPDATE quays SET n = 9, version = 9`), errFailed, "keelwright.difference")
	h.Do(adding("n=0, cranes=-1")+`UPDATE quays SET cranes = cranes - 1`, adding(0)+`UPDATE quays SET version = 11`) // the controls
}

// The writer read 10 and 5, and sells one of each.
func TestAChangeToOneCounterHidesNoStaleWriteToAnother(t *testing.T) {
	cranes := &reserve.Counter{Table: "quays", Column: "cranes", Key: []string{"id"}}
	h := emptyHarbor(t)
	h.Do(quayTable, `ALTER TABLE quays ADD cranes int; INSERT INTO quays VALUES (1, 10, 5)`)
	h.serve(func(hold *reserve.Hold, _ string) { hold.Take(quayRoom, 1, 1) }, quayRoom, cranes)
	h.ok(h.send(1, ""), h.commit(1))
	for _, difference := range []string{"-1", "n=-1, cranes=-1", "cranes=-1", "m=0, cranes=-1", "n=none, cranes=-1"} {
		h.want(h.try(adding(difference)+`UPDATE quays SET n = 9, cranes = 4`), errFailed, "keelwright.difference")
	}
	h.Do(adding(-1)+`UPDATE quays SET n = 8, cranes = 4`, adding("cranes = +2,n=0")+`UPDATE quays SET cranes = 6`) // the controls
}

// The writer read 10 at quay 1, and gives it another number. A part has sold 3 since.
func TestAStaleWriteIsRefusedThoughItChangesTheKey(t *testing.T) {
	for name, create := range map[string]string{"a table": quayTable, "another partition": partitionedQuays} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(create, `INSERT INTO quays VALUES (1, 10)`)
			h.serve(func(hold *reserve.Hold, _ string) { hold.Take(quayRoom, 3, 1) }, quayRoom)
			h.ok(h.send(1, ""), h.commit(1))
			h.want(h.try(adding(0)+`UPDATE quays SET id = 2, n = 10`), errFailed, "keelwright.difference")
			h.Do(adding(0)+`UPDATE quays SET id = 2`, adding(5)+`UPDATE quays SET id = 1, n = n + 5`) // the controls
			h.wantNumber(`SELECT n FROM quays WHERE id = 1`, 12)
		})
	}
}
