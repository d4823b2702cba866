package sqltest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// CallersWhoWantTheSameRowsAllCommit has sixteen callers book one row at each of two services.
func (d *Dialect) CallersWhoWantTheSameRowsAllCommit(t *testing.T) {
	const callers, each = 16, 3
	d = d.AsService()
	ops := []keelwright.Op{{Service: "port", Payload: []byte("k")}, {Service: "yard", Payload: []byte("k")}}
	whole := func(ctx context.Context, c *keelwright.Client) error {
		_, err := c.Commit(ctx, ops...)
		return err
	}
	inSteps := func(ctx context.Context, c *keelwright.Client) error {
		_, err := c.Run(ctx, func(ctx context.Context) (err error) {
			for i := 0; i < len(ops) && err == nil; i++ {
				_, err = keelwright.Step(ctx, ops[i].Service, ops[i].Payload)
			}
			return err
		})
		return err
	}
	for name, book := range map[string]func(context.Context, *keelwright.Client) error{"whole": whole, "in steps": inSteps} {
		for _, processes := range []int{1, callers} {
			t.Run(fmt.Sprint(name, " from ", processes), func(t *testing.T) {
				db, cluster := d.Database(t), keelwrighttest.New(t)
				cluster.Serve(db.Store(), "port")
				other := d.Database(t)
				cluster.Serve(other.Store(), "yard")
				clients := make([]*keelwright.Client, processes)
				for i := range clients {
					clients[i] = cluster.Dial(cluster.ClientProfile(fmt.Sprint("desk", i)))
				}
				var all sync.WaitGroup
				var refusals atomic.Int64
				for n := range callers {
					all.Go(func() {
						for range each {
							err := book(t.Context(), clients[n%processes])
							for errors.Is(err, keelwright.ErrRefused) && refusals.Add(1) < callers*each { // on a slow machine the queue outlasts a caller's wait
								err = book(t.Context(), clients[n%processes])
							}
							if err != nil {
								t.Error(err)
							}
						}
					})
				}
				if all.Wait(); !t.Failed() {
					const total = `SELECT coalesce(sum(n), 0) FROM counts`
					Eventually(t, "every booking is in both services", func() bool { return db.Number(total) == callers*each && other.Number(total) == callers*each })
				}
			})
		}
	}
}
