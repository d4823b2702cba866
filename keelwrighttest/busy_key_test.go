package keelwrighttest_test

import (
	"context"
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
