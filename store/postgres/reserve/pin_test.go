package reserve_test

import (
	"database/sql"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

var (
	quays    = &reserve.Unique{Table: "quays", Key: []string{"id"}, Columns: []string{"n"}}
	quayRoom = &reserve.Counter{Table: "quays", Column: "n", Key: []string{"id"}}
)

const (
	quayTable   = `CREATE TABLE quays (id int PRIMARY KEY, n int NOT NULL)`
	replaceQuay = `DELETE FROM quays WHERE id = '1'; INSERT INTO quays VALUES ('1', 99)`
	pinned      = "cannot be deleted or given another key"

	partitionedQuays = quayTable + ` PARTITION BY LIST (id); CREATE TABLE one PARTITION OF quays FOR VALUES IN (1); CREATE TABLE rest PARTITION OF quays DEFAULT`
)

func claimQuay(hold *reserve.Hold, id string) { hold.Claim(quays, id, 7) }

func TestAHeldRowStaysInPlaceUntilItsOutcome(t *testing.T) {
	for name, c := range map[string]struct {
		create   string
		declared reserve.Option
		after    string
	}{
		"a claim":            {create: quayTable, declared: quays},
		"a take":             {create: quayTable + `; INSERT INTO quays VALUES (1, 10)`, declared: quayRoom},
		"a key with no hash": {create: `CREATE TABLE quays (id money PRIMARY KEY, n int)`, declared: quays},
		"a key of a domain":  {create: `CREATE DOMAIN berth AS int NOT NULL; CREATE TABLE quays (id berth PRIMARY KEY, n int)`, declared: quays},
		"a partition":        {create: partitionedQuays, declared: quays},
		// That took no lock, and saved no origin after the values.
		"a claim of the earlier release": {create: quayTable, declared: quays,
			after: `DELETE FROM keelwright_locks; UPDATE keelwright_reserved SET effects = ARRAY['{"claim quays(id;n;)": [["1", "7"]]}'::jsonb]`},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(c.create, `INSERT INTO quays VALUES ('2', 0)`)
			if c.declared == quays {
				h.serve(claimQuay, quays)
			} else {
				h.serve(func(hold *reserve.Hold, id string) { hold.Take(quayRoom, 3, id) }, quayRoom)
			}
			before := h.Number(`SELECT sum(n) FROM quays`)
			h.ok(h.send(1, "1"))
			h.Do(c.after + ";")
			for _, change := range []string{replaceQuay, `UPDATE quays SET id = '3' WHERE id = '1'`, `TRUNCATE quays`} {
				_, err := h.Exec(adjusting + change)
				h.want(err, errFailed, pinned)
				_, err = h.Exec(`SET LOCAL session_replication_role = replica; ` + change)
				h.want(err, errFailed, pinned)
			}
			if _, err := h.Exec(`UPDATE quays SET id = id`); (err != nil) != (c.declared == quays) {
				t.Errorf("an update that keeps the key got %v, and only a claim refuses it", err)
			}
			h.Do(adjusting + `UPDATE quays SET id = '4' WHERE id = '2'; DELETE FROM quays WHERE id = '4'`) // the control
			if c.after == "" {
				h.ok(h.abort(1))
				h.wantNumber(`SELECT coalesce(sum(n), 0) FROM quays`, before)
			} else { // whose abort is left to an operator
				h.ok(h.commit(1))
			}
			h.Do(adjusting + replaceQuay + `; TRUNCATE quays`)
		})
	}
}

func TestNoPartReplacesARowThatAnotherHolds(t *testing.T) {
	replace := &reserve.Custom{Name: "replace", Reserve: `SELECT replace_quay()`}
	for name, intrude := range map[string]func(*reserve.Hold){
		"a custom statement": func(hold *reserve.Hold) { hold.Run(replace) },
		"a trigger":          func(hold *reserve.Hold) { hold.Insert(tickets, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable, `CREATE TABLE tickets (id int); CREATE FUNCTION replace_quay() RETURNS void LANGUAGE sql AS $$`+replaceQuay+`$$;
				CREATE FUNCTION intrude() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM replace_quay(); RETURN NULL; END';
				CREATE TRIGGER intrude AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION intrude()`)
			h.serve(func(hold *reserve.Hold, id string) {
				if id == "" {
					intrude(hold)
				} else {
					claimQuay(hold, id)
				}
			}, quays, tickets, replace)
			votes := h.together(func() error { return h.send(1, "1") }, func() error { return h.send(2, "") })
			h.ok(votes[0])
			h.want(votes[1], keelwright.ErrConflict, pinned)
			h.want(h.send(3, ""), keelwright.ErrConflict, pinned)
			h.ok(h.abort(1), h.send(4, ""), h.commit(4))
			h.wantNumber(`SELECT sum(n) FROM quays`, 99)
		})
	}
}

// The trigger runs inside the abort's own DELETE, which the guard lets through.
func TestAnAbortsTriggerWaitsToReplaceARowThatAnotherPartHolds(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(quayTable)
	h.serve(claimQuay, quays)
	h.ok(h.send(1, "1"), h.send(2, "2"))
	h.Do(`CREATE FUNCTION intrude() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN ` + replaceQuay + `; RETURN NULL; END$$;
		CREATE TRIGGER intrude AFTER DELETE ON quays FOR EACH ROW WHEN (OLD.id = 2) EXECUTE FUNCTION intrude()`)
	h.want(h.abort(2), keelwright.ErrConflict, pinned)
	h.ok(h.abort(1), h.abort(2))
	h.wantNumber(`SELECT sum(n) FROM quays`, 99)
}

func TestAPartMayDeleteItsOwnClaim(t *testing.T) {
	release := &reserve.Custom{Name: "release", Confirm: `DELETE FROM quays WHERE id = $1`}
	h := emptyHarbor(t)
	h.Do(quayTable)
	h.serve(func(hold *reserve.Hold, id string) { claimQuay(hold, id); hold.Run(release, id) }, quays, release)
	h.ok(h.send(1, "1"), h.send(2, "2"))
	h.ok(h.together(func() error { return h.commit(1) }, func() error { return h.commit(2) })...)
	h.wantNumber(`SELECT count(*) FROM quays`, 0)
}

func TestAnOldSnapshotTruncatesNoClaim(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(quayTable)
	h.serve(claimQuay, quays)
	app, err := h.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelRepeatableRead})
	h.ok(err)
	defer app.Rollback()
	_, err = app.Exec(`SELECT`)
	h.ok(err, h.send(1, "1"))
	_, err = app.Exec(`TRUNCATE quays`)
	h.want(err, errFailed, "READ COMMITTED")
}

// No trigger runs for these.
func TestAnAbortDeletesNoRowThatAChangeOfSchemaPutInItsPlace(t *testing.T) {
	for name, c := range map[string]struct{ create, change string }{
		"rewritten keys": {quayTable + `; INSERT INTO quays VALUES (2, 99)`, dropTypesGuard + `ALTER TABLE quays ALTER id TYPE int USING id - 1`},
		"a detached partition": {quayTable + ` PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF quays DEFAULT`,
			`ALTER TABLE quays DETACH PARTITION rest; DELETE FROM rest; INSERT INTO rest VALUES (1, 99); ALTER TABLE quays ATTACH PARTITION rest DEFAULT`},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(c.create)
			h.serve(claimQuay, quays)
			h.ok(h.send(1, "1"))
			h.Do(c.change)
			h.want(h.abort(1), errFailed, "has been replaced")
			h.wantNumber(`SELECT n FROM quays WHERE id = 1`, 99)
			h.Do(`DELETE FROM quays WHERE id = 1`) // as the error advises
			h.ok(h.abort(1))
		})
	}
}

func TestNothingIsClaimedInWhatIsNewerThanItsGuard(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(quayTable)
	h.serve(claimQuay, quays)
	h.Do(`DROP TABLE quays`, quayTable)
	h.want(h.send(1, "1"), errFailed, "call Migrate")
	h.ok(reserve.Migrate(t.Context(), h.DSN, quays), h.send(2, "1"))
}

// replaceUnguarded is what a dump with --disable-triggers does.
const replaceUnguarded = `ALTER TABLE quays DISABLE TRIGGER USER; ` + replaceQuay + `; ALTER TABLE quays ENABLE TRIGGER USER`

func TestAnAbortDeletesNoRowThatWasReplacedWhileItsGuardWasOff(t *testing.T) {
	for name, change := range map[string]string{
		"disabled": replaceUnguarded,
		"dropped": `DO $$ BEGIN EXECUTE (SELECT DISTINCT 'DROP FUNCTION ' || tgfoid::regproc || ' CASCADE' FROM pg_trigger WHERE tgrelid = 'quays'::regclass); END $$; ` +
			replaceQuay,
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable)
			h.serve(claimQuay, quays)
			h.ok(h.send(1, "1"))
			h.Do(change)
			h.ok(reserve.Migrate(t.Context(), h.DSN, quays), h.send(2, "2"), h.abort(2)) // a later part is not in doubt
			h.want(h.abort(1), errFailed, "has been replaced")
			h.wantNumber(`SELECT coalesce(sum(n), 0) FROM quays`, 99)
			h.Do(`DELETE FROM quays WHERE id = 1`) // as the error advises
			h.ok(h.abort(1))
		})
	}
}

func TestAnAbortNoticesTheReplacementThatItWaitedFor(t *testing.T) {
	for _, kind := range []string{"claim", "take"} {
		t.Run(kind, func(t *testing.T) {
			h, patient := emptyHarbor(t), reserve.WithLockTimeout(400*time.Millisecond)
			if h.Do(quayTable); kind == "claim" {
				h.serve(claimQuay, quays, patient)
			} else {
				h.Do(`INSERT INTO quays VALUES (1, 10)`)
				h.serve(func(hold *reserve.Hold, id string) { hold.Take(quayRoom, 3, id) }, quayRoom, patient)
			}
			h.ok(h.send(1, "1"))
			app, err := h.Begin()
			h.ok(err)
			defer app.Rollback()
			_, err = app.Exec(replaceUnguarded)
			h.ok(err)
			aborted := make(chan error, 1)
			go func() { aborted <- h.abort(1) }()
			sqltest.Eventually(t, "the abort waits, or has given up", func() bool {
				return len(aborted) > 0 || h.Number(`SELECT count(*) FROM pg_locks WHERE relation = 'quays'::regclass AND NOT granted`) > 0
			})
			h.ok(app.Commit())
			<-aborted
			h.want(h.abort(1), errFailed, "has been replaced")
			h.wantNumber(`SELECT sum(n) FROM quays`, 99)
		})
	}
}

func TestNothingIsClaimedWhileItsGuardIsOff(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(quayTable)
	h.serve(claimQuay, quays)
	h.ok(h.send(1, "1"))
	h.Do(`ALTER TABLE quays DISABLE TRIGGER USER`)
	h.want(h.send(2, "2"), errFailed, "enable its triggers")
	h.Do(`ALTER TABLE quays ENABLE TRIGGER USER`)
	h.want(h.send(3, "2"), errFailed, "call Migrate") // a session in the replica role would still pass
	h.ok(reserve.Migrate(t.Context(), h.DSN, quays), h.send(4, "2"), h.commit(1))
}

func TestAGuardThatCannotCompareKeysKeepsEveryRowWhileOneIsHeld(t *testing.T) {
	for name, c := range map[string]struct{ rename, table, key, back string }{
		"table": {`ALTER TABLE quays RENAME TO piers`, "piers", "id", `ALTER TABLE piers RENAME TO quays`},
		"key":   {`ALTER TABLE quays RENAME id TO number`, "quays", "number", `ALTER TABLE quays RENAME number TO id`},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable)
			h.serve(claimQuay, quays)
			h.ok(h.send(1, "1"))
			h.Do(c.rename)
			changes := []string{`UPDATE ` + c.table + ` SET n = 8`, `UPDATE ` + c.table + ` SET ` + c.key + ` = 3`, `DELETE FROM ` + c.table, `TRUNCATE ` + c.table}
			for _, change := range changes {
				_, err := h.Exec(change)
				h.want(err, errFailed, pinned)
			}
			h.Do(c.back)
			h.ok(h.abort(1))
			h.Do(replaceQuay, c.rename)
			h.Do(changes...)
			h.Do(`DROP VIEW keelwright_held CASCADE`, `TRUNCATE `+c.table) // as when the store has been removed
		})
	}
}

func TestCommittedPartsDoNotHoldARowAgainstEachOther(t *testing.T) {
	retire := &reserve.Custom{Name: "retire", Confirm: `DELETE FROM quays WHERE id = $1 AND n = 0`}
	h := emptyHarbor(t)
	h.Do(quayTable, `INSERT INTO quays VALUES (1, 3)`)
	h.serve(func(hold *reserve.Hold, id string) { hold.Take(quayRoom, 1, id); hold.Run(retire, id) }, quayRoom, retire)
	h.ok(h.send(1, "1"), h.send(2, "1"))
	h.Do(adding(-1) + `UPDATE quays SET n = n - 1`)
	h.want(h.commit(1), keelwright.ErrConflict, pinned) // the other may yet abort
	h.ok(h.commit(2), h.commit(1))
	h.wantNumber(`SELECT count(*) FROM quays`, 0)
}

func TestACommitThatWaitsKeepsItsRowFromTheApplication(t *testing.T) {
	retire := &reserve.Custom{Name: "retire", Confirm: `DELETE FROM quays WHERE id = $1 AND n = 0`}
	h := emptyHarbor(t)
	h.Do(quayTable, `INSERT INTO quays VALUES (1, 3)`)
	h.serve(func(hold *reserve.Hold, id string) { hold.Take(quayRoom, 1, id); hold.Run(retire, id) }, quayRoom, retire)
	h.ok(h.send(1, "1"), h.send(2, "1"))
	h.Do(adding(-1) + `UPDATE quays SET n = n - 1`)
	h.want(h.commit(1), keelwright.ErrConflict, pinned)
	h.ok(h.abort(2))
	_, err := h.Exec(adjusting + replaceQuay)
	h.want(err, errFailed, pinned)
	h.ok(h.commit(1))
	h.wantNumber(`SELECT count(*) FROM keelwright_locks`, 0)
}

// It replays an abort's DELETE before the log's row, while its copy of the log still says that the row is held.
func TestTheGuardLetsASubscriberCopyTheStore(t *testing.T) {
	h := emptyHarbor(t)
	start := func() (*sql.DB, string) {
		server, err := localdb.New(localdb.Postgres, "wal_level=logical")
		h.ok(err)
		t.Cleanup(func() { h.ok(server.CloseOrKeep(t.Failed())) })
		h.ok(server.Create("port"))
		db, err := server.Open("port")
		h.ok(err)
		t.Cleanup(func() { h.ok(db.Close()) })
		_, err = db.Exec(quayTable)
		h.ok(err, reserve.Migrate(t.Context(), server.DSN("port"), quays))
		h.DSN = server.DSN("port")
		return db, server.Dir
	}
	subscriber, _ := start()
	primary, dir := start()
	var source string
	h.ok(primary.QueryRow(`SELECT format('host=%s port=%s user=%s dbname=%s', $1::text, current_setting('port'), user, current_database())`, dir).Scan(&source))
	_, err := primary.Exec(`ALTER TABLE keelwright_reserved REPLICA IDENTITY FULL; CREATE PUBLICATION port FOR TABLE quays, keelwright_log, keelwright_reserved`)
	h.ok(err)
	_, err = subscriber.Exec(`CREATE SUBSCRIPTION port CONNECTION '` + source + `' PUBLICATION port WITH (copy_data = false)`)
	h.ok(err)
	h.serve(claimQuay, quays)
	h.ok(h.send(1, "1"), h.abort(1), h.send(2, "2"))
	sqltest.Eventually(t, "the subscriber has only the second claim", func() bool {
		var sum int
		h.ok(subscriber.QueryRow(`SELECT coalesce(sum(id), 0) FROM quays`).Scan(&sum))
		return sum == 2
	})
}
