package postgres_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func TestAJoinedHandlerGoesOnWhileOrdinaryRequestsFillItsPool(t *testing.T) {
	updateTwice := func(t *testing.T, places int) {
		const update = `UPDATE seats SET n = n + 1`
		outside, cluster := dialect.Database(t), keelwrighttest.New(t)
		outside.Do(`CREATE TABLE seats AS SELECT 0 AS n`)
		db := serve(t, cluster, outside.DSN)
		db.SetMaxOpenConns(places)
		var ordinary sync.WaitGroup
		defer ordinary.Wait()
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			if err := exec(ctx, db, update); err != nil {
				return err
			}
			ordinary.Go(func() { _ = exec(keelwright.Outside(t.Context()), db, update) })
			for ctx.Err() == nil && outside.Number(`SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = '`+update+`'`) == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			return exec(ctx, db, update)
		}, keelwright.ReadYourWrites())
		sqltest.Check(t, err)
	}
	t.Run("control", func(t *testing.T) { updateTwice(t, 0) })
	t.Run("a pool of one", func(t *testing.T) {
		knownbug.Fails(t, "conn-31005")
		updateTwice(t, 1)
	})
}
