package reserve_test

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

const (
	heldNow  = "Keelwright transaction just now"
	feeTable = `CREATE TABLE fees (quay int REFERENCES quays ON DELETE CASCADE)`
)

func (h *harbor) try(statement string) error {
	_, err := h.Exec(statement)
	return err
}

// Quay 1 is claimed, and quay 2 is the control.
func TestTheApplicationNeitherChangesNorRefersToAClaimedRow(t *testing.T) {
	const addFee = `INSERT INTO fees VALUES (%d)`
	for name, c := range map[string]struct{ schema, write string }{
		"an update":             {``, `UPDATE quays SET n = 8 WHERE id = %d`},
		"an upsert of the same": {``, `INSERT INTO quays VALUES (%d, 7) ON CONFLICT (id) DO UPDATE SET n = excluded.n`},
		"the replica role":      {``, `SET LOCAL session_replication_role = replica; UPDATE quays SET n = 8 WHERE id = %d`},
		"a child that cascades": {feeTable, addFee},
		"a child that stays":    {`CREATE TABLE fees (quay bigint REFERENCES quays)`, addFee},
		"a replica's child":     {feeTable, `SET LOCAL session_replication_role = replica;` + addFee},
		"a child that moves":    {feeTable + `; INSERT INTO fees VALUES (NULL)`, `UPDATE fees SET quay = %d`},
		"a partitioned child":   {feeTable + ` PARTITION BY LIST (quay); CREATE TABLE rest PARTITION OF fees DEFAULT`, addFee},
		"a child in its table":  {`ALTER TABLE quays ADD next int REFERENCES quays`, `INSERT INTO quays VALUES (10 + %d, 0, %[1]d)`},
		"a child by another key": {`ALTER TABLE quays ADD code serial UNIQUE; CREATE TABLE fees (code int REFERENCES quays (code))`,
			`INSERT INTO fees SELECT code FROM quays WHERE id = %d`},
		"an operator off the path": {`CREATE SCHEMA off_path; CREATE EXTENSION citext SCHEMA off_path;
			ALTER TABLE quays ADD code off_path.citext UNIQUE GENERATED ALWAYS AS ('q' || id::text) STORED;
			CREATE TABLE fees (code off_path.citext REFERENCES quays (code))`, `INSERT INTO fees VALUES ('Q%d')`},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable+`;`+c.schema, `INSERT INTO quays VALUES (2, 0)`)
			h.serve(claimQuay, quays)
			h.ok(h.send(1, "1"), h.try(fmt.Sprintf(c.write, 2)))
			h.want(h.try(fmt.Sprintf(c.write, 1)), errFailed, heldNow)
			h.ok(h.abort(1), h.send(2, "1"), h.commit(2), h.try(fmt.Sprintf(c.write, 1)))
		})
	}
}

func TestNoChildFindsAParentThatWasClaimedAfterItsTransactionBegan(t *testing.T) {
	const addFee = `INSERT INTO fees VALUES (1)`
	for name, c := range map[string]struct {
		schema, before, after, refusal string
		level                          sql.IsolationLevel
	}{
		"a deferred key": {quayTable + `; CREATE TABLE fees (quay int REFERENCES quays DEFERRABLE)`,
			`SET CONSTRAINTS fees_quay_fkey DEFERRED;` + addFee, `SELECT`, heldNow, sql.LevelReadCommitted},
		// The server looks for a partitioned parent outside the snapshot. A release that did not would refuse the row itself.
		"an old snapshot": {quayTable + ` PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF quays DEFAULT;` + feeTable,
			`SELECT`, addFee, "fees", sql.LevelRepeatableRead},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(c.schema)
			h.serve(claimQuay, quays)
			app, err := h.BeginTx(t.Context(), &sql.TxOptions{Isolation: c.level})
			h.ok(err)
			defer app.Rollback()
			_, err = app.Exec(c.before)
			h.ok(err, h.send(1, "1"))
			if _, err = app.Exec(c.after); err == nil {
				err = app.Commit()
			}
			h.want(err, errFailed, c.refusal)
			h.ok(h.commit(1), h.try(addFee))
		})
	}
}

func TestNoKeyIsDeferredBeyondItsGuard(t *testing.T) {
	const alone, childFirst = `SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS fees_quay_fkey DEFERRED;`, `INSERT INTO fees VALUES (%d); INSERT INTO quays VALUES (%[1]d, 0)`
	h := emptyHarbor(t)
	h.Do(quayTable, `CREATE TABLE fees (quay int REFERENCES quays DEFERRABLE)`)
	h.serve(claimQuay, quays)
	app, err := h.Begin()
	h.ok(err)
	defer app.Rollback()
	if _, err = app.Exec(alone + `INSERT INTO fees VALUES (1)`); err == nil {
		h.ok(h.send(1, "1"))
		err = app.Commit()
	}
	h.want(err, errFailed, "SET CONSTRAINTS ALL DEFERRED")

	h.Do(alone+`SET CONSTRAINTS ALL DEFERRED;`+fmt.Sprintf(childFirst, 2), `SET CONSTRAINTS fees_quay_fkey DEFERRED;`+fmt.Sprintf(childFirst, 3), // the controls
		alone+`INSERT INTO fees VALUES (2), (NULL)`,
		`SET CONSTRAINTS ALL DEFERRED; INSERT INTO fees VALUES (4), (5), (3); DELETE FROM fees WHERE quay = 4; UPDATE fees SET quay = 2 WHERE quay = 5`)
	h.wantNumber(`SELECT count(*) FROM fees`, 6)
}

func TestNoChildRefersToAClaimThatAPolicyHides(t *testing.T) {
	h := emptyHarbor(t)
	owner := "owner_" + h.Name()
	h.Do(`CREATE ROLE `+owner+` LOGIN`, `GRANT ALL ON SCHEMA `+h.Name()+` TO `+owner, `SET LOCAL ROLE `+owner+`;`+quayTable+`;`+feeTable+`; INSERT INTO quays VALUES (2, 0);
		ALTER TABLE quays ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON quays USING (session_user = '`+owner+`')`)
	h.DSN += "&user=" + owner
	h.serve(claimQuay, quays)
	h.ok(h.send(1, "1"), h.try(`INSERT INTO fees VALUES (2)`))
	h.want(h.try(`INSERT INTO fees VALUES (1)`), errFailed, heldNow)
}

func TestNothingIsClaimedWhileATableThatRefersToItHasNoGuard(t *testing.T) {
	h := emptyHarbor(t)
	owner := "owner_" + h.Name()
	h.Do(`CREATE ROLE `+owner+` LOGIN`, `GRANT ALL ON SCHEMA `+h.Name()+` TO `+owner, `SET LOCAL ROLE `+owner+`;`+quayTable)
	h.DSN += "&user=" + owner
	h.serve(claimQuay, quays)
	h.Do(feeTable)
	h.want(h.send(1, "1"), errFailed, "call Migrate")
	h.want(reserve.Migrate(t.Context(), h.DSN, quays), errFailed, "GRANT TRIGGER ON fees")
	h.Do(`GRANT TRIGGER ON fees TO ` + owner)
	h.enableAsOwner()
	h.ok(reserve.Migrate(t.Context(), h.DSN, quays), h.send(2, "1"))
	h.want(h.try(`INSERT INTO fees VALUES (1)`), errFailed, heldNow)
	h.Do(`ALTER TABLE fees DISABLE TRIGGER USER`)
	h.want(h.send(3, "3"), errFailed, "enable its triggers")
}

// enableAsOwner runs the statement that Migrate asks for, when its role does not own a table that refers to the quays.
func (h *harbor) enableAsOwner() {
	h.t.Helper()
	err := reserve.Migrate(h.t.Context(), h.DSN, quays)
	h.want(err, errFailed, "have the owner")
	h.Do(regexp.MustCompile(`ALTER TABLE .* TRIGGER \w+`).FindString(err.Error()))
}

func TestAClaimGuardsATableThatIsNewerThanOpen(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(quayTable)
	h.serve(claimQuay, quays)
	h.Do(feeTable)
	h.ok(h.send(1, "1"))
	h.want(h.try(`INSERT INTO fees VALUES (1)`), errFailed, heldNow)
}

func TestNoPartChangesARowThatAnotherHasClaimed(t *testing.T) {
	const add = `UPDATE quays SET n = n + 1 WHERE id = $1`
	for _, change := range []*reserve.Custom{{Name: "Reserve", Reserve: add}, {Name: "Confirm", Confirm: add}, {Name: "Cancel", Cancel: add}} {
		t.Run(change.Name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable)
			h.serve(func(hold *reserve.Hold, payload string) {
				does, id, _ := strings.Cut(payload, " ")
				if does != "change" {
					claimQuay(hold, id)
				}
				if does != "claim" {
					hold.Run(change, id)
				}
			}, quays, change)
			h.ok(h.send(1, "claim 1"))
			h.want(h.send(2, "change 1"), keelwright.ErrConflict, heldNow)
			h.ok(h.commit(1), h.send(3, "change 1"), h.commit(3))
			h.ok(h.together(func() error { return h.send(4, "both 4") }, func() error { return h.send(5, "both 5") })...) // its own row is another matter
			h.ok(h.commit(4), h.abort(5))
		})
	}
}

func TestACommitWaitsForARowThatWasClaimedAfterItsVote(t *testing.T) {
	fees := &reserve.Rows{Table: "fees", Columns: []string{"quay"}}
	bill := &reserve.Custom{Name: "bill", Confirm: `INSERT INTO fees VALUES (1)`}
	for name, refer := range map[string]func(*reserve.Hold){
		"Run":    func(hold *reserve.Hold) { hold.Run(bill) },
		"Insert": func(hold *reserve.Hold) { hold.Insert(fees, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable, feeTable, `CREATE TABLE tickets (id int);
				CREATE FUNCTION provide() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO quays VALUES (NEW.id, 0) ON CONFLICT DO NOTHING; RETURN NULL; END';
				CREATE TRIGGER provide AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION provide()`)
			h.serve(func(hold *reserve.Hold, id string) {
				if id != "" {
					claimQuay(hold, id)
					return
				}
				hold.Insert(tickets, 1)
				refer(hold)
			}, quays, tickets, fees, bill)
			h.ok(h.send(1, ""), h.send(2, "1"))
			h.want(h.commit(1), keelwright.ErrConflict, "is held by")
			h.ok(h.abort(2), h.commit(1))
			h.wantNumber(`SELECT count(*) FROM fees`, 1)
		})
	}
}

func TestNoRowLiesWithinAPeriodThatIsOnlyClaimed(t *testing.T) {
	leases := &reserve.Unique{Table: "leases", Key: []string{"id"}, Columns: []string{"berth", "days"}}
	calls := &reserve.Unique{Table: "calls", Key: []string{"id"}, Columns: []string{"berth", "days"}}
	h := &harbor{Database: dialect.OfVersion(t, "18").Database(t), t: t}
	h.Do(`CREATE TABLE leases (id int PRIMARY KEY, berth int4range, days int4range, UNIQUE (berth, days WITHOUT OVERLAPS));
		CREATE TABLE calls (id int PRIMARY KEY, berth int4range, days int4range, FOREIGN KEY (berth, PERIOD days) REFERENCES leases (berth, PERIOD days));
		INSERT INTO leases VALUES (0, '[7,7]', '[1,10)')`)
	h.serve(func(hold *reserve.Hold, days string) {
		if days == "" {
			hold.Claim(leases, 1, "[7,7]", "[10,20)")
		} else {
			hold.Claim(calls, 1, "[7,7]", days)
		}
	}, leases, calls)
	h.ok(h.send(1, ""))
	for n, days := range []string{"[12,14)", "[8,12)"} {
		h.want(h.send(2+n, days), keelwright.ErrConflict, "is held by")
		h.want(h.try(`INSERT INTO calls VALUES (2, '[7,7]', '`+days+`')`), errFailed, heldNow)
	}
	h.ok(h.send(4, "[2,4)"), h.commit(4), h.abort(1))
	h.want(reserve.Migrate(t.Context(), h.DSN, &reserve.Rows{Table: "calls", Columns: []string{"id", "berth", "days"}}), errFailed, "declare it as a Unique")
}

// Every write that commits adds 1 to a quay's n or adds a fee, but for a take, which subtracts 1.
func TestAnAbortRemovesNoCommittedWrite(t *testing.T) {
	const workers, rounds = 4, 60
	fees := &reserve.Rows{Table: "fees", Columns: []string{"quay"}}
	writes := []string{
		`INSERT INTO quays VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET n = quays.n + 1`,
		`WITH parent AS (INSERT INTO quays VALUES ($1, 0) ON CONFLICT DO NOTHING) INSERT INTO fees VALUES ($1)`,
		`INSERT INTO quays VALUES ($1, 1)`, `UPDATE quays SET n = n + 1 WHERE id = $1`, `INSERT INTO fees VALUES ($1)`,
	}
	upsert, bill := &reserve.Custom{Name: "upsert", Confirm: writes[0]}, &reserve.Custom{Name: "bill", Confirm: writes[1]}
	uses := []func(hold *reserve.Hold, id string){
		func(hold *reserve.Hold, id string) { hold.Take(quayRoom, 1, id) },
		func(hold *reserve.Hold, id string) { hold.Insert(fees, id) },
		func(hold *reserve.Hold, id string) { hold.Run(upsert, id) },
		func(hold *reserve.Hold, id string) { hold.Lock(id); hold.Run(bill, id) },
		func(hold *reserve.Hold, id string) { hold.Claim(quays, id, 1) },
	}
	h := emptyHarbor(t)
	h.Do(quayTable, feeTable)
	h.serve(func(hold *reserve.Hold, payload string) { uses[payload[0]-'0'](hold, payload[1:]) }, quays, quayRoom, fees, upsert, bill)
	var committed atomic.Int64
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() {
			random := rand.New(rand.NewPCG(1012, uint64(worker)))
			for round := range rounds {
				n, id, use := round*workers+worker, fmt.Sprint(round), min(random.IntN(2*len(uses)), len(uses)-1)
				finish := h.abort
				if h.send(n, fmt.Sprint(use)+id) == nil && random.IntN(3) == 0 {
					finish = h.commit
					committed.Add(int64(2*min(use, 1) - 1))
				}
				if result, err := h.Exec(adjusting + `SET LOCAL keelwright.difference = 1;` + strings.ReplaceAll(writes[random.IntN(len(writes))], "$1", id)); err == nil {
					rows, _ := result.RowsAffected() // this driver always knows
					committed.Add(rows)
				}
				sqltest.Eventually(t, "the outcome is applied", func() bool { return finish(n) == nil })
			}
		})
	}
	running.Wait()
	h.wantNumber(`SELECT count(*) FROM keelwright_held`, 0)
	h.wantNumber(`SELECT (SELECT sum(n) FROM quays) + (SELECT count(*) FROM fees)`, committed.Load())
}

// 9d016a19 refuses a table with a deferred trigger of any other name, and may still be running.
func TestOneDeferredTriggerGuardsAllOfATablesKeys(t *testing.T) {
	claims := &reserve.Unique{Table: "tickets", Key: []string{"id"}}
	h := emptyHarbor(t)
	h.Do(quayTable, `CREATE TABLE tickets (id int PRIMARY KEY); CREATE TABLE notes (body text, quay int REFERENCES quays INITIALLY DEFERRED);
		CREATE TABLE fees (quay int REFERENCES quays INITIALLY DEFERRED, ticket int REFERENCES tickets INITIALLY DEFERRED) PARTITION BY LIST (quay);
		CREATE TABLE rest PARTITION OF fees DEFAULT`)
	h.serve(func(hold *reserve.Hold, id string) { claimQuay(hold, id); hold.Claim(claims, id) }, quays, claims)
	h.wantNumber(`SELECT count(*) FROM pg_trigger WHERE tgrelid = 'fees'::regclass AND tginitdeferred AND NOT tgisinternal AND tgname <> 'keelwright_guard'`, 0)
	for n, column := range []string{"fees (quay)", "fees (ticket)", "notes (quay)"} {
		app, err := h.Begin()
		h.ok(err)
		defer app.Rollback()
		_, err = app.Exec(fmt.Sprintf(`INSERT INTO notes DEFAULT VALUES; INSERT INTO fees DEFAULT VALUES; INSERT INTO %s VALUES (%d)`, column, n))
		h.ok(err, h.send(n, fmt.Sprint(n)))
		h.want(app.Commit(), errFailed, heldNow)
	}
}

// The abort moves each later quay up. Were there always a newer claim, it would never be applied.
func TestNewClaimsGiveWayToAnOutcomeThatWaitsForAClaim(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(quayTable, `CREATE FUNCTION move_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE quays SET n = n - 1 WHERE id > OLD.id; RETURN NULL; END';
		CREATE TRIGGER move_up AFTER DELETE ON quays FOR EACH ROW EXECUTE FUNCTION move_up()`)
	h.serve(claimQuay, quays)
	h.ok(h.send(1, "1"), h.send(2, "2"))
	h.want(h.abort(1), keelwright.ErrConflict, heldNow)
	h.want(h.send(3, "3"), keelwright.ErrConflict, "an outcome is waiting")
	h.ok(h.commit(2), h.abort(1), h.send(4, "3"))
}

// Each abort marks the first quay that is not marked yet. In the trials that is quay 0, and afterwards another part's.
func TestAbortsDoNotWaitForEachOthersClaims(t *testing.T) {
	const markNext = `UPDATE quays SET n = 0 WHERE id = (SELECT id FROM quays WHERE n > 0 AND id <> $1 ORDER BY id > 0, id < $1, id LIMIT 1)`
	for name, c := range map[string]struct{ schema, cancel string }{
		"a Cancel": {``, markNext},
		"a trigger": {`CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ` + strings.ReplaceAll(markNext, "$1", "OLD.id") + `; RETURN NULL; END';
			CREATE TRIGGER mark AFTER DELETE ON quays FOR EACH ROW EXECUTE FUNCTION mark()`, `SELECT $1::int`},
	} {
		t.Run(name, func(t *testing.T) {
			h, mark := emptyHarbor(t), &reserve.Custom{Name: "mark", Cancel: c.cancel}
			h.Do(quayTable+`;`+c.schema, `INSERT INTO quays VALUES (0, 7)`)
			h.serve(func(hold *reserve.Hold, id string) { claimQuay(hold, id); hold.Run(mark, id) }, quays, mark)
			h.ok(h.send(1, "1"), h.send(2, "2"), h.send(3, "3"), h.send(4, "4"), h.abort(4))
			for _, n := range []int{1, 2, 1} { // these wait only for the third, which may yet commit
				h.want(h.abort(n), keelwright.ErrConflict, heldNow)
			}
			h.ok(h.abort(3))
			h.want(h.try(`UPDATE quays SET n = 8 WHERE id = 1`), errFailed, heldNow)
			h.ok(h.abort(2), h.abort(1), h.send(5, "5"))
			h.wantNumber(`SELECT sum(id) FROM quays`, 5)
		})
	}
}

// Each claim's trigger charges its own quay a fee, and takes one from quay 0.
func TestNoWriteIsLostToCodeThatCatchesAGuardsRefusal(t *testing.T) {
	dialect := dialect.Apart(t) // since such code makes every store in its database careful
	for _, caught := range []string{"OTHERS", "OTHERS OR assert_failure"} {
		t.Run(caught, func(t *testing.T) {
			h := &harbor{Database: dialect.Database(t), t: t}
			h.Do(quayTable, `CREATE TABLE fees (quay int REFERENCES quays); INSERT INTO quays VALUES (0, 10); CREATE TABLE tickets (id int PRIMARY KEY);
				CREATE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM fees WHERE quay = OLD.id; RETURN OLD; END';
				CREATE TRIGGER refund BEFORE DELETE ON quays FOR EACH ROW EXECUTE FUNCTION refund(); -- no abort may cascade
				CREATE FUNCTION attempt(write text, otherwise text = 'SELECT') RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE write; EXCEPTION WHEN `+caught+` THEN EXECUTE otherwise; END';
				CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
					PERFORM attempt('INSERT INTO fees VALUES (' || NEW.id || ')'), attempt('UPDATE quays SET n = n - 1 WHERE id = 0'); RETURN NULL; END $$;
				CREATE TRIGGER charge AFTER INSERT ON quays FOR EACH ROW EXECUTE FUNCTION charge()`)
			attempt := &reserve.Custom{Name: "attempt", Reserve: `SELECT attempt($1, $2)`}
			h.serve(func(hold *reserve.Hold, payload string) {
				if write, otherwise, has := strings.Cut(payload, " or "); has {
					hold.Run(attempt, write, otherwise)
				} else {
					claimQuay(hold, payload)
					ticket(hold, payload)
				}
			}, quayRoom, quays, tickets, attempt)
			h.ok(h.together(func() error { return h.send(1, "1") }, func() error { return h.send(2, "2") })...)
			h.wantNumber(`SELECT count(*) FROM fees`, 2)
			h.wantNumber(`SELECT n FROM quays WHERE id = 0`, 8)
			for n, write := range []string{`INSERT INTO fees VALUES (1)`, `UPDATE quays SET n = 8 WHERE id = 1`, `DELETE FROM quays WHERE id = 1`, `INSERT INTO tickets VALUES (1)`} {
				h.want(h.send(10+n, write+` or SELECT`), keelwright.ErrConflict, heldNow)
				h.want(h.send(20+n, write+` or DO 'BEGIN RAISE ''sold out''; END'`), keelwright.ErrConflict, heldNow)
			}
			h.ok(h.send(3, `SELECT 1 / 0 or SELECT`)) // the control
		})
	}
}

func TestDeferredKeysAreGuardedForServicesWithTheirOwnRolesAndSchemas(t *testing.T) {
	yard, port := emptyHarbor(t), emptyHarbor(t)
	services := []*harbor{yard, port}
	notes := yard.Name() + ".notes"
	yard.Do(`CREATE TABLE notes (); GRANT ALL ON notes TO PUBLIC; GRANT USAGE ON SCHEMA ` + yard.Name() + ` TO PUBLIC`)
	for _, h := range services {
		owner := "owner_" + h.Name()
		h.Do(`CREATE ROLE `+owner+` LOGIN`, `GRANT ALL ON SCHEMA `+h.Name()+` TO `+owner, `SET LOCAL ROLE `+owner+`;`+quayTable,
			`ALTER TABLE `+notes+` ADD `+h.Name()+` int REFERENCES quays ON DELETE CASCADE INITIALLY DEFERRED`)
		h.DSN += "&user=" + owner
		h.enableAsOwner()
		h.serve(claimQuay, quays)
	}
	for _, h := range services {
		addNote := `INSERT INTO ` + notes + ` (` + h.Name() + `) VALUES (1)`
		app, err := h.Begin()
		h.ok(err)
		defer app.Rollback()
		_, err = app.Exec(addNote)
		h.ok(err, h.send(1, "1"))
		h.want(app.Commit(), errFailed, heldNow)
		h.ok(h.commit(1), h.try(addNote))
	}
}
