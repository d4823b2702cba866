package mysql_test

import (
	"context"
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
