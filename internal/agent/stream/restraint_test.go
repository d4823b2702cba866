package stream_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// A crowdedStore has no room for work while it is full.
type crowdedStore struct {
	keelwright.WorkStore
	full  atomic.Bool
	asked atomic.Int32
}

func (s *crowdedStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if !info.OnlyReadsClaims && s.asked.Add(1) > 0 && s.full.Load() {
		return nil, keelwright.ErrNoRoom
	}
	return s.WorkStore.Begin(ctx, service, info)
}

func TestTheAgentItselfRefusesTheExcessOfABusyServiceAndNothingElse(t *testing.T) {
	echoing := func() keelwright.WorkStore {
		db, err := embedded.Open(t.TempDir(), func(_ context.Context, _ *embedded.Tx, req keelwright.Request) error {
			return req.SetResult(req.Payload)
		})
		check(t, err)
		t.Cleanup(func() { check(t, db.Close()) })
		return db
	}
	yard, vessel := &crowdedStore{WorkStore: echoing()}, echoing()
	cluster := keelwrighttest.New(t)
	cluster.Serve(yard, "yard")
	cluster.Serve(vessel, "vessel")
	socket, _ := serve(t, cluster)
	lib := connect(t, socket, nil)
	exec := func(service string, key *stream.Key) *stream.Error {
		return lib.Do(stream.Request{Op: "exec", Ops: []stream.Op{{Service: service}}, Key: key}, nil).Error
	}
	// Each of these has a place at the yard until its function returns.
	var within func(n int, then func())
	within = func(n int, then func()) {
		if n == 0 {
			then()
			return
		}
		returned := make(chan struct{})
		lib.Do(stream.Request{Op: "run", TimeoutMs: 60_000}, func(s *reference.Scope) error {
			defer close(returned)
			_, err := s.Step("yard", nil)
			within(n-1, then)
			return err
		})
		<-returned
	}

	keyed := stream.Request{Op: "exec", Ops: []stream.Op{{Service: "yard", Payload: []byte("slot 7")}}, Key: &stream.Key{Service: "vessel", Key: "old"}}
	first := lib.Do(keyed, nil)
	yard.full.Store(true)
	within(2, func() {
		if e := exec("yard", nil); e == nil || e.Kind != stream.Aborted {
			t.Errorf("after only two refusals, a transaction got %+v", e)
		}
	})
	for range 30 {
		exec("yard", nil)
	}
	within(2, func() {
		asked := yard.asked.Load()
		if e := exec("yard", nil); e == nil || e.Kind != stream.Refused || e.Cause != "busy" || e.Service != "yard" {
			t.Errorf("the excess got %+v", e)
		}
		if e := exec("yard", &stream.Key{Service: "vessel", Key: "k"}); e == nil || e.Kind != stream.Aborted || e.Cause != "busy" {
			t.Errorf("with a new key, it got %+v", e)
		}
		if again := lib.Do(keyed, nil); !again.Repeated || again.Tx != first.Tx || string(again.Values["yard"]) != "slot 7" {
			t.Errorf("with the key of %+v, it got %+v", first, again)
		}
		heedless := lib.Do(stream.Request{Op: "run"}, func(s *reference.Scope) error {
			_, _ = s.Step("yard", nil)
			_, err := s.Step("vessel", nil)
			return err
		})
		if e := heedless.Error; e == nil || e.Kind != stream.Aborted || e.Cause != "busy" || yard.asked.Load() != asked {
			t.Errorf("a function that ignored the refusal got %+v, and the yard was asked %d times", e, yard.asked.Load()-asked)
		}
		if e := exec("vessel", nil); e != nil {
			t.Errorf("a transaction of another service got %+v", e)
		}
	})
	if yard.full.Store(false); exec("yard", nil) != nil {
		t.Error("nothing commits once the yard has room again")
	}
}
