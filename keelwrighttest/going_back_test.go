package keelwrighttest_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// A replicated store is a primary and an asynchronous standby behind one address. Once the standby has stalled it gets nothing
// more, and the primary's marks stall too, so that only the last commits tell the two apart.
type replicated struct {
	keelwright.Store              // and none of its other interfaces
	DB               *embedded.DB // the primary
	t                *testing.T
	dir              string
	standby          *embedded.DB
	promoted         atomic.Bool
	marking          sync.RWMutex
}

func newReplicated(t *testing.T) *replicated {
	dir := t.TempDir()
	db := openVesselIn(t, dir)
	return &replicated{Store: db, DB: db, t: t, dir: dir}
}

// stall returns the function that lets the marks go on.
func (s *replicated) stall() (resume func()) {
	s.marking.Lock()
	dir := s.t.TempDir()
	if err := errors.Join(s.DB.Sync(s.t.Context()), snapshot(dir, s.dir)); err != nil {
		s.t.Fatal(err)
	}
	s.standby = openVesselIn(s.t, dir)
	return s.marking.Unlock
}

func (s *replicated) now() *embedded.DB {
	if s.promoted.Load() {
		return s.standby
	}
	return s.DB
}

// Identity does not pass on the primary's promise that it never goes back.
func (s *replicated) Identity(_ context.Context, fresh uint64) (uint64, error) {
	return s.DB.Identity(context.Background(), fresh)
}

func (s *replicated) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	if !s.marking.TryRLock() {
		return errors.New("not now")
	}
	defer s.marking.RUnlock()
	return s.now().Forget(ctx, floors)
}

func (s *replicated) Prepare(ctx context.Context, req keelwright.Request) error {
	return s.now().Prepare(ctx, req)
}

func (s *replicated) Commit(ctx context.Context, part keelwright.Part) error {
	return s.now().Commit(ctx, part)
}

func (s *replicated) Abort(ctx context.Context, part keelwright.Part) error {
	return s.now().Abort(ctx, part)
}

func (s *replicated) Confirm(ctx context.Context, part keelwright.Part) error {
	return s.now().Confirm(ctx, part)
}

func (s *replicated) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	return s.now().Recover(ctx, part, raise)
}

func (s *replicated) Held(ctx context.Context) ([]keelwright.Part, error) { return s.now().Held(ctx) }
func (s *replicated) Sync(ctx context.Context) error                      { return s.now().Sync(ctx) }

// start returns once the service is ready, or has stopped.
func start(t *testing.T, profile string, store keelwright.Store, opts ...keelwright.Option) (_ *keelwright.Service, refusal error) {
	t.Helper()
	ready, stopped := make(chan struct{}), make(chan error, 1)
	opts = append(opts, keelwright.WithTrace(keelwright.Trace{Ready: func() { close(ready) }}))
	service, err := keelwright.Start(patiently(t), profile, store, opts...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { service.Close() })
	go func() { stopped <- service.Wait() }()
	select {
	case <-ready:
		return service, nil
	case err := <-stopped:
		return service, err
	}
}

func mustStart(t *testing.T, profile string, store keelwright.Store, opts ...keelwright.Option) *keelwright.Service {
	t.Helper()
	service, err := start(t, profile, store, opts...)
	if err != nil {
		t.Fatal(err)
	}
	return service
}

func sell(t *testing.T, cluster *keelwrighttest.Cluster) {
	t.Helper()
	if _, err := cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"}); err != nil {
		t.Fatal(err)
	}
}

func needsGeneration(err error, n string) bool {
	return errors.Is(err, keelwright.ErrWrongStore) && strings.Contains(err.Error(), "KEELWRIGHT_STORE_GENERATION="+n)
}

func TestAStoreThatLacksOnlyItsLastCommitNeedsAnOperatorsWord(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lost, restartAcceptors bool }{
		"control, it lacks nothing":        {false, true},
		"it lacks one":                     {true, false},
		"and the acceptors have restarted": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, store := keelwrighttest.New(t), newReplicated(t)
			profile := cluster.ServiceProfile("vessel")
			service := mustStart(t, profile, store)
			cluster.Await("vessel")
			sell(t, cluster)
			if store.stall(); c.lost {
				sell(t, cluster)
			}
			service.Close()
			for i := 0; c.restartAcceptors && i < 2*keelwrighttest.Acceptors; i++ {
				cluster.StopAcceptor(i % keelwrighttest.Acceptors)
				cluster.StartAcceptor(i % keelwrighttest.Acceptors)
				cluster.Await()
			}

			service, err := start(t, profile, store.standby)
			if c.lost != (err != nil) || c.lost && !needsGeneration(err, "1") {
				t.Fatalf("Serve returned %v", err)
			}
			if c.lost {
				mustStart(t, profile, store.DB).Close() // the refusal has cost the primary nothing
				service = mustStart(t, profile, store.standby, word.In(err))
			}
			service.Close()
			mustStart(t, profile, store.standby) // the word is needed once
			cluster.Await("vessel")
			sell(t, cluster)
		})
	}
}

func TestADatabaseThatGoesBackUnderItsProcessStopsTheService(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"control, it loses nothing": false, "it loses one commit": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, store := keelwrighttest.New(t), newReplicated(t)
			profile := cluster.ServiceProfile("vessel")
			service := mustStart(t, profile, store)
			cluster.Await("vessel")
			resume := store.stall()
			if lost {
				sell(t, cluster)
				for slotsSold(t, store.DB) == 0 {
					time.Sleep(time.Millisecond)
				}
			}
			time.Sleep(100 * time.Millisecond)
			store.promoted.Store(true)
			for range 150 { // later commits must not hide it
				sell(t, cluster)
			}
			resume()

			stopped := make(chan error, 1)
			go func() { stopped <- service.Wait() }()
			select {
			case err := <-stopped:
				if !lost || !needsGeneration(err, "1") {
					t.Fatalf("the service has stopped with %v", err)
				}
				if _, err := start(t, profile, store.standby); !needsGeneration(err, "1") {
					t.Errorf("after a restart, Serve returned %v", err)
				}
			case <-time.After(6 * time.Second):
				if lost {
					t.Error("the service goes on without a commit")
				}
			}
		})
	}
}

// The replica that made the commit dies with the primary, as when a zone is lost.
func TestAReplicaFindsThatADeadOnesLastCommitIsLost(t *testing.T) {
	t.Parallel()
	cluster, store := keelwrighttest.New(t), newReplicated(t)
	profile := cluster.ServiceProfile("vessel")
	one, other := &severed{DB: store.DB}, store
	victim := mustStart(t, profile, markless{one, store})
	survivor := mustStart(t, profile, declining{other})
	cluster.Await("vessel")
	resume := store.stall()
	for one.prepares.Load() == 0 {
		_, _ = cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"}) // which the survivor declines
	}
	store.promoted.Store(true)
	victim.Close()
	resume()
	if err := survivor.Wait(); !needsGeneration(err, "1") {
		t.Errorf("the other replica has stopped with %v", err)
	}
}

// A markless store is the primary, whose marks stall with the standby.
type markless struct {
	*severed
	pair *replicated
}

func (s markless) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	return s.pair.Forget(ctx, floors)
}

type declining struct{ keelwright.Store }

func (declining) Prepare(context.Context, keelwright.Request) error { return keelwright.Decline("no") }

// A counted store says when its standby has been promoted. If it is doomed, that happens as its next Prepare returns.
type counted struct {
	*replicated
	doomed *atomic.Bool
}

func (s counted) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	keelwright.CountFailovers(ctx, func() uint64 {
		if s.promoted.Load() {
			return 1
		}
		return 0
	})
	return s.replicated.Identity(ctx, fresh)
}

func (s counted) Prepare(ctx context.Context, req keelwright.Request) error {
	err := s.replicated.Prepare(ctx, req)
	if s.doomed.Load() {
		s.promoted.Store(true)
	}
	return err
}

func TestNoVoteFollowsAFailoverUntilNothingIsFoundLost(t *testing.T) {
	t.Parallel()
	for _, loses := range []string{"nothing", "a commit", "a part that has yet to vote"} {
		t.Run("it loses "+loses, func(t *testing.T) {
			t.Parallel()
			cluster, store := keelwrighttest.New(t), counted{newReplicated(t), new(atomic.Bool)}
			service := mustStart(t, cluster.ServiceProfile("vessel"), store)
			cluster.Await("vessel")
			resume := store.stall() // no check can end before that is called
			if loses == "a commit" {
				sell(t, cluster)
				for slotsSold(t, store.DB) == 0 {
					time.Sleep(time.Millisecond)
				}
			}
			store.doomed.Store(true)
			store.promoted.Store(loses != "a part that has yet to vote")
			resumed := time.Now().Add(300 * time.Millisecond)
			time.AfterFunc(time.Until(resumed), resume)
			_, err := cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"})
			if err == nil && (loses == "a commit" || time.Now().Before(resumed)) {
				t.Error("it has voted before it had shown that it lacks nothing")
			}
			if loses == "a commit" {
				if err := service.Wait(); !needsGeneration(err, "1") {
					t.Errorf("the service has stopped with %v", err)
				}
				return
			}
			cluster.Await("vessel")
			sell(t, cluster)
			if err := service.Close(); err != nil {
				t.Errorf("no commit was lost, and the service has stopped with %v", err)
			}
		})
	}
}

// A hasty store, once it is armed, fails over just as a mark is to be raised.
type hasty struct {
	counted
	armed *atomic.Bool
}

func (s hasty) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	if s.armed.Load() && protocol.SeriesID(floors[0].Series).IsMark() {
		s.promoted.Store(true)
	}
	return s.counted.Forget(ctx, floors)
}

func TestAMarkThatIsRaisedOnALaggingStandbyHidesNoLoss(t *testing.T) {
	t.Parallel()
	cluster, store := keelwrighttest.New(t), hasty{counted{newReplicated(t), new(atomic.Bool)}, new(atomic.Bool)}
	service := mustStart(t, cluster.ServiceProfile("vessel"), store)
	cluster.Serve(declining{openVessel(t)}, "yard")
	cluster.Await("vessel", "yard")
	store.stall()()
	sell(t, cluster)
	time.Sleep(4 * time.Second) // in which a mark covers the commit, so that only marks can show its loss
	for store.armed.Store(true); !store.promoted.Load(); time.Sleep(100 * time.Millisecond) {
		_, _ = cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"}, keelwright.Op{Service: "yard"}) // work, but no commit
	}
	defer time.AfterFunc(20*time.Second, func() { service.Close() }).Stop()
	if err := service.Wait(); !needsGeneration(err, "1") {
		t.Errorf("the store has %d of 1 commits, and the service has ended with %v", slotsSold(t, store.standby), err)
	}
}

// An uncounted store holds work, and does not say whether it can go back.
type uncounted struct{ *embedded.DB }

func (s uncounted) Identity(_ context.Context, fresh uint64) (uint64, error) {
	return s.DB.Identity(context.Background(), fresh)
}

func TestAStoreThatCouldLoseAKeyUnnoticedTakesNone(t *testing.T) {
	t.Parallel()
	cluster, db := keelwrighttest.New(t), openVesselIn(t, t.TempDir())
	mustStart(t, cluster.ServiceProfile("vessel"), uncounted{db})
	cluster.Await("vessel")
	ops := []keelwright.Op{{Service: "vessel"}}
	if _, err := cluster.Client().Exec(patiently(t), ops, keelwright.Key("vessel", "order-1")); err == nil || !strings.Contains(err.Error(), "CountFailovers") {
		t.Errorf("a try with a key has returned %v", err)
	}
	if _, err := cluster.Client().Exec(patiently(t), ops, keelwright.ReadYourWrites()); err != nil || slotsSold(t, db) != 1 {
		t.Errorf("one without has returned %v, and %d have been applied in all", err, slotsSold(t, db))
	}
}
