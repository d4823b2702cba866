package mysql_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ticket"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// A plain statement stands in for the rollback that InnoDB does not report. The control deletes nothing.
func TestPlainWorkThatHasLostItsFirstRowIsNotHeld(t *testing.T) {
	db, n := dialect.Database(t), uint32(0)
	store := open(t, db.DSN, runLines)
	for _, lock := range []string{"", "\nSELECT n FROM counts FOR UPDATE"} {
		for _, lost := range []bool{false, true} {
			n++
			statement := `DELETE FROM keelwright_work WHERE part = xid`
			if !lost {
				statement = fmt.Sprintf(`INSERT INTO counts VALUES ('%d', 1)`, n)
			}
			req := sqltest.Request(n, statement+lock)
			work, err := store.Begin(t.Context(), req.Service, keelwright.WorkInfo{Name: [16]byte{byte(n)}})
			sqltest.Check(t, err)
			sqltest.Check(t, work.Call(t.Context(), req))
			if err := work.Prepare(t.Context(), req); lost != strings.Contains(fmt.Sprint(err), "has rolled back") {
				t.Errorf("after %q, the vote was %v", req.Payload, err)
			}
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
		}
	}
}

func TestACommitLeavesItsSessionAsItWas(t *testing.T) {
	db := dialect.Apart(t).Database(t)
	store := open(t, db.DSN, runLines, mysql.WithConnections(1))
	for n := range uint32(3) {
		req := sqltest.Request(n+1, fmt.Sprintf(`INSERT INTO counts VALUES ('%d', CONNECTION_ID())`, n))
		work, err := store.Begin(t.Context(), req.Service, keelwright.WorkInfo{})
		sqltest.Check(t, err)
		ctx := t.Context()
		sqltest.Check(t, errors.Join(work.Call(ctx, req), work.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	}
	if sessions := db.Number(`SELECT COUNT(DISTINCT n) FROM counts`); sessions != 1 {
		t.Fatalf("three parts took %d connections", sessions)
	} else if !isMySQL {
		return
	}
	const thread = ` = (SELECT PS_THREAD_ID(MAX(n)) FROM counts)`
	locks := db.Number(`SELECT COUNT(*) FROM performance_schema.metadata_locks WHERE owner_thread_id` + thread)
	limit := db.Number(`SELECT variable_value FROM performance_schema.variables_by_thread
		WHERE variable_name = 'wait_timeout' AND thread_id` + thread)
	if locks != 0 || limit != db.Number(`SELECT @@global.wait_timeout`) {
		t.Errorf("the idle session has %d locks, and a limit of %d s", locks, limit)
	}
}

func TestATicketGoesWithAnOpeningOnlyIfThatSucceeds(t *testing.T) {
	db := dialect.Apart(t).Database(t)
	one, other := open(t, db.DSN, mysql.NoHandler), open(t, db.DSN, mysql.NoHandler)
	use := func(store *mysql.Store, name, key byte) (isNew, recorded bool, _ error) {
		offer := &ticket.Offer{Key: [32]byte{key}}
		ctx := ticket.WithOffer(t.Context(), offer)
		work, err := store.Begin(ctx, "yard", keelwright.WorkInfo{Name: [16]byte{name}, Joined: true})
		if err != nil {
			return false, offer.Recorded, err
		}
		t.Cleanup(work.Discard)
		isNew, err = store.UseTicket(ctx, offer.Key)
		return isNew, offer.Recorded, err
	}
	if isNew, recorded, err := use(one, 1, 1); !isNew || recorded != isMySQL || err != nil {
		t.Errorf("a new ticket gave %t, %t, %v", isNew, recorded, err)
	}
	if _, recorded, err := use(other, 1, 2); recorded || !errors.Is(err, keelwright.ErrElsewhere) {
		t.Errorf("a call whose work is elsewhere gave %t, %v", recorded, err)
	}
	if isNew, _, err := use(other, 2, 2); !isNew || err != nil {
		t.Errorf("its ticket then gave %t, %v", isNew, err)
	}
	db.Restart()
	if isNew, recorded, err := use(open(t, db.DSN, mysql.NoHandler), 3, 1); isNew || recorded || err != nil {
		t.Errorf("after a crash, a used ticket gave %t, %t, %v", isNew, recorded, err)
	}
}

func TestACallWhoseWorkIsElsewhereKeepsItsTicket(t *testing.T) {
	if !isMySQL {
		t.Skip("in MariaDB no ticket goes with an opening")
	}
	dialect.ACallWhoseWorkIsElsewhereKeepsItsTicket(t)
}
