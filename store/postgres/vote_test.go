package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
	"github.com/keelwright/keelwright/store/postgres"
)

// A joiner is some work, with an application that has joined it.
type joiner struct {
	keelwright.Work
	*sqlwork.Guest
	t *testing.T
	n uint32
}

func newJoiner(t *testing.T, store *postgres.Store, n uint32) joiner {
	work, err := store.Begin(t.Context(), "yard", keelwright.WorkInfo{Name: [16]byte{byte(n)}, Joined: true})
	sqltest.Check(t, err)
	t.Cleanup(work.Discard)
	guest, err := sqlwork.NewGuest(t.Context(), nil, work)
	sqltest.Check(t, err)
	return joiner{work, guest, t, n}
}

func (j joiner) exec(statement string) error {
	return j.Run(statement, func(ctx context.Context, conn *sql.Conn) error {
		_, err := conn.ExecContext(ctx, statement)
		return err
	})
}

// commit votes, and commits the part if that was for it.
func (j joiner) commit(store *postgres.Store) error {
	req := sqltest.Request(j.n, "")
	if err := j.Prepare(j.t.Context(), req); err != nil {
		return err
	}
	return store.Commit(j.t.Context(), req.Part)
}

// Works vote in the order in which they began, and the second takes the lock either before the first votes or after.
func TestALockForTheSessionIsRefusedWhoeverElseVotes(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	store := open(t, db.DSN, count)
	for i, when := range []string{"before", "after"} {
		var works [3]joiner
		for n := range works {
			works[n] = newJoiner(t, store, uint32(3*i+n))
			sqltest.Check(t, works[n].exec(fmt.Sprintf(`INSERT INTO counts VALUES ('%s %d', 1)`, when, n)))
		}
		steps := []func() error{func() error { return works[1].exec(`SELECT pg_advisory_lock(5)`) }, func() error { return works[0].commit(store) }}
		sqltest.Check(t, errors.Join(steps[i](), steps[1-i]()))
		if err := works[1].commit(store); err == nil || !strings.Contains(err.Error(), "pg_advisory_xact_lock") {
			t.Errorf("a lock that was taken %s another's vote: %v", when, err)
		}
		sqltest.Check(t, works[2].commit(store))
	}
	db.WantTotal(4)
}

// A roster that is too long for its part's name takes the same path as work that is checked after its prepare.
func TestVotesWithLongRostersShareAReadingOfTheLocks(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	store := open(t, db.DSN, count)
	var works []joiner
	for n, statement := range []string{`SELECT pg_advisory_xact_lock(6)`, `SELECT 1`, `SELECT pg_advisory_lock(7)`} {
		works = append(works, newJoiner(t, store, uint32(n)))
		sqltest.Check(t, works[n].exec(statement))
	}
	vote := func(j joiner) error {
		req := sqltest.Request(j.n, "")
		req.Roster = make([]byte, 200)
		return errors.Join(j.Prepare(t.Context(), req), store.Abort(t.Context(), req.Part))
	}
	if sqltest.Check(t, errors.Join(vote(works[0]), vote(works[1]))); !store.HasSparedAVote() {
		t.Error("the second vote has read the locks again")
	}
	if err := vote(works[2]); err == nil || !strings.Contains(err.Error(), "pg_advisory_xact_lock") {
		t.Errorf("a lock for the session: %v", err)
	}
}

func TestTheLastTransactionEndsAsAtACommit(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	store := open(t, db.DSN, count)

	readOnly := newJoiner(t, store, 1)
	sqltest.Check(t, errors.Join(readOnly.exec(`INSERT INTO counts VALUES ('a', 1)`), readOnly.Begin(false), readOnly.exec(`SET TRANSACTION READ ONLY`), readOnly.End(true)))
	_, _, err := readOnly.Claim(t.Context(), keelwright.ClaimKey{1}, nil)
	sqltest.Check(t, errors.Join(err, readOnly.commit(store)))

	unclaimed := newJoiner(t, store, 2)
	sqltest.Check(t, errors.Join(unclaimed.Begin(true), unclaimed.exec(`SELECT 1`), unclaimed.End(true), unclaimed.commit(store)))

	failed := newJoiner(t, store, 3)
	sqltest.Check(t, errors.Join(failed.Begin(false), failed.exec(`INSERT INTO counts VALUES ('b', 10)`)))
	if failed.exec(`SELECT 1 / 0`) == nil || failed.End(true) == nil {
		t.Error("a transaction that had failed was committed")
	}
	sqltest.Check(t, failed.commit(store))
	db.WantTotal(1)
}

func TestARollbackUndoesNeitherAClaimNorAStepBeforeIt(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	store := open(t, db.DSN, count)
	for n, before := range []func(joiner) error{
		func(j joiner) error { _, _, err := j.Claim(t.Context(), keelwright.ClaimKey{1}, nil); return err },
		func(j joiner) error { return j.Call(t.Context(), sqltest.Request(0, "k")) },
	} {
		j := newJoiner(t, store, uint32(n))
		sqltest.Check(t, errors.Join(before(j), j.Begin(false), j.exec(`INSERT INTO counts VALUES ('b', 10)`), j.End(false), j.commit(store)))
	}
	if db.WantTotal(1); db.Number(`SELECT count(*) FROM keelwright_claim`) != 1 {
		t.Error("the claim is gone")
	}
}

// The store has statements of its own prepared on the connection.
func TestAStoreGoesOnAfterAHandlerHasDroppedThePreparedStatements(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	db.Do(`CREATE PROCEDURE tidy() LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL; END'`)
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		_, err := tx.Exec(ctx, string(req.Payload))
		return err
	}, postgres.WithConnections(1))
	var votes []error
	for n, statement := range []string{`SELECT 1`, `CALL tidy()`, `SELECT 1`, `SELECT 1`} {
		req := sqltest.Request(uint32(n), statement)
		votes = append(votes, store.Prepare(t.Context(), req))
		sqltest.Check(t, store.Abort(t.Context(), req.Part))
	}
	sqltest.Check(t, errors.Join(votes[0], votes[3]))

	for n := range uint32(2) {
		j := newJoiner(t, store, 10+n)
		sqltest.Check(t, errors.Join(j.exec(`DEALLOCATE ALL`), j.commit(store)))
	}
}
