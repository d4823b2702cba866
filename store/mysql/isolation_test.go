package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// atOnce runs a statement that waits for locks as briefly as the server allows.
func atOnce(db *sqltest.Database, statement string) error {
	conn, err := db.Conn(context.Background())
	if err != nil {
		return err
	}
	defer conn.Close()
	return runLines(context.Background(), conn, sqltest.Request(0, "SET innodb_lock_wait_timeout = 0, lock_wait_timeout = 0\n"+statement))
}

// A handler reads something, and then counts in a transaction. That would have a snapshot of its own.
func TestAJoinedTransactionSeesWhatWasCommittedBeforeItBegan(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE customers (id INT PRIMARY KEY)`)
	db := serve(t, cluster, outside.DSN)
	var sold, soldLater int
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		err := db.QueryRowContext(ctx, `SELECT COUNT(*) FROM customers`).Scan(new(int))
		outside.Do(`REPLACE INTO counts VALUES ('a', 1)`)
		tx, beginErr := db.BeginTx(ctx, nil)
		if beginErr != nil {
			return beginErr
		}
		err = errors.Join(err, tx.QueryRow(`SELECT COUNT(*) FROM counts`).Scan(&sold))
		_ = atOnce(outside, `INSERT INTO counts VALUES ('b', 1)`)
		return errors.Join(err, tx.QueryRow(`SELECT COUNT(*) FROM counts`).Scan(&soldLater), tx.Commit())
	})
	if err != nil || sold != 1 || soldLater != 1 {
		t.Errorf("Run = %v, and its transaction counted %d and then %d, want 1 and 1", err, sold, soldLater)
	}
}

// Each client looks for a new key, and then inserts it. In a database of its own none would fail.
func TestWorkThatReadsBeforeItWritesCommitsAtTheDefaultLevel(t *testing.T) {
	const clients, each = 8, 40
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	var keys, failed atomic.Int64
	var running sync.WaitGroup
	for range clients {
		running.Go(func() {
			for range each {
				key := fmt.Sprintf("%05d", keys.Add(1))
				if _, err := client.Run(t.Context(), func(ctx context.Context) error {
					if err := db.QueryRowContext(ctx, `SELECT COUNT(*) FROM counts WHERE k = ?`, key).Scan(new(int)); err != nil {
						return err
					}
					time.Sleep(2 * time.Millisecond)
					_, err := db.ExecContext(ctx, `INSERT INTO counts VALUES (?, 1)`, key)
					return err
				}, keelwright.ReadYourWrites()); err != nil {
					failed.Add(1)
				}
			}
		})
	}
	running.Wait()
	t.Logf("%d failed", failed.Load())
	if outside.WantTotal(clients*each - failed.Load()); failed.Load() > clients*each/10 {
		t.Errorf("%d of %d transactions failed", failed.Load(), clients*each)
	}
}

func TestAPoolAtReadCommittedLocksNothingThatItOnlyReads(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db := serve(t, cluster, outside.DSN+atLevel("READ-COMMITTED"))
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		err := db.QueryRowContext(ctx, `SELECT COUNT(*) FROM counts`).Scan(new(int))
		insertErr := atOnce(outside, `REPLACE INTO counts VALUES ('a', 1)`)
		return errors.Join(err, insertErr)
	})
	sqltest.Check(t, err)
}

// beginJoined begins work in a store whose application has a pool at the server's default level.
func beginJoined(t *testing.T, store *mysql.Store, name byte) keelwright.Work {
	sqltest.Check(t, store.DB(nil).Close())
	work, err := store.Begin(t.Context(), "yard", keelwright.WorkInfo{Name: [16]byte{name}})
	sqltest.Check(t, err)
	t.Cleanup(work.Discard)
	return work
}

func TestWorkWhoseReadsLockKeepsOutOfTheStoresWay(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	store := open(t, db.DSN, count)
	works := []keelwright.Work{beginJoined(t, store, 1), beginJoined(t, store, 2), beginJoined(t, store, 3)}
	for i, work := range works {
		_, taken, err := work.Claim(ctx, keelwright.ClaimKey{byte(i)}, []byte("first"))
		if sqltest.Check(t, err); taken {
			t.Error("a new key was taken")
		}
	}
	first, second := sqltest.Request(1, "a"), sqltest.Request(2, "b")
	sqltest.Check(t, errors.Join(works[0].Prepare(ctx, first), works[1].Prepare(ctx, second), store.Commit(ctx, first.Part), store.Forget(ctx, sqltest.Above)))
	if value, taken, err := works[2].Claim(ctx, keelwright.ClaimKey{0}, nil); err != nil || !taken || string(value) != "first" {
		t.Errorf("Claim = %q, %v, %v; want the first one's", value, taken, err)
	}
	if works[2].Prepare(ctx, first) == nil {
		t.Error("a part below the floor was prepared again")
	}
	sqltest.Check(t, store.Abort(ctx, second.Part))
}

// The work has found that a voyage has no bookings, and cancels it.
func TestAJoinedCallKeepsItsGapsLockedUntilTheOutcome(t *testing.T) {
	for _, when := range []string{"before the vote", "after the vote", "after a clerk's vote"} {
		t.Run(when, func(t *testing.T) {
			db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "cancelled")
			db.Do(`CREATE TABLE bookings (id INT PRIMARY KEY)`)
			dsn := db.DSN
			if strings.Contains(when, "clerk") {
				dsn = asUser(db, db.Name(), requiredGrants(db)...)
			}
			store := open(t, dsn, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				return errors.Join(tx.QueryRowContext(ctx, `SELECT COUNT(*) FROM bookings FOR UPDATE`).Scan(new(int)), count(ctx, tx, req))
			})
			work := beginJoined(t, store, 1)
			if sqltest.Check(t, work.Call(ctx, req)); when != "before the vote" {
				sqltest.Check(t, work.Prepare(ctx, req))
				defer func() { sqltest.Check(t, store.Abort(ctx, req.Part)) }()
			}
			if err := atOnce(db, `INSERT INTO bookings VALUES (1)`); err == nil {
				t.Error("the voyage took a booking")
			}
		})
	}
}

func TestAConnectionThatHasRaisedItsIsolationLevelDoesNotJoin(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	conn, err := serve(t, cluster, outside.DSN+atLevel("READ-COMMITTED")).Conn(t.Context())
	sqltest.Check(t, err)
	defer conn.Close()
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} { // the second is a control
		_, err := conn.ExecContext(keelwright.Outside(t.Context()), `SET SESSION TRANSACTION ISOLATION LEVEL `+level)
		sqltest.Check(t, err)
		_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			_, err := conn.ExecContext(ctx, `DO 0`)
			return err
		})
		if (err == nil) != (level == "READ COMMITTED") {
			t.Errorf("at %s, Run = %v", level, err)
		}
	}
}

// The clerk may not choose how its session is logged.
func TestAStandbyIsNotSentTheStatementsOfWorkWhoseReadsLock(t *testing.T) {
	db, ctx := dialect.Pair(t).Database(t), t.Context()
	db.Do(`SET GLOBAL binlog_format = MIXED`) // as is MariaDB's default
	logged := func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
		return tx.QueryRowContext(ctx, `SELECT 1 FROM DUAL WHERE @@binlog_format = 'ROW'`).Scan(new(int))
	}
	sqltest.Check(t, beginJoined(t, open(t, db.DSN, logged), 1).Call(ctx, sqltest.Request(1, "")))

	store := open(t, asUser(db, "clerk", append(requiredGrants(db), seesStandbys())...), logged)
	sqltest.Check(t, store.DB(nil).Close())
	if _, err := store.Begin(ctx, "yard", keelwright.WorkInfo{}); !strings.Contains(fmt.Sprint(err), "set binlog_format = ROW") {
		t.Fatalf("Begin = %v", err)
	}
	db.Do(`SET GLOBAL binlog_format = ROW`)
	sqltest.Check(t, beginJoined(t, store, 2).Call(ctx, sqltest.Request(2, "")))
}

// Nothing tells the server that its log has a reader, which may be a replica for reports, or a later restore.
func TestAnAsynchronousStandbyIsNotStoppedByWorkWhoseReadsLock(t *testing.T) {
	pair, cluster := dialect.Pair(t), keelwrighttest.New(t)
	db := pair.Database(t)
	db.Do(say(`SET GLOBAL rpl_semi_sync_master_enabled = OFF`), `SET GLOBAL binlog_format = MIXED`)
	pool := serve(t, cluster, asUser(db, "clerk", requiredGrants(db)...))
	insert := func(ctx context.Context) error {
		_, err := pool.ExecContext(ctx, `INSERT INTO counts VALUES ('k', 1)`)
		return err
	}
	_, err := cluster.Client().Run(t.Context(), insert, keelwright.ReadYourWrites())
	if strings.Contains(fmt.Sprint(err), "set binlog_format = ROW") { // it may refuse
		db.Do(`SET GLOBAL binlog_format = ROW`)
		_, err = cluster.Client().Run(t.Context(), insert, keelwright.ReadYourWrites())
	}
	sqltest.Check(t, err)
	standby := pair.Promoted(db)
	sqltest.Eventually(t, "the standby has the row", func() bool { return standby.QueryRow(`SELECT n FROM counts`).Scan(new(int)) == nil })
}
