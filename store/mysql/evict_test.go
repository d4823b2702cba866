package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// The server stalls for two seconds when kills of sleeping sessions coincide. After the vote
// deadline of three, that is more than the five for which a lock may be held.
func TestHandlersThatAreEvictedTogetherLoseTheirLocksAtOnce(t *testing.T) {
	const rounds, handlers, sleep, stall = 20, 8, `SELECT SLEEP(60)`, 2 * time.Second
	db, ctx := dialect.Database(t), t.Context()
	hang := func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		if err := count(ctx, tx, req); err != nil {
			return err
		}
		_, err := tx.ExecContext(context.Background(), sleep)
		return err
	}
	replicas := []*mysql.Store{open(t, db.DSN, hang), open(t, db.DSN, hang)}
	for round := range rounds {
		var prepares, evictions sync.WaitGroup
		evict := make(chan struct{})
		for i := range handlers {
			store, req := replicas[i%len(replicas)], sqltest.Request(uint32(round*handlers+i), fmt.Sprint(round, "-", i))
			returned := make(chan struct{})
			prepares.Go(func() { _ = store.Prepare(ctx, req); close(returned) })
			evictions.Go(func() {
				for <-evict; !store.Evict(req.Part); {
					select {
					case <-returned:
						return
					case <-time.After(100 * time.Millisecond):
					}
				}
			})
		}
		sqltest.Eventually(t, "the handlers hang", func() bool {
			return db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'User sleep'`) == handlers
		})
		began := time.Now()
		close(evict)
		evictions.Wait()
		prepares.Wait()
		db.Do(`SELECT COUNT(*) FROM counts FOR UPDATE`)
		if took := time.Since(began); took >= stall {
			t.Fatalf("in round %d the locks lasted %v longer", round, took)
		}
	}
}

// Other programs' sleeps can stall a kill all the same, so the store does not wait for the vote deadline. In
// the control the handler is as slow, but not in SLEEP().
func TestAHandlerThatSleepsIsEvictedBeforeTheVoteDeadline(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) (err error) {
		if err = count(ctx, tx, req); err == nil && string(req.Payload) != "slow" {
			_, err = tx.ExecContext(context.Background(), `SELECT SLEEP(8)`)
			return err
		}
		for range 28 {
			time.Sleep(100 * time.Millisecond)
			err = errors.Join(err, count(ctx, tx, req))
		}
		return err
	})
	work, err := store.Begin(ctx, "yard", keelwright.WorkInfo{})
	sqltest.Check(t, err)
	defer work.Discard()
	slow := sqltest.Go(func() error { return store.Prepare(ctx, sqltest.Request(1, "slow")) })
	vote := sqltest.Go(func() error { return store.Prepare(ctx, sqltest.Request(2, "part")) })
	step := sqltest.Go(func() error { return work.Call(ctx, sqltest.Request(3, "step")) })
	began := time.Now()
	if voteErr, stepErr := <-vote, <-step; voteErr == nil || stepErr == nil {
		t.Errorf("the sleepers returned %v and %v", voteErr, stepErr)
	}
	db.Do(`INSERT INTO counts VALUES ('yard/part', 1), ('yard/step', 1)`) // waits for the locks
	if took := time.Since(began); took > 5*time.Second {
		t.Errorf("the locks lasted %v", took)
	}
	sqltest.Check(t, <-slow)
}
