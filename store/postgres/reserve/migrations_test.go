package reserve_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// dropTypesGuard is what a tool does that drops the constraints which it does not know.
const dropTypesGuard = `DO $$ BEGIN EXECUTE (SELECT coalesce(string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname), ';'), '') FROM pg_constraint
	WHERE connamespace = current_schema()::regnamespace AND conrelid <> 0 AND starts_with(conname, 'keelwright_guard_pin')); END $$;`

func claimAndTake(hold *reserve.Hold, id string) { claimQuay(hold, id); hold.Take(quayRoom, 3, 2) }

// noOrigin makes such a part one of 28b0bb78, which saved none.
const noOrigin = `UPDATE keelwright_reserved SET effects = ARRAY['{"claim quays(id;n;)": [["1", "7"]], "take quays.n(id)": [["2", 3, 0]]}'::jsonb]`

// The log and the table are the same if the table has been replaced under the part, or the part has been written again since.
func TestOnlyAnOperatorUndoesAPartWithNoOrigin(t *testing.T) {
	t.Parallel()
	const replace = `DROP TABLE quays;` + quayTable + `; INSERT INTO quays VALUES `
	for _, change := range []string{`SELECT`, replace + `(1, 14)`, replace + `(2, 14)`, replace + `(2, 14);` + noOrigin} {
		h := emptyHarbor(t)
		h.Do(quayTable, `INSERT INTO quays VALUES (2, 10)`)
		h.serve(claimAndTake, quays, quayRoom)
		h.ok(h.send(1, "1"))
		h.Do(noOrigin, change)
		h.serve(claimQuay, quays, quayRoom)
		err := h.abort(1)
		h.want(err, errFailed, "did not save which table")
		h.wantNumber(`SELECT sum(n) FROM quays`, 14)
		h.Do(regexp.MustCompile(`SET LOCAL keelwright.part = '[^']+'`).FindString(err.Error()) + `;` + adjusting + `DELETE FROM quays`)
		h.ok(h.abort(1))
	}
}

func TestAnOperatorGetsPastEveryPartWithNoOriginAndNoOther(t *testing.T) {
	t.Parallel()
	const remedy = `SET LOCAL keelwright.part = 'no origin';` + adjusting + `DELETE FROM quays`
	h := emptyHarbor(t)
	h.Do(quayTable, `INSERT INTO quays VALUES (2, 10)`)
	take := func(hold *reserve.Hold, _ string) { hold.Take(quayRoom, 3, 2) }
	h.serve(take, quayRoom)
	h.ok(h.send(1, ""))
	h.ok(h.send(2, ""))
	h.Do(`UPDATE keelwright_reserved SET effects = array_fill('{"take quays.n(id)": [["2", 3, 0]]}'::jsonb, ARRAY[cardinality(effects)])
		WHERE cardinality(effects) > 0`)
	h.serve(take, quayRoom)
	h.ok(h.send(3, ""))
	h.want(h.try(remedy), errFailed, pinned)
	h.ok(h.commit(3))
	h.want(h.abort(1), errFailed, "did not save which table")
	h.Do(remedy)
	h.ok(h.abort(1), h.abort(2))
}

func TestAPartWithNoOriginKeepsItsTypesAndCommits(t *testing.T) {
	t.Parallel()
	h := emptyHarbor(t)
	h.Do(quayTable, `INSERT INTO quays VALUES (2, 10)`)
	h.serve(claimAndTake, quays, quayRoom)
	h.ok(h.send(1, "1"))
	h.Do(noOrigin)
	h.want(h.try(`ALTER TABLE quays ALTER id TYPE int USING id - 1`), errFailed, "keelwright pause")
	h.serve(claimQuay, quays, quayRoom)
	h.ok(h.commit(1))
	h.wantNumber(`SELECT sum(n) FROM quays`, 14)
}

func TestAnAbortSparesAChildThatIsOlderThanItsClaim(t *testing.T) {
	const (
		orphan = `SET LOCAL session_replication_role = replica; INSERT INTO fees VALUES (1)`
		act    = `CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TRIGGER act `
	)
	for name, c := range map[string]struct {
		setUp   string
		refused bool
	}{
		"the replica role":             {orphan, false},
		"a trigger for each statement": {act + `AFTER DELETE ON fees EXECUTE FUNCTION act();` + orphan, true},
		"hidden, and the part ran a trigger": {`ALTER TABLE fees ENABLE ROW LEVEL SECURITY;` +
			act + `AFTER INSERT ON quays FOR EACH ROW EXECUTE FUNCTION act();` + orphan, true},
		"a key that is not valid": {`ALTER TABLE fees DROP CONSTRAINT fees_quay_fkey; INSERT INTO fees VALUES (1);
			ALTER TABLE fees ADD FOREIGN KEY (quay) REFERENCES quays ON DELETE SET NULL NOT VALID`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := emptyHarbor(t)
			h.Do(quayTable, feeTable, c.setUp)
			h.actAsClerk("TRUNCATE ON fees", quays)
			h.serve(claimQuay, quays)
			h.ok(h.send(2, "2"), h.abort(2)) // the control
			if c.refused {
				h.want(h.send(1, "1"), errFailed, "had no parent")
			} else {
				h.ok(h.send(1, "1"))
				h.want(h.abort(1), errFailed, "had no parent")
			}
			h.wantNumber(`SELECT count(quay) FROM fees`, 1)
			h.Do(`DELETE FROM fees`)
			h.ok(h.abort(1))
		})
	}
}

// Its abort could not tell the rows that these change from an orphan.
func TestAPartWhoseAbortWouldSeemToCascadeGetsNoVote(t *testing.T) {
	const function = `CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS `
	for name, setUp := range map[string]string{
		"its own child": function + `'BEGIN INSERT INTO fees VALUES (NEW.id); RETURN NULL; END';
			CREATE TRIGGER act AFTER INSERT ON quays FOR EACH ROW EXECUTE FUNCTION act()`,
		"a trigger for each statement that writes another child": `CREATE TABLE totals (quay int REFERENCES quays ON DELETE CASCADE); INSERT INTO totals VALUES (NULL);` +
			function + `'BEGIN UPDATE totals SET quay = NULL WHERE quay IS NULL; RETURN NULL; END'; CREATE TRIGGER act AFTER DELETE ON fees EXECUTE FUNCTION act()`,
		"a trigger for each statement": `INSERT INTO fees VALUES (NULL);` + function + `'BEGIN UPDATE fees SET quay = NULL WHERE quay IS NULL; RETURN NULL; END';
			CREATE TRIGGER act AFTER DELETE ON fees EXECUTE FUNCTION act()`,
		"no counts": `SELECT 1`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := emptyHarbor(t)
			h.Do(quayTable, feeTable, setUp)
			if name == "no counts" {
				h.DSN += "&track_counts=off"
			}
			h.serve(claimQuay, quays)
			h.want(h.send(1, "1"), errFailed, "cascade")
			h.wantNumber(`SELECT count(*) FROM quays`, 0)
		})
	}
}

func TestAHeldInsertKeepsAParentOfAnotherOwnerFromTheReplicaRole(t *testing.T) {
	h := emptyHarbor(t)
	role := "owner_" + h.Name()
	h.Do(harborTables, `INSERT INTO vessels VALUES ('aurora', 10)`, `CREATE ROLE `+role+` LOGIN`, `GRANT ALL ON SCHEMA `+h.Name()+` TO `+role,
		`GRANT SELECT, UPDATE, REFERENCES ON vessels TO `+role, `ALTER TABLE bookings OWNER TO `+role)
	h.DSN += "&user=" + role
	for _, remedy := range []string{`GRANT TRIGGER [^(]*`, `ALTER TABLE [^(]*`} {
		statement := regexp.MustCompile(remedy).FindString(fmt.Sprint(reserve.Migrate(t.Context(), h.DSN, bookings)))
		if statement == "" {
			t.Fatalf("Migrate did not ask for %s", remedy)
		}
		h.Do(statement)
	}
	h.serve(func(hold *reserve.Hold, _ string) { hold.Insert(bookings, "ref1", "aurora", 1) }, bookings)
	h.ok(h.send(1, ""))
	if h.try(`SET LOCAL session_replication_role = replica; DELETE FROM vessels`) == nil {
		t.Error("the parent was deleted")
	}
	h.ok(h.commit(1))
}

func TestAnAbortSparesAnOrphanThatTheServiceCannotSee(t *testing.T) {
	const hide = `ALTER TABLE fees ENABLE ROW LEVEL SECURITY;`
	for name, c := range map[string]struct{ tables, lacking, change string }{
		"no right to read it": {feeTable, "SELECT ON fees", ""},
		"row security":        {feeTable + ";" + hide, "TRUNCATE ON fees", ""},
		"a partition, in which it would be changed": {`CREATE TABLE fees (quay int REFERENCES quays ON DELETE SET NULL) PARTITION BY LIST (quay);
			CREATE TABLE all_fees PARTITION OF fees DEFAULT`, "SELECT ON fees, all_fees", ""},
		"its parent's table has been rewritten": {feeTable, "TRUNCATE ON fees", `VACUUM FULL quays`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := emptyHarbor(t)
			h.Do(quayTable, c.tables, `SET LOCAL session_replication_role = replica; INSERT INTO fees VALUES (1)`)
			h.actAsClerk(c.lacking, quays)
			h.serve(claimQuay, quays)
			h.ok(h.send(1, "1"), h.send(2, "2"))
			h.Do(c.change + ";")
			h.ok(h.abort(2)) // the control
			h.want(h.abort(1), errFailed, "had no parent")
			h.wantNumber(`SELECT count(quay) FROM fees`, 1)
			h.Do(`DELETE FROM fees`)
			h.ok(h.abort(1))
		})
	}
}

func TestAnAbortIsAppliedIfItWouldCascadeToNoOrphan(t *testing.T) {
	const (
		function = `CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS `
		onClaim  = `; CREATE TRIGGER act AFTER INSERT ON quays FOR EACH ROW EXECUTE FUNCTION act();`
		idle     = function + `'BEGIN RETURN NULL; END'` + onClaim
		policy   = `ALTER TABLE fees ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON fees USING (quay::text = current_setting('app.tenant'));`
		archive  = `CREATE TABLE old_fees () INHERITS (fees); INSERT INTO old_fees VALUES (1);`
	)
	for name, setUp := range map[string]string{
		"it deletes its own child": function + `'BEGIN INSERT INTO calls VALUES (NEW.id); RETURN NULL; END'` + onClaim + `
			CREATE TABLE calls (quay int REFERENCES quays); CREATE FUNCTION undo() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
			AS 'BEGIN DELETE FROM calls WHERE quay = OLD.id; RETURN OLD; END'; CREATE TRIGGER undo BEFORE DELETE ON quays FOR EACH ROW EXECUTE FUNCTION undo()`,
		"a policy that fails":                policy,
		"a policy that fails, and a trigger": policy + idle,
		"an heir":                            archive,
		"an heir, and a trigger":             archive + idle,
		"a table that refers to itself":      `ALTER TABLE quays ADD next int REFERENCES quays ON DELETE CASCADE`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := emptyHarbor(t)
			h.Do(quayTable, feeTable, setUp)
			h.actAsClerk("TRUNCATE ON fees", quays)
			h.serve(claimQuay, quays)
			h.ok(h.send(1, "1"), h.abort(1))
			h.wantNumber(`SELECT count(*) FROM quays`, 0)
		})
	}
}

// A part has claimed quay 1, and perhaps taken 3 of the 10 at quay 2. A change that is refused does no harm.
func TestAnAbortIsRightWhateverHasChangedSinceTheVote(t *testing.T) {
	const offAndOn = `ALTER TABLE quays DISABLE TRIGGER USER; ALTER TABLE quays ENABLE TRIGGER USER`
	for name, c := range map[string]struct {
		use         func(*reserve.Hold, string)
		bug, change string
	}{
		"control":                               {claimAndTake, "", `ALTER TABLE quays ADD note text`},
		"the counter was widened":               {claimAndTake, "", `ALTER TABLE quays ALTER n TYPE bigint`},
		"triggers were off for a moment, claim": {claimQuay, "", offAndOn},
		"triggers were off for a moment, take":  {claimAndTake, "open-16", offAndOn},
	} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); c.bug != "" {
				knownbug.Fails(t, c.bug)
			}
			h := emptyHarbor(t)
			h.Do(quayTable, `INSERT INTO quays VALUES (2, 10)`)
			h.serve(c.use, quays, quayRoom)
			h.ok(h.send(1, "1"))
			t.Log("the change got", h.try(c.change))
			h.ok(h.abort(1))
			h.wantNumber(`SELECT coalesce(sum(n), 0) FROM quays`, 10)
		})
	}
}

func TestAKeyAndACounterKeepTheirTypesOnlyWhileARowIsHeld(t *testing.T) {
	t.Run("14", func(t *testing.T) { keepTheirTypes(t, dialect.OfVersion(t, "14")) })
	t.Run("18", func(t *testing.T) { keepTheirTypes(t, dialect.OfVersion(t, "18")) })
}

func keepTheirTypes(t *testing.T, dialect *sqltest.Dialect) {
	const widenKey, widenCounter = `ALTER TABLE quays ALTER id TYPE bigint`, `ALTER TABLE quays ALTER n TYPE bigint`
	for name, c := range map[string]struct{ create, change, other string }{
		"a key": {quayTable, widenKey,
			`CREATE TABLE piers (LIKE quays INCLUDING ALL) PARTITION BY LIST (id); ALTER TABLE piers ALTER n TYPE bigint`},
		"a counter": {quayTable + `; CREATE TABLE heir () INHERITS (quays)`, widenCounter,
			`ALTER TABLE quays ADD note int; ALTER TABLE quays ALTER note TYPE text; CREATE TABLE piers (LIKE quays); ALTER TABLE piers INHERIT quays`},
		"partitions": {partitionedQuays, widenCounter, `CREATE TABLE piers (LIKE quays); ALTER TABLE quays ATTACH PARTITION piers FOR VALUES IN (9)`},
	} {
		t.Run(name, func(t *testing.T) {
			h := &harbor{Database: dialect.Database(t), t: t}
			h.Do(c.create, `INSERT INTO quays VALUES (2, 10)`)
			h.serve(claimAndTake, quays, quayRoom)
			h.ok(h.send(1, "1"))
			var restore string // a dump adds the checks after the held parts
			h.ok(h.QueryRow(`SELECT coalesce(string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I, ADD CONSTRAINT %2$I %s', conrelid::regclass, conname, pg_get_constraintdef(oid)), ';'), '')
				FROM pg_constraint WHERE connamespace = current_schema()::regnamespace AND conrelid <> 0 AND contype = 'c'`).Scan(&restore))
			h.Do(restore, c.other)
			h.want(h.try(c.change), errFailed, "keelwright pause")
			h.ok(h.abort(1))
			h.want(h.try(`SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;`+c.change), errFailed, "READ COMMITTED")
			h.Do(c.change)
			h.wantNumber(`SELECT sum(n) FROM quays`, 10)
		})
	}
}

func TestAHeldInsertKeepsItsKeyAndItsParentInEveryReplicationRole(t *testing.T) {
	h := newHarbor(t)
	h.serve(func(hold *reserve.Hold, _ string) { hold.Insert(bookings, "ref1", "aurora", 1) }, bookings)
	h.ok(h.send(1, ""))
	const asReplica = `SET LOCAL session_replication_role = replica;`
	writes := []string{`INSERT INTO bookings VALUES ('ref1', 'borealis', 1)`, `UPDATE vessels SET name = 'australis' WHERE name = 'aurora'`, `DELETE FROM vessels`}
	for _, write := range writes {
		h.want(h.try(adjusting+write), errFailed, "")
		h.want(h.try(asReplica+write), errFailed, heldNow)
	}
	h.Do(asReplica + `INSERT INTO bookings VALUES ('other', 'aurora', 1); UPDATE vessels SET name = name; DELETE FROM vessels WHERE name = 'borealis'`) // the controls
	h.ok(h.commit(1))
	h.Do(asReplica + writes[2])
}

func TestAStoreOpensAndFinishesItsPartsThoughAGuardAwaitsMigrate(t *testing.T) {
	t.Run("a new partition beside a reader", func(t *testing.T) {
		h := emptyHarbor(t)
		h.Do(partitionedQuays)
		h.serve(claimQuay, quays)
		h.ok(h.send(1, "1"))
		h.Do(`CREATE TABLE nine PARTITION OF quays FOR VALUES IN (9)`)
		reader, err := h.Begin()
		h.ok(err)
		defer reader.Rollback()
		_, err = reader.Exec(`TABLE quays`)
		h.ok(err)
		h.serve(claimQuay, quays)
		h.ok(h.abort(1), h.send(2, "9"))
	})
	t.Run("a child whose triggers were enabled again", func(t *testing.T) {
		h := emptyHarbor(t)
		h.Do(quayTable, feeTable)
		owner := h.DSN
		h.actAsClerk("TRIGGER ON fees", quays)
		h.serve(claimQuay, quays)
		h.ok(h.send(1, "1"))
		h.Do(`ALTER TABLE fees ENABLE TRIGGER USER`)
		h.serve(claimQuay, quays)
		h.ok(h.commit(1))
		h.want(h.send(2, "2"), errFailed, "call Migrate")
		h.ok(reserve.Migrate(t.Context(), owner, quays), h.send(3, "2"))
	})
}
