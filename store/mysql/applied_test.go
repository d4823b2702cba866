package mysql_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// The primary is sent the same acknowledgements in every case. The service's user has only the guide's grants.
func TestNoVoteRestsOnAStandbyThatCouldLoseIt(t *testing.T) {
	t.Parallel()
	pair, ctx := dialect.Pair(t), t.Context()
	db := pair.Database(t)
	standby := pair.Promoted(db)
	db.Do(`SET GLOBAL binlog_format = ROW`)
	store := open(t, asUser(db, "clerk", append(requiredGrants(db), seesStandbys())...), count)
	filter := func(tables string) []string {
		return []string{`STOP SLAVE`, fmt.Sprintf(either(`SET GLOBAL replicate_ignore_table = '%s'`, `CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (%s)`), tables), `START SLAVE`}
	}
	onStandby := func(statements []string) {
		for _, statement := range statements {
			standby.Do(say(statement))
		}
	}
	cases := []struct {
		says         string
		harm, repair []string
	}{
		{"SQL thread has stopped", []string{`STOP SLAVE SQL_THREAD`}, []string{`START SLAVE SQL_THREAD`}},
		{"replicate_ignore_table", filter(db.Name() + ".counts"), filter("")},
		{"sync_relay_log = 1", []string{`SET GLOBAL sync_relay_log = 10000`}, []string{`SET GLOBAL sync_relay_log = 1`}},
		{"innodb_flush_log_at_trx_commit = 1", []string{`SET GLOBAL innodb_flush_log_at_trx_commit = 0`}, []string{`SET GLOBAL innodb_flush_log_at_trx_commit = 1`}},
	}
	for i, c := range cases {
		refused, control := sqltest.Request(uint32(2*i), "refused"), sqltest.Request(uint32(2*i+1), fmt.Sprint(i))
		onStandby(c.harm)
		sqltest.Eventually(t, "the store says "+c.says, func() bool {
			err := store.Prepare(ctx, refused)
			if err == nil {
				t.Fatalf("it voted prepared, and did not say %q", c.says)
			}
			return strings.Contains(err.Error(), c.says)
		})
		onStandby(c.repair)
		sqltest.Eventually(t, "it aborts the part", func() bool { return store.Abort(ctx, refused.Part) == nil })
		sqltest.Eventually(t, "it votes again", func() bool { return store.Prepare(ctx, control) == nil })
		sqltest.Eventually(t, "it commits", func() bool { return store.Commit(ctx, control.Part) == nil })
	}
	sqltest.Check(t, pair.FailOver())
	standby.WantTotal(int64(len(cases)))
}

func seesStandbys() string { return either("SLAVE MONITOR ON *.*", "REPLICATION CLIENT ON *.*") }

func TestOneListedStandbyIsNeededAndIsEnough(t *testing.T) {
	t.Parallel()
	pair, ctx, req := dialect.Pair(t), t.Context(), sqltest.Request(1, "k")
	db := pair.Database(t)
	db.Do(`DROP TABLE keelwright_standby`)
	fixes := wantRefusal(t, db.DSN, "keelwright_standby")
	list := func(dir string) {
		db.Do(fixes[0], strings.Replace(fixes[1], "HOST:PORT", filepath.Join(dir, "socket"), 1))
	}
	list(pair.Primary.Dir)
	list(filepath.Join(pair.Primary.Dir, "absent"))
	store := open(t, db.DSN, count)
	sqltest.Eventually(t, "the store says why neither counts", func() bool {
		err := store.Prepare(ctx, req)
		if err == nil {
			t.Fatal("it voted prepared")
		}
		return strings.Contains(err.Error(), "is the primary") && strings.Contains(err.Error(), "absent")
	})
	list(pair.Standby.Dir)
	sqltest.Eventually(t, "it votes", func() bool { return store.Prepare(ctx, req) == nil })
}

// The first session of a group that commits together waits for them all. The server counts a KILL as it begins, and this one then
// stalls in working out whom to kill. So when it ends that wait, it leaves no trace.
func TestAWaitForTheStandbyThatEndsUnseenGivesNoAnswer(t *testing.T) {
	onlyMariaDB(t, "way to end that wait")
	t.Parallel()
	pair, ctx := dialect.Pair(t), t.Context()
	db := pair.Database(t)
	store := open(t, db.DSN, count)
	gate, err := db.Conn(ctx)
	sqltest.Check(t, err)
	defer gate.Close()
	other, err := db.Conn(ctx)
	sqltest.Check(t, err)
	var id int
	sqltest.Check(t, errors.Join(other.QueryRowContext(ctx, `SELECT CONNECTION_ID()`).Scan(&id), gate.QueryRowContext(ctx, `SELECT GET_LOCK('gate', 0)`).Scan(new(int))))
	db.Do(`SET GLOBAL rpl_semi_sync_master_wait_point = AFTER_SYNC, GLOBAL binlog_commit_wait_count = 2, GLOBAL binlog_commit_wait_usec = 5000000`)
	sqltest.Check(t, pair.Cut())
	await := func(state string) {
		sqltest.Eventually(t, "a session's state is "+state, func() bool {
			return db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE state LIKE '`+state+`%'`) > 0
		})
	}
	sqltest.Go(func() error { _, err := db.ExecContext(ctx, `KILL QUERY ? * GET_LOCK('gate', 600)`, id); return err })
	await("User lock")
	sqltest.Go(func() error { _, err := other.ExecContext(ctx, change); return errors.Join(err, other.Close()) })
	await("Commit")
	answer := sqltest.Go(func() error { _, err := store.Held(ctx); return err })
	await("Waiting for semi-sync")

	sqltest.Check(t, gate.QueryRowContext(ctx, `SELECT RELEASE_LOCK('gate')`).Scan(new(int)))
	select {
	case err := <-answer:
		if err == nil {
			t.Fatal("the store answered while its standby was cut off")
		}
	case <-time.After(time.Second): // a slow machine can only make the test miss an answer
	}
	db.Do(`SET GLOBAL binlog_commit_wait_count = 0`)
	sqltest.Check(t, pair.Heal())
	sqltest.Eventually(t, "it answers again", func() bool { _, err := store.Held(ctx); return err == nil })
}

// After a switchover, each server has the other's last ticket. A new id stands for a second server that was started in the
// same second, since UUID_SHORT() has only that and the id's last byte.
func TestTheTicketsOfTwoServersLieFarApart(t *testing.T) {
	t.Parallel()
	db := dialect.Pair(t).Database(t)
	store := open(t, db.DSN, count)
	next := func(last int64) (ticket int64) {
		sqltest.Eventually(t, "the store writes a ticket", func() bool {
			_, _ = store.Held(t.Context()) // which fails once the standby follows another id
			return db.QueryRow(`SELECT count FROM keelwright_flush WHERE id = 1`).Scan(&ticket) == nil && ticket != last
		})
		return ticket
	}
	first := next(0)
	db.Do(`SET GLOBAL server_id = @@server_id + 256`)
	if second := next(first); max(first-second, second-first) < 1<<24 {
		t.Errorf("one of the tickets %d and %d would be taken to cover the other", first, second)
	}
}
