package sqltest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// p4 is how soon locks must be released.
const p4 = 5 * time.Second

// APartIsFinishedSoonAfterAFailoverFromASilentServer has the old primary lose power while the store is busy, so
// that every connection is left with a call that gets no answer. New connections reach a server that has all the data.
func (d *Dialect) APartIsFinishedSoonAfterAFailoverFromASilentServer(t *testing.T) {
	db := d.Database(t)
	store, proxy := db.Proxied()
	ctx, stop := context.WithCancel(t.Context())
	var busy sync.WaitGroup
	defer busy.Wait()
	defer stop()
	defer proxy.HangUp()
	var reviews atomic.Int64
	for range 20 {
		busy.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _ = store.Held(ctx)
				reviews.Add(1)
			}
		})
	}
	Check(t, store.Prepare(ctx, req))
	Eventually(t, "the store has been in use", func() bool { return reviews.Load() >= 60 })

	proxy.Silence()
	if took := Took(time.Minute, func() bool { return store.Commit(ctx, req.Part) == nil }); took > p4 {
		t.Errorf("the new primary answered at once, and the part stayed held for %v", took)
	}
	db.WantTotal(1)
}

// TheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn has a replica die while its handler is in a slow statement. Another
// replica is running, and reviews the store. A machine that loses power does not even close its connections.
func (d *Dialect) TheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn(t *testing.T) {
	// MariaDB's SLEEP() would notice by itself that its client has gone.
	slow := d.Among(`SELECT pg_sleep(60)`, `SELECT SUM(a.seq ^ b.seq) FROM seq_1_to_1000000 a, seq_1_to_1000000 b`, `SELECT BENCHMARK(1e12, RAND())`)
	running := d.Either(`SELECT COUNT(*) FROM pg_stat_activity WHERE state = 'active' AND query`, `SELECT COUNT(*) FROM information_schema.processlist WHERE SUBSTRING_INDEX(info, ' FOR ', -1)`) + ` = '` + slow + `'`
	for name, die := range map[string]func(*localdb.Proxy){"killed": (*localdb.Proxy).HangUp, "without power": (*localdb.Proxy).Silence} {
		t.Run(name, func(t *testing.T) {
			db, ctx := d.Database(t), t.Context()
			dying, proxy := db.Proxied()
			survivor := db.Store()
			vote := Go(func() error { return dying.Prepare(context.WithValue(ctx, hangKey{}, slow), req) })
			Eventually(t, "the statement runs", func() bool { return db.Number(running) > 0 })
			proxy.Redirect(localdb.Address{Kind: d.Kind, Dir: t.TempDir()})
			die(proxy)

			next := Request(2, "k")
			took := Took(15*time.Second, func() bool {
				_, _ = survivor.Held(ctx)
				return survivor.Prepare(ctx, next) == nil
			})
			if took > p4 {
				t.Errorf("the row was still locked %v after its replica had died", took)
			}
			proxy.HangUp()
			<-vote
			Check(t, survivor.Abort(ctx, next.Part))
		})
	}
}

// APartIsFinishedWhileMaintenanceWaitsForIt has VACUUM FULL or OPTIMIZE TABLE wait for a held part whose replica has died. Whatever
// reads that table then waits too. A successor must find the part in a review, and finish it.
func (d *Dialect) APartIsFinishedWhileMaintenanceWaitsForIt(t *testing.T) {
	d.underMaintenance(t, func(t *testing.T, db *Database, successor Store) {
		ctx := t.Context()
		took := Took(8*time.Second, func() bool {
			if _, err := successor.Identity(ctx, 2); err != nil {
				return false
			}
			_ = successor.Forget(ctx, []keelwright.Epoch{{Series: 1, Number: 1}})
			held, _ := successor.Held(ctx)
			return slices.Contains(held, req.Part) && successor.Commit(ctx, req.Part) == nil
		})
		if took > p4 {
			t.Fatalf("the part and the maintenance had waited for each other for %v", took)
		}
		db.WantTotal(1)
	})
}

// APartIsRecoveredWhileMaintenanceWaitsForIt is the same, but the acceptors need the service's help to decide.
func (d *Dialect) APartIsRecoveredWhileMaintenanceWaitsForIt(t *testing.T) {
	d.underMaintenance(t, func(t *testing.T, _ *Database, successor Store) {
		ctx, stop := context.WithTimeout(t.Context(), p4)
		defer stop()
		Check(t, raises(ctx, successor))
		// The rollback lets the maintenance take its table, which can fail the rest of that call. It is then made again.
		for err := aborts(ctx, successor); err != nil; err = aborts(ctx, successor) {
			if ctx.Err() != nil {
				t.Fatal(err)
			}
		}
	})
}

// APartIsFinishedWhileOthersWaitForMaintenanceToo has a second session of maintenance queue behind an inspection. The
// acceptors ask about other parts meanwhile, and those calls wait for it.
func (d *Dialect) APartIsFinishedWhileOthersWaitForMaintenanceToo(t *testing.T, others int) {
	db := d.Database(t)
	defer db.maintain("keelwright_fence", false)()
	successor := db.replica()
	ctx, cancel := context.WithCancel(t.Context())
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer cancel()
	waiting.Go(func() { _ = successor.Abort(ctx, Request(99, "k").Part) })
	time.Sleep(300 * time.Millisecond)
	waiting.Go(func() { _, _ = db.ExecContext(ctx, d.Either(`VACUUM FULL `, `OPTIMIZE TABLE `)+"keelwright_register") })
	time.Sleep(300 * time.Millisecond)
	for n := range uint32(others) {
		waiting.Go(func() { _, _ = successor.Recover(ctx, Request(100+n, "k").Part, ballot) })
	}
	time.Sleep(1500 * time.Millisecond)
	soon, stop := context.WithTimeout(ctx, p4)
	defer stop()
	Check(t, successor.Commit(soon, req.Part))
}

// AReviewGivesWayToMaintenanceThatBeginsDuringIt holds a review up at its floors, until maintenance waits for a part.
// Only the next review would list that part.
func (d *Dialect) AReviewGivesWayToMaintenanceThatBeginsDuringIt(t *testing.T) {
	db, ctx := d.Database(t), t.Context()
	dead, store := db.replica(), db.replica()
	Check(t, errors.Join(prepares(ctx, dead), dead.Close(), store.Forget(ctx, Above)))
	time.Sleep(300 * time.Millisecond) // for the server to see that the connection has ended
	gate, err := db.BeginTx(ctx, nil)
	Check(t, err)
	_, err = gate.Exec(`SELECT * FROM keelwright_floor FOR UPDATE`)
	Check(t, err)
	soon, stop := context.WithTimeout(ctx, p4+time.Second)
	defer stop()
	review := Go(func() error { return store.Forget(soon, Above) })
	time.Sleep(200 * time.Millisecond)
	maintenance := Go(func() error {
		_, err := db.ExecContext(ctx, d.Either(`VACUUM FULL `, `OPTIMIZE TABLE `)+"keelwright_fence")
		return err
	})
	time.Sleep(400 * time.Millisecond)
	_ = gate.Rollback() // if that fails, so has the session with the lock
	if err := <-review; soon.Err() != nil {
		t.Errorf("the review waited for the maintenance: %v", err)
	}
	Check(t, errors.Join(aborts(ctx, store), <-maintenance))
}

// underMaintenance runs a test for each table that a held part keeps locked. MariaDB names work otherwise than a whole part.
func (d *Dialect) underMaintenance(t *testing.T, test func(_ *testing.T, _ *Database, successor Store)) {
	for name := range strings.SplitSeq(d.Either("keelwright_fence keelwright_floor", "keelwright_fence keelwright_fence,work keelwright_work,work"), " ") {
		t.Run(name, func(t *testing.T) {
			db := d.Database(t)
			defer db.maintain(strings.CutSuffix(name, ",work"))()
			ctx, cancel := context.WithTimeout(t.Context(), p4)
			defer cancel()
			successor, err := d.Open(ctx, db.DSN)
			Check(t, err)
			defer successor.Close()
			test(t, db, successor)
		})
	}
}

// maintain has a replica hold a part and die, and returns once maintenance of a table waits for that.
func (db *Database) maintain(table string, isWork bool) (cancel func()) {
	t, d := db.t, db.dialect
	first := db.replica()
	_, err := first.Identity(t.Context(), 1)
	if isWork {
		work := beginWork(t, first.(keelwright.WorkStore), 1, "desk")
		Check(t, errors.Join(work.Call(t.Context(), listed), work.Prepare(t.Context(), listed)))
	} else {
		Check(t, prepares(t.Context(), first))
	}
	Check(t, errors.Join(err, first.Close()))
	time.Sleep(300 * time.Millisecond) // for the server to see that the connection has ended
	done := Go(func() error {
		_, err := db.Exec(d.Either(`VACUUM FULL `, `OPTIMIZE TABLE `) + table)
		return err
	})
	waiter := d.Either(`SELECT COALESCE(MAX(pid), 0) FROM pg_stat_activity WHERE query LIKE 'VACUUM FULL%' AND wait_event_type = 'Lock'`,
		d.Maintainer(table))
	Eventually(t, "the maintenance waits", func() bool { return db.Number(waiter) > 0 })
	return func() {
		_, _ = db.Exec(fmt.Sprintf(d.Either(`SELECT pg_cancel_backend(%d)`, `KILL %d`), db.Number(waiter))) // fails if it has ended
		<-done
	}
}

// NoVoteRestsOnAServerThatHasStoppedFlushing changes a setting that Open would refuse, as a failover to a standby that is
// tuned for speed might, or a restart that forgets a SET GLOBAL.
func (d *Dialect) NoVoteRestsOnAServerThatHasStoppedFlushing(t *testing.T) {
	db, ctx := d.Private(t), t.Context()
	store, fix := db.replica(), d.Either("SET fsync = on", "innodb_flush_log_at_trx_commit = 1")
	set := func(on int) {
		db.Do(fmt.Sprintf(d.Either(`ALTER SYSTEM SET fsync = %d`, `SET GLOBAL innodb_flush_log_at_trx_commit = %d`), on), d.Either(`SELECT pg_reload_conf()`, `DO 0`))
		Eventually(t, "the setting is in force", func() bool {
			return db.Number(d.Either(`SELECT current_setting('fsync')::bool::int`, `SELECT @@innodb_flush_log_at_trx_commit`)) == int64(on)
		})
	}
	early, late := Request(1, "a"), Request(2, "b")
	Check(t, store.Prepare(ctx, early))
	work := beginWork(t, store.(keelwright.WorkStore), 1, "desk")
	set(0)
	workErr := work.Prepare(ctx, Request(3, ""))
	_, heldErr := store.Held(ctx)
	_, vetoErr := store.Recover(ctx, Request(4, "").Part, none)
	for name, err := range map[string]error{"Work.Prepare": workErr, "Held": heldErr, "Recover": vetoErr,
		"Prepare": store.Prepare(ctx, late), "a repeat": store.Prepare(ctx, early), "Commit": store.Commit(ctx, early.Part), "Forget": store.Forget(ctx, nil)} {
		if err == nil || !strings.Contains(err.Error(), fix) {
			t.Errorf("on a server that does not flush, %s = %v", name, err)
		}
	}
	_ = store.Abort(ctx, late.Part) // cannot be reported as done, but must free the row
	db.Do(d.Either(`SET lock_timeout = '10s'; `, ``) + `INSERT INTO counts VALUES ('yard/b', 0)`)
	set(1)
	Check(t, errors.Join(store.Prepare(ctx, late), store.Commit(ctx, late.Part), store.Commit(ctx, early.Part)))
	db.WantTotal(2)
}
