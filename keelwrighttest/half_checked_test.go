package keelwrighttest_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// One group admits a store, and only another may know of the commit that it lacks. Until that one has answered, the store
// may be a stale copy, so what it lacks says nothing about its service.

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for ctx := patiently(t); !done(); time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("it never happened that " + what)
		}
	}
}

// inGroupOf stops or starts every acceptor of a transaction's group.
func inGroupOf(id keelwright.ID, do func(acceptor int)) {
	for i := range keelwrighttest.Acceptors {
		do(int(protocol.IDFromBytes(id).Epoch.Series.Group())*keelwrighttest.Acceptors + i)
	}
}

// startHalfChecked returns once a store has been admitted, and waits for the group of a transaction, which is away.
func startHalfChecked(t *testing.T, cluster *keelwrighttest.Cluster, away keelwright.ID, profile string, store keelwright.Store) *keelwright.Service {
	t.Helper()
	service, err := keelwright.Start(context.Background(), profile, store)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { service.Close() })
	needItsVeto(t, cluster, 1-int(protocol.IDFromBytes(away).Epoch.Series.Group()))
	eventually(t, "one group admitted the store", func() bool {
		err := service.Ready()
		return err != nil && strings.Contains(err.Error(), "a majority of the acceptors of group")
	})
	return service
}

// needItsVeto has a bare majority of a group decide a transaction that nobody has submitted, which takes vessel's word.
func needItsVeto(t *testing.T, cluster *keelwrighttest.Cluster, group int) {
	t.Helper()
	var id keelwright.ID
	eventually(t, "the group began a transaction", func() bool {
		tx, err := cluster.Client().Begin(patiently(t), keelwright.Op{Service: "vessel"})
		if err == nil {
			id = tx.ID()
		}
		return err == nil && int(protocol.IDFromBytes(id).Epoch.Series.Group()) == group
	})
	cluster.StopAcceptor(group * keelwrighttest.Acceptors)
	defer cluster.StartAcceptor(group * keelwrighttest.Acceptors)
	if outcome, err := cluster.Client().Lookup(patiently(t), id); outcome != keelwright.Aborted {
		t.Fatalf("the lookup returned %v, %v", outcome, err)
	}
}

// choose serves a store, with an operator's word if it needs one.
func choose(t *testing.T, profile string, store keelwright.Store) {
	t.Helper()
	if _, refusal := start(t, profile, store); refusal != nil {
		mustStart(t, profile, store, word.In(refusal))
	}
}

// A questioned store counts how often it is asked about one transaction.
type questioned struct {
	*embedded.DB
	id    keelwright.ID
	asked atomic.Int32
}

func (s *questioned) Confirm(ctx context.Context, part keelwright.Part) error {
	if part.Tx == s.id {
		s.asked.Add(1)
	}
	return s.DB.Confirm(ctx, part)
}

func awaitAside(t *testing.T, client *keelwright.Client, id keelwright.ID) <-chan error {
	answer := make(chan error, 1)
	go func() {
		_, err := client.Await(t.Context(), id, "vessel")
		answer <- err
	}()
	return answer
}

func TestAwaitCallsNoPartLostUntilItsStoreIsChecked(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]error{"control, the copy is chosen": keelwright.ErrLost, "the original is chosen": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, store := keelwrighttest.NewWithTwoGroups(t), newReplicated(t)
			profile := cluster.ServiceProfile("vessel")
			service := mustStart(t, profile, store)
			cluster.Await("vessel")
			store.stall()
			id, err := cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"})
			if err == nil {
				_, err = cluster.Client().Await(patiently(t), id, "vessel")
			}
			if service.Close(); err != nil {
				t.Fatal(err)
			}

			inGroupOf(id, cluster.StopAcceptor)
			stale := &questioned{DB: store.standby, id: id}
			service = startHalfChecked(t, cluster, id, profile, stale)
			answer := awaitAside(t, cluster.Client(), id)
			eventually(t, "the copy answered, or was asked again and again", func() bool { return len(answer) > 0 || stale.asked.Load() >= 10 })
			service.Close()

			inGroupOf(id, cluster.StartAcceptor)
			cluster.Await()
			chosen := store.DB
			if want != nil {
				chosen = store.standby
			}
			choose(t, profile, chosen)
			eventually(t, "Await returned", func() bool { return len(answer) > 0 })
			if err := <-answer; !errors.Is(err, want) {
				t.Errorf("the service has sold %d, and Await returned %v", slotsSold(t, chosen), err)
			}
		})
	}
}

// A fickle store fails over just as it is asked about one transaction.
type fickle struct {
	counted
	id atomic.Pointer[keelwright.ID]
}

func (s *fickle) Confirm(ctx context.Context, part keelwright.Part) error {
	if id := s.id.Load(); id != nil && *id == part.Tx {
		s.promoted.Store(true)
	}
	return s.counted.Confirm(ctx, part)
}

// This takes only one group. TestAwaitCallsNoPartLostUntilItsStoreIsChecked has the control.
func TestAwaitTakesNoDenialFromAnUncheckedStandby(t *testing.T) {
	t.Parallel()
	cluster, store := keelwrighttest.New(t), &fickle{counted: counted{newReplicated(t), new(atomic.Bool)}}
	profile := cluster.ServiceProfile("vessel")
	service := mustStart(t, profile, store)
	cluster.Await("vessel")
	store.stall()
	id, err := cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"})
	if err == nil {
		_, err = cluster.Client().Await(patiently(t), id, "vessel")
	}
	if err != nil {
		t.Fatal(err)
	}
	store.id.Store(&id)
	answer := awaitAside(t, cluster.Client(), id)
	eventually(t, "the store failed over", store.promoted.Load)
	service.Close()
	choose(t, profile, store.DB)
	eventually(t, "Await returned", func() bool { return len(answer) > 0 })
	if err := <-answer; err != nil {
		t.Errorf("the service has sold %d, and Await returned %v", slotsSold(t, store.DB), err)
	}
}

// A stepped store keeps copies of keys, but does not count its failovers.
type stepped struct{ *replicated }

func (s stepped) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	return s.now().Begin(ctx, service, info)
}

func (s stepped) ExpireClaims(ctx context.Context, retention time.Duration) error {
	return s.now().ExpireClaims(ctx, retention)
}

func TestNoCopyOfAKeyIsDeniedUntilItsStoreIsChecked(t *testing.T) {
	t.Parallel()
	cluster, vessel, desk, backup := keelwrighttest.NewWithTwoGroups(t), newReplicated(t), openVessel(t), openVessel(t)
	for _, db := range []*embedded.DB{desk, backup} { // so the backup is what the store was at first
		if _, err := db.Identity(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
	}
	vesselProfile, deskProfile := cluster.ServiceProfile("vessel"), cluster.ServiceProfile("desk")
	vesselService, deskService := mustStart(t, vesselProfile, stepped{vessel}), mustStart(t, deskProfile, desk)
	cluster.Await("vessel", "desk")
	order := func() (keelwright.Result, error) {
		return cluster.Client().Exec(patiently(t), []keelwright.Op{{Service: "vessel"}}, keelwright.Key("desk", "order-1"), keelwright.ReadYourWrites())
	}
	vessel.stall()
	first, err := order()
	if deskService.Close(); err != nil {
		t.Fatal(err)
	}
	word.FreeKeys(backup, "desk") // or its own doubt would stop the retry
	mustStart(t, deskProfile, backup, word.For(deskProfile, backup, 1))
	eventually(t, "control: a retry found the copy of its lost key", func() bool {
		_, err := order()
		return errors.Is(err, keelwright.ErrLost)
	})

	vesselService.Close()
	inGroupOf(first.ID, cluster.StopAcceptor)
	startHalfChecked(t, cluster, first.ID, vesselProfile, stepped{&replicated{Store: vessel.standby, DB: vessel.standby}})
	if _, err := order(); !errors.Is(err, keelwright.ErrUnknown) {
		t.Errorf("the key has committed, and a retry returned %v", err)
	}
}

// Its name is saved only by every acceptor of three, and new work waits for that. Its check needs only a majority.
func TestARestoredStoreCallsAPartLostWhileAnAcceptorIsAway(t *testing.T) {
	t.Parallel()
	cluster, store := keelwrighttest.New(t), newReplicated(t)
	profile := cluster.ServiceProfile("vessel")
	service := mustStart(t, profile, store)
	cluster.Await("vessel")
	store.stall()
	id, err := cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"})
	if err == nil {
		_, err = cluster.Client().Await(patiently(t), id, "vessel")
	}
	if service.Close(); err != nil {
		t.Fatal(err)
	}

	cluster.StopAcceptor(2)
	service, err = keelwright.Start(context.Background(), profile, store.standby, word.For(profile, store.standby, 1))
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	if _, err := cluster.Client().Await(patiently(t), id, "vessel"); !errors.Is(err, keelwright.ErrLost) {
		t.Errorf("Await returned %v", err)
	}
	if service.Ready() == nil {
		t.Error("the store takes work, so this test has not met an unsaved name")
	}
}
