package keelwrighttest_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// A crowdedStore has no room for anything, until it has turned away so many lookups.
type crowdedStore struct {
	*embedded.DB
	lookups *atomic.Int32
}

func (s crowdedStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if s.lookups.Load() <= 0 {
		return s.DB.Begin(ctx, service, info)
	}
	if info.OnlyReadsClaims {
		s.lookups.Add(-1)
	}
	return nil, keelwright.ErrNoRoom
}

func TestARepeatedKeyIsAnsweredThoughItsStoreIsBusyForAMoment(t *testing.T) {
	t.Parallel()
	cluster, store := keelwrighttest.New(t), crowdedStore{openVessel(t), new(atomic.Int32)}
	cluster.Serve(store, "vessel")
	client, ops, key := cluster.Client(), []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", "order-1")
	first, err := client.Exec(patiently(t), ops, key, keelwright.ReadYourWrites())
	if err != nil {
		t.Fatal(err)
	}
	store.lookups.Store(12) // more than a store that has failed is allowed
	if again, err := client.Exec(patiently(t), ops, key); err != nil || again.ID != first.ID {
		t.Errorf("the repeat returned %v, %v; want the first commit, %v", again.ID, err, first.ID)
	}
}

// A gatedStore keeps lookups waiting, as for a connection, until its gate is opened. If it is full, it turns all other work away until then.
type gatedStore struct {
	*embedded.DB
	full    bool
	gate    chan struct{}
	waiting atomic.Int32
	crowd   chan struct{} // is sent to when several lookups wait at once
}

func (s *gatedStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	select {
	case <-s.gate:
	default:
		if info.OnlyReadsClaims {
			s.awaitGate(ctx)
		}
		if s.full {
			return nil, keelwright.ErrNoRoom
		}
	}
	return s.DB.Begin(ctx, service, info)
}

func (s *gatedStore) awaitGate(ctx context.Context) {
	defer s.waiting.Add(-1)
	if s.waiting.Add(1) > 1 {
		select {
		case s.crowd <- struct{}{}:
		default:
		}
	}
	select {
	case <-s.gate:
	case <-ctx.Done():
	}
}

// user-25009. Each call fails, and asks whether its key has committed. In the control the store has room, and the calls fail by themselves.
func TestQuestionsAboutKeysDoNotCrowdAFullStore(t *testing.T) {
	t.Parallel()
	const calls = 20
	for _, full := range []bool{false, true} {
		cluster, store := keelwrighttest.New(t), &gatedStore{DB: openVessel(t), full: full, gate: make(chan struct{}), crowd: make(chan struct{}, 1)}
		cluster.Serve(store, "vessel")
		client, ops, failures := cluster.Client(), []keelwright.Op{{Service: "vessel"}}, make(chan error, calls)
		for i := range calls {
			go func() {
				var err error
				if key := keelwright.Key("vessel", fmt.Sprint("order-", i)); full {
					_, err = client.Exec(patiently(t), ops, key)
				} else {
					_, err = client.Run(patiently(t), func(context.Context) error { return errors.New("sold out") }, key)
				}
				failures <- err
			}()
		}
		crowded, shed := false, 0
		for !crowded && shed < calls-1 {
			select {
			case <-store.crowd:
				crowded = true
			case err := <-failures:
				if shed++; !errors.Is(err, keelwright.ErrUnknown) {
					t.Errorf("a call whose key nobody has looked up returned %v", err)
				}
			}
		}
		close(store.gate)
		for range calls - shed {
			<-failures
		}
		if crowded == full {
			t.Errorf("whether the store is full is %t, and so is whether several questions wait for it", full)
		}
		if _, err := client.Exec(patiently(t), ops, keelwright.Key("vessel", "order-0")); err != nil {
			t.Errorf("once the store has room: %v", err)
		}
	}
}
