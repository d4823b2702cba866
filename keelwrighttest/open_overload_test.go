package keelwrighttest_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
)

func order(ctx context.Context, client *keelwright.Client, n int) error {
	_, err := client.Exec(ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", fmt.Sprint("order-", n)))
	return err
}

// For two seconds, twenty clients offer eight times what the service can do.
func TestAKeyedCallThatFindsNoRoomFailsWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	knownbug.MayFail(t, "stress-1001")
	const offered = 800
	cluster := keelwrighttest.New(t)
	cluster.Serve(narrowStore{openVessel(t), time.Tick(20 * time.Millisecond)}, "vessel")
	clients, pace := dialMany(cluster, 20), time.Tick(2*time.Second/offered)
	var calls sync.WaitGroup
	var late atomic.Int64
	for n := range offered {
		<-pace
		calls.Go(func() {
			if began := time.Now(); order(t.Context(), clients[n%len(clients)], n) != nil && time.Since(began) > 2*time.Second {
				late.Add(1)
			}
		})
	}
	if calls.Wait(); late.Load() > 0 {
		t.Errorf("%d of %d calls took over two seconds to fail", late.Load(), offered)
	}
}

// A service is offered four fifths of what it can do, and its store stalls for five seconds. Callers repeat a call whose outcome is unknown.
func TestNoCallIsTurnedAwayFiveSecondsAfterAStall(t *testing.T) {
	t.Parallel()
	knownbug.MayFail(t, "core-4403")
	const stall, recovery = 5 * time.Second, 5 * time.Second
	cluster, turns := keelwrighttest.New(t), make(chan time.Time)
	cluster.Serve(narrowStore{openVessel(t), turns}, "vessel")
	clients, back := dialMany(cluster, 2), time.Now().Add(stall)
	ctx, cancel := context.WithDeadline(t.Context(), back.Add(recovery+3*time.Second))
	defer cancel()
	var calls sync.WaitGroup
	calls.Go(func() {
		time.Sleep(stall)
		for tick := time.Tick(20 * time.Millisecond); ctx.Err() == nil; {
			select {
			case turns <- <-tick:
			case <-ctx.Done():
			}
		}
	})
	var failed atomic.Int64
	for n, pace := 0, time.Tick(25*time.Millisecond); ctx.Err() == nil; n++ {
		<-pace
		calls.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				began := time.Now()
				err := order(ctx, clients[n%len(clients)], n)
				if err != nil && ctx.Err() == nil && began.Sub(back) > recovery {
					failed.Add(1)
				}
				if !errors.Is(err, keelwright.ErrUnknown) {
					return
				}
			}
		})
	}
	if calls.Wait(); failed.Load() > 0 {
		t.Errorf("%d calls failed that began over five seconds after the stall", failed.Load())
	}
}
