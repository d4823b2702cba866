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
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// A narrowStore begins 50 transactions a second, so that it can be overloaded with little CPU.
type narrowStore struct {
	*embedded.DB
	turns <-chan time.Time
}

func (s narrowStore) awaitTurn(ctx context.Context) error {
	select {
	case <-s.turns:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s narrowStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if err := s.awaitTurn(ctx); err != nil {
		return nil, err
	}
	return s.DB.Begin(ctx, service, info)
}

func (s narrowStore) Prepare(ctx context.Context, req keelwright.Request) error {
	if err := s.awaitTurn(ctx); err != nil {
		return err
	}
	return s.DB.Prepare(ctx, req)
}

// For four seconds, twenty clients offer eight times what the service can do. Without keys, every call is answered within four seconds.
func TestAnOverloadOfKeyedCallsIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	const offered = 1600
	cluster := keelwrighttest.New(t)
	cluster.Serve(narrowStore{openVessel(t), time.Tick(20 * time.Millisecond)}, "vessel")
	clients, pace := dialMany(cluster, 20), time.Tick(4*time.Second/offered)
	var calls sync.WaitGroup
	var late atomic.Int64
	for n := range offered {
		<-pace
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second) // one to wait for room, and five for an outcome
			defer cancel()
			_, err := clients[n%len(clients)].Exec(ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", fmt.Sprint("order-", n)))
			if err != nil && ctx.Err() != nil {
				late.Add(1)
			}
		})
	}
	if calls.Wait(); late.Load() > 0 {
		t.Errorf("%d of %d calls were neither refused nor decided within six seconds", late.Load(), offered)
	}
}

func TestJoinedCallsPassTheirServicesLimit(t *testing.T) {
	t.Parallel()
	service, err := keelwright.Start(t.Context(), keelwrighttest.New(t).ServiceProfile("vessel"), openVessel(t))
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	for n := range 1 << 14 {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, call, err := service.Join(ctx, "vessel", keelwright.WorkInfo{Name: [16]byte{byte(n), byte(n >> 8)}, Client: "desk", First: true}, 0)
		if err == nil {
			defer call.End(nil) // on a slow machine these calls outlast their leases, which lowers the limit
		}
		if cancel(); errors.Is(err, keelwright.ErrNoRoom) {
			return
		}
	}
	t.Error("the service opened work for every call, though none was prepared")
}

func dialMany(cluster *keelwrighttest.Cluster, n int) (clients []*keelwright.Client) {
	profile := cluster.ClientProfile("desk")
	for range n {
		clients = append(clients, cluster.Dial(profile))
	}
	return clients
}
