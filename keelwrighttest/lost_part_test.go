package keelwrighttest_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// awaitAfterARestart commits a transaction, restarts its service on what restore returns, and asks whether that has applied its part.
func awaitAfterARestart(t *testing.T, results bool, restore func(live, backup *embedded.DB, id keelwright.ID) *embedded.DB) error {
	cluster, live, backup := keelwrighttest.New(t), openVessel(t), openVessel(t)
	for _, db := range []*embedded.DB{live, backup} { // so the backup is what the store was at first
		if _, err := db.Identity(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
	}
	stop, op := cluster.Serve(live, "vessel"), keelwright.Op{Service: "vessel"}
	var result keelwright.Result
	var err error
	if results {
		result, err = cluster.Client().Exec(patiently(t), []keelwright.Op{op}, keelwright.ReadYourWrites())
	} else if result.ID, err = cluster.Client().Commit(patiently(t), op); err == nil {
		_, err = cluster.Client().Await(patiently(t), result.ID, "vessel")
	}
	if stop(); err != nil {
		t.Fatal(err)
	}
	store, generation := restore(live, backup, result.ID), uint64(0)
	if store == backup {
		generation = 1
	}
	profile := cluster.ServiceProfile("vessel")
	mustStart(t, profile, store, word.For(profile, store, generation))
	cluster.Await("vessel")
	_, err = cluster.Client().Await(patiently(t), result.ID, "vessel")
	return err
}

func TestARestoredStoreDoesNotConfirmAPartThatItHasLost(t *testing.T) {
	t.Parallel()
	whole := func(live, _ *embedded.DB, _ keelwright.ID) *embedded.DB { return live }
	restored := func(_, backup *embedded.DB, _ keelwright.ID) *embedded.DB { return backup }
	pass := func(db *embedded.DB, id keelwright.ID) *embedded.DB {
		floor := id.Epoch()
		floor.Number++
		if err := db.Forget(t.Context(), []keelwright.Epoch{floor}); err != nil {
			t.Error(err)
		}
		return db
	}
	pastItsFloor := func(_, backup *embedded.DB, id keelwright.ID) *embedded.DB { return pass(backup, id) }
	wholeAndLate := func(live, _ *embedded.DB, id keelwright.ID) *embedded.DB { return pass(live, id) }
	wantUnapplied := func(t *testing.T, err error) {
		if _, ok := errors.AsType[*keelwright.UnappliedError](err); !ok || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the store has lost the part, and Await returned %v", err)
		}
	}
	for _, results := range []bool{true, false} {
		if err := awaitAfterARestart(t, results, whole); err != nil {
			t.Errorf("the store is whole, and Await returned %v", err)
		}
		if err := awaitAfterARestart(t, results, wholeAndLate); err != nil {
			t.Errorf("the store is whole, though its floor has passed the part, and Await returned %v", err)
		}
		wantUnapplied(t, awaitAfterARestart(t, results, restored))
	}
	t.Run("once its floor has passed the part", func(t *testing.T) {
		wantUnapplied(t, awaitAfterARestart(t, true, pastItsFloor))
	})
	t.Run("nor then if it kept no result", func(t *testing.T) {
		wantUnapplied(t, awaitAfterARestart(t, false, pastItsFloor))
	})
}

// A forgetful store finds no result once it has been told to, as after the retention.
type forgetful struct {
	*embedded.DB
	expired *atomic.Bool
}

type emptyWork struct{ keelwright.Work }

func (emptyWork) Claim(context.Context, keelwright.ClaimKey, []byte) ([]byte, bool, error) {
	return nil, false, nil
}

func (s forgetful) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	work, err := s.DB.Begin(ctx, service, info)
	if err == nil && s.expired.Load() {
		work = emptyWork{work}
	}
	return work, err
}

// A lookup can outlast the results, as while an acceptor or another service is away.
func TestAwaitDoesNotTakeAnExpiredResultForAnEmptyOne(t *testing.T) {
	t.Parallel()
	var expired atomic.Bool
	cluster, ctx := keelwrighttest.New(t), patiently(t)
	cluster.Serve(forgetful{openVessel(t), &expired}, "vessel", "desk")
	client, op := cluster.Client(), keelwright.Op{Service: "vessel"}
	exec := func(opts ...keelwright.TxOption) (keelwright.ID, error) {
		result, err := client.Exec(ctx, []keelwright.Op{op}, opts...)
		return result.ID, err
	}
	awaitLate := func(t *testing.T, commit func() (keelwright.ID, error)) error {
		expired.Store(false)
		id, err := commit()
		if err == nil {
			_, err = client.Await(ctx, id, "vessel")
		}
		if err != nil {
			t.Fatal(err)
		}
		expired.Store(true)
		_, err = client.Await(ctx, id, "vessel")
		return err
	}
	wantExpired := func(t *testing.T, commit func() (keelwright.ID, error)) {
		err := awaitLate(t, commit)
		if _, ok := errors.AsType[*keelwright.UnappliedError](err); !ok || !errors.Is(err, keelwright.ErrExpired) {
			t.Fatalf("the result is gone, and Await returned %v", err)
		}
	}
	for range 16 { // ids are random
		if err := awaitLate(t, func() (keelwright.ID, error) { return client.Commit(ctx, op) }); err != nil {
			t.Fatalf("the transaction never had a result, and Await returned %v", err)
		}
		wantExpired(t, func() (keelwright.ID, error) { return exec() })
		wantExpired(t, func() (keelwright.ID, error) {
			tx, err := client.BeginWithResults(ctx, op)
			if err != nil {
				return keelwright.ID{}, err
			}
			return tx.ID(), client.Submit(ctx, tx)
		})
	}

	t.Run("if a service that has no operation keeps the key", func(t *testing.T) {
		wantExpired(t, func() (keelwright.ID, error) { return exec(keelwright.Key("desk", "order-1")) })
		expired.Store(false)
		id, err := exec(keelwright.Key("desk", "order-2"))
		if err == nil {
			_, err = client.Await(ctx, id, "vessel", "desk")
		}
		if err != nil {
			t.Fatalf("nothing has expired, and Await returned %v", err)
		}
	})
}

// A hesitant store fails the first Confirm of each part, and notes the parts that it is asked about again.
type hesitant struct {
	*embedded.DB
	asked, again *sync.Map
}

func (s hesitant) Confirm(ctx context.Context, part keelwright.Part) error {
	if _, before := s.asked.LoadOrStore(part.Tx, true); !before && invented(part.Tx) {
		return errors.New("connection reset")
	}
	s.again.Store(part.Tx, true)
	return s.DB.Confirm(ctx, part)
}

func invented(id keelwright.ID) bool { return string(id[16:24]) == "invented" }

// Recover leaves only Confirm to say what became of such a part, as when a floor has passed it.
func (s hesitant) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	if invented(part.Tx) {
		return keelwright.Record{}, keelwright.ErrForgotten
	}
	return s.DB.Recover(ctx, part, raise)
}

// After every acceptor has restarted, a lookup of an id that they have no record of is put to the services.
func TestAStoreThatFailsIsNotTakenToHaveDeniedACommit(t *testing.T) {
	t.Parallel()
	cluster, store := keelwrighttest.New(t), hesitant{openVessel(t), new(sync.Map), new(sync.Map)}
	cluster.Serve(store, "vessel")
	id, err := cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"})
	if err != nil {
		t.Fatal(err)
	}
	for i := range 3 {
		cluster.StopAcceptor(i)
	}
	for i := range 3 {
		cluster.StartAcceptor(i)
	}
	cluster.Await("vessel")
	copy(id[16:], "invented")
	if outcome, err := cluster.Client().Lookup(patiently(t), id); outcome != keelwright.Aborted {
		t.Fatal(outcome, err)
	}
	if _, again := store.again.Load(id); !again {
		t.Error("the store was never asked again")
	}
}
