package reserve_test

import (
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

func TestAJoinedCallIsTurnedAwayFromAReplicaThatLacksItsWork(t *testing.T) {
	callAfter := func(t *testing.T, first keelwright.WorkInfo) {
		h := newHarbor(t)
		work, err := h.store.Begin(t.Context(), "yard", first)
		h.ok(err)
		defer work.Discard()
		_, err = h.replica().Begin(t.Context(), "yard", keelwright.WorkInfo{Joined: true})
		h.want(err, keelwright.ErrElsewhere, "")
	}
	t.Run("control", func(t *testing.T) { callAfter(t, keelwright.WorkInfo{Joined: true}) })
	t.Run("after a step of a second try", func(t *testing.T) { callAfter(t, keelwright.WorkInfo{Priority: 1 << 56}) })
	t.Run("after a step", func(t *testing.T) {
		knownbug.Fails(t, "sql-1014")
		callAfter(t, keelwright.WorkInfo{})
	})
}

func TestClaimsGoOnAfterAChildsTriggersAreEnabledAgain(t *testing.T) {
	claimAfter := func(t *testing.T, load string) {
		h := emptyHarbor(t)
		h.Do(quayTable, feeTable)
		h.actAsClerk("TRIGGER ON fees", quays)
		h.serve(claimQuay, quays)
		h.Do(load)
		h.ok(h.send(1, "1"))
	}
	t.Run("control", func(t *testing.T) { claimAfter(t, `DELETE FROM fees`) })
	t.Run("the bug", func(t *testing.T) {
		knownbug.Fails(t, "sql-3105")
		claimAfter(t, `ALTER TABLE fees DISABLE TRIGGER USER; DELETE FROM fees; ALTER TABLE fees ENABLE TRIGGER USER`)
	})
}

func TestAHeldInsertKeepsAParentOfAnotherOwnerFromTheReplicaRole(t *testing.T) {
	owning := func(t *testing.T, tables ...string) {
		h := emptyHarbor(t)
		role := "owner_" + h.Name()
		h.Do(harborTables, `INSERT INTO vessels VALUES ('aurora', 10)`, `CREATE ROLE `+role+` LOGIN`,
			`GRANT ALL ON SCHEMA `+h.Name()+` TO `+role, `GRANT ALL ON vessels TO `+role)
		for _, table := range tables {
			h.Do(`ALTER TABLE ` + table + ` OWNER TO ` + role)
		}
		h.DSN += "&user=" + role
		h.serve(func(hold *reserve.Hold, _ string) { hold.Insert(bookings, "ref1", "aurora", 1) }, bookings)
		h.ok(h.send(1, ""))
		_ = h.try(`SET LOCAL session_replication_role = replica; DELETE FROM vessels`) // it is right to refuse it
		h.ok(h.commit(1))
	}
	t.Run("control", func(t *testing.T) { owning(t, "bookings", "vessels") })
	t.Run("the bug", func(t *testing.T) {
		knownbug.Fails(t, "open-5")
		owning(t, "bookings")
	})
}

func TestAnAbortSparesAHiddenOrphanThoughItsPartRanATrigger(t *testing.T) {
	beside := func(t *testing.T, trigger string) {
		h := emptyHarbor(t)
		h.Do(quayTable, feeTable, `ALTER TABLE fees ENABLE ROW LEVEL SECURITY`, trigger, `SET LOCAL session_replication_role = replica; INSERT INTO fees VALUES (1)`)
		h.actAsClerk("TRUNCATE ON fees", quays)
		h.serve(claimQuay, quays)
		h.ok(h.send(1, "1"))
		h.want(h.abort(1), errFailed, "had no parent")
	}
	t.Run("control", func(t *testing.T) { beside(t, `SELECT 1`) })
	t.Run("the bug", func(t *testing.T) {
		knownbug.Fails(t, "open-5")
		beside(t, `CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
			CREATE TRIGGER act AFTER INSERT ON quays FOR EACH ROW EXECUTE FUNCTION act()`)
	})
}
