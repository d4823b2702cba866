package keelwrighttest_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

func openVessel(t *testing.T) *embedded.DB { return openVesselIn(t, t.TempDir()) }

func openVesselIn(t *testing.T, dir string) *embedded.DB {
	t.Helper()
	db, err := embedded.Open(dir, func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error {
		return tx.Add("sold", 1)
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func slotsSold(t *testing.T, stores ...*embedded.DB) (sum int64) {
	t.Helper()
	for _, db := range stores {
		n, err := db.Count("vessel", "sold")
		if err != nil {
			t.Fatal(err)
		}
		sum += n
	}
	return sum
}

// serveOrSayWhy serves a store, and returns why it was refused or stopped within a second, if it was.
func serveOrSayWhy(t *testing.T, profile string, store keelwright.Store) error {
	service, err := keelwright.Start(context.Background(), profile, store, keelwright.WithLogger(slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))))
	if err != nil {
		return err
	}
	t.Cleanup(func() { service.Close() })
	stopped := make(chan error, 1)
	go func() { stopped <- service.Wait() }()
	select {
	case err := <-stopped:
		return err
	case <-time.After(time.Second):
		return nil
	}
}

// serveTwoStores serves one name from two stores. A correct system may refuse the second.
func serveTwoStores(t *testing.T, first, second keelwright.Store) (*keelwrighttest.Cluster, string) {
	t.Helper()
	cluster := keelwrighttest.New(t)
	profile := cluster.ServiceProfile("vessel")
	if err := serveOrSayWhy(t, profile, first); err != nil {
		t.Fatal(err)
	}
	cluster.Await("vessel")
	if err := serveOrSayWhy(t, profile, second); err != nil {
		t.Log("the second store was refused:", err)
	}
	return cluster, profile
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestAKeyCommitsOnceThoughASecondStoreServesItsService(t *testing.T) {
	t.Parallel()
	a, b := openVessel(t), openVessel(t)
	cluster, _ := serveTwoStores(t, a, b)
	firsts := 0
	for range 40 {
		result, err := cluster.Client().Exec(patiently(t), []keelwright.Op{{Service: "vessel"}}, keelwright.Key("vessel", "order-1"))
		if err == nil && !result.Repeated {
			firsts++
		}
	}
	if firsts != 1 {
		t.Errorf("of 40 tries with one key, %d committed, and %d slots were sold", firsts, slotsSold(t, a, b))
	}
}

// An unhurried store applies nothing until its gate is closed.
type unhurried struct {
	*embedded.DB
	gate chan struct{}
}

func (s unhurried) Commit(ctx context.Context, part keelwright.Part) error {
	<-s.gate
	return s.DB.Commit(ctx, part)
}

func TestASecondStoreDoesNotConfirmAPartThatItNeverHad(t *testing.T) {
	t.Parallel()
	a, b, gate := openVessel(t), openVessel(t), make(chan struct{})
	cluster, _ := serveTwoStores(t, unhurried{a, gate}, unhurried{b, gate})
	defer close(gate)
	confirmed := 0
	for range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		if _, err := cluster.Client().Exec(ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.ReadYourWrites()); err == nil {
			confirmed++
		}
		cancel()
	}
	if sold := slotsSold(t, a, b); int64(confirmed) > sold {
		t.Errorf("ReadYourWrites confirmed %d of 20 transactions, and the two stores have applied %d", confirmed, sold)
	}
}

// A mortal store is one whose process dies between its sync and its vote, if it is the first to prepare.
type mortal struct {
	*embedded.DB
	victim *atomic.Pointer[embedded.DB]
}

func (s mortal) Prepare(ctx context.Context, req keelwright.Request) error {
	err := s.DB.Prepare(ctx, req)
	s.victim.CompareAndSwap(nil, s.DB)
	return err
}

// Begin says that work is meant to pass Prepare by.
func (s mortal) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	return s.DB.Begin(ctx, service, info)
}

func (s mortal) Sync(ctx context.Context) error {
	err := s.DB.Sync(ctx)
	if s.victim.Load() == s.DB {
		return errors.New("the process dies")
	}
	return err
}

func TestTwoStoresOfOneServiceDoNotBothApplyAPart(t *testing.T) {
	t.Parallel()
	a, b, victim := openVessel(t), openVessel(t), new(atomic.Pointer[embedded.DB])
	cluster, profile := serveTwoStores(t, mortal{a, victim}, mortal{b, victim})
	ctx := patiently(t)
	tx, err := cluster.Client().Begin(ctx, keelwright.Op{Service: "vessel"})
	if err != nil {
		t.Fatal(err)
	}
	told := make(chan error, 1)
	go func() { told <- cluster.Client().Submit(ctx, tx) }()
	time.Sleep(500 * time.Millisecond)
	if err := serveOrSayWhy(t, profile, victim.Load()); err != nil { // it is restarted
		t.Log("the store was refused when it came back:", err)
	}
	err = <-told
	time.Sleep(time.Second)
	if sold := slotsSold(t, a, b); sold > 1 {
		t.Errorf("one transaction, whose client was told %v, has been applied %d times", err, sold)
	}
}

func TestASecondStoreDoesNotVetoAPartThatTheFirstHasApplied(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control, one store", "two stores"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := openVessel(t), openVessel(t)
			if name != "two stores" {
				b = a
			}
			cluster, _ := serveTwoStores(t, a, b)
			for range 8 { // which process is asked depends on the order in which they connect
				if aborted := lookUpAfterARestart(t, cluster); aborted > 0 {
					t.Fatalf("of 20 transactions whose client was told committed, a lookup says that %d aborted", aborted)
				}
				cluster.StartAcceptor(2)
				cluster.Await("vessel")
			}
		})
	}
}

func lookUpAfterARestart(t *testing.T, cluster *keelwrighttest.Cluster) (aborted int) {
	var ids []keelwright.ID
	for ctx := patiently(t); len(ids) < 20; {
		if id, err := cluster.Client().Commit(ctx, keelwright.Op{Service: "vessel"}); err == nil {
			ids = append(ids, id)
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
	for i := range keelwrighttest.Acceptors {
		cluster.StopAcceptor(i)
	}
	cluster.StartAcceptor(0)
	cluster.StartAcceptor(1)
	time.Sleep(time.Second) // for both processes to connect again

	soon, cancel := context.WithTimeout(t.Context(), 5*time.Second) // to wait is allowed
	defer cancel()
	for _, id := range ids {
		if outcome, _ := cluster.Client().Lookup(soon, id); outcome == keelwright.Aborted {
			aborted++
		}
	}
	return aborted
}

func TestAStoreKeepsItsNameUntilItIsReplacedOnPurpose(t *testing.T) {
	t.Parallel()
	cluster, old, empty := keelwrighttest.New(t), openVessel(t), openVessel(t)
	profile := cluster.ServiceProfile("vessel")
	stop := cluster.Serve(old, "vessel")
	// A session counts as connected before its claim arrives. A commit shows that the claim was accepted.
	if _, err := cluster.Client().Exec(patiently(t), []keelwright.Op{{Service: "vessel"}}, keelwright.ReadYourWrites()); err != nil {
		t.Fatal(err)
	}
	stop()
	for i := range keelwrighttest.Acceptors {
		cluster.StopAcceptor(i)
		cluster.StartAcceptor(i)
	}
	err := keelwright.Serve(patiently(t), profile, empty)
	if !errors.Is(err, keelwright.ErrWrongStore) || !strings.Contains(err.Error(), "KEELWRIGHT_STORE_GENERATION=1") {
		t.Fatalf("an empty store was started while the real one was stopped, and Serve returned %v", err)
	}

	ready := make(chan struct{})
	service, err := keelwright.Start(context.Background(), profile, empty, word.In(err), keelwright.WithTrace(keelwright.Trace{Ready: func() { close(ready) }}))
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	<-ready
	for _, other := range []*embedded.DB{old, openVessel(t)} {
		if err := keelwright.Serve(patiently(t), profile, other, word.For(profile, other, 1)); !errors.Is(err, keelwright.ErrWrongStore) {
			t.Fatalf("a second store was given the same generation, and Serve returned %v", err)
		}
	}
	cluster.Await("vessel")
	if _, err := cluster.Client().Exec(patiently(t), []keelwright.Op{{Service: "vessel"}}, keelwright.ReadYourWrites()); err != nil || slotsSold(t, empty) != 1 {
		t.Errorf("the new store has sold %d slots, and Exec returned %v", slotsSold(t, empty), err)
	}
}

func TestAStoreThatHasCommittedNothingKeepsItsName(t *testing.T) {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	profile := cluster.ServiceProfile("vessel")
	ctx, stop := context.WithCancel(patiently(t))
	defer stop()
	if err := keelwright.Serve(ctx, profile, openVessel(t), keelwright.WithTrace(keelwright.Trace{Ready: stop})); err != nil {
		t.Fatal(err)
	}
	for i := range keelwrighttest.Acceptors {
		cluster.StopAcceptor(i)
		cluster.StartAcceptor(i)
	}
	if err := keelwright.Serve(patiently(t), profile, openVessel(t)); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("an empty store was started while the real one was stopped, and Serve returned %v", err)
	}
}

// An exchangeable store is one whose data can be swapped while it is served, as that behind an agent can.
type exchangeable struct {
	*embedded.DB
	exchanged *atomic.Uint64
}

func (s exchangeable) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	identity, err := s.DB.Identity(ctx, fresh)
	return identity + s.exchanged.Load(), err
}

func TestAStoreThatIsExchangedWhileItIsServedStops(t *testing.T) {
	t.Parallel()
	cluster, store, ready := keelwrighttest.New(t), exchangeable{openVessel(t), new(atomic.Uint64)}, make(chan struct{})
	service, err := keelwright.Start(patiently(t), cluster.ServiceProfile("vessel"), store, keelwright.WithTrace(keelwright.Trace{Ready: func() { close(ready) }}))
	if err != nil {
		t.Fatal(err)
	}
	<-ready
	store.exchanged.Store(1)
	if err := service.Wait(); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("Wait returned %v", err)
	}
}

// A part of an earlier release names no cluster. If its store has been exchanged, it may be another's, which ours would abort.
func TestAStoreThatIsExchangedHasNoneOfItsUnsignedPartsAborted(t *testing.T) {
	t.Parallel()
	cluster, store, ready := keelwrighttest.New(t), exchangeable{openVessel(t), new(atomic.Uint64)}, make(chan struct{})
	tx, err := cluster.Client().Begin(patiently(t), keelwright.Op{Service: "vessel"})
	if err != nil {
		t.Fatal(err)
	}
	service, err := keelwright.Start(patiently(t), cluster.ServiceProfile("vessel"), store, keelwright.WithTrace(keelwright.Trace{Ready: func() { close(ready) }}))
	if err != nil {
		t.Fatal(err)
	}
	<-ready
	store.exchanged.Store(1)
	part := keelwright.Part{Tx: tx.ID(), Service: "vessel"}
	if err := store.Prepare(t.Context(), keelwright.Request{Part: part}); err != nil {
		t.Fatal(err)
	}
	if err := service.Wait(); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("Wait returned %v", err)
	}
	if r, err := store.Recover(t.Context(), part, keelwright.Register{}); err != nil || r.State != keelwright.PartHeld || r.Register != (keelwright.Register{}) {
		t.Errorf("the part has not been left as it was: %+v, %v", r, err)
	}
}

// A mislabelled store saves each part under another cluster's tag, and misses its first Abort, so that the part is found again.
// Its Recover then fails for a while, so that the outcome is known before the tag is.
type mislabelled struct {
	keelwright.Store
	missedAt atomic.Pointer[time.Time]
}

func (s *mislabelled) Prepare(ctx context.Context, req keelwright.Request) error {
	req.Roster[len(req.Roster)-1]++
	return s.Store.Prepare(ctx, req)
}

func (s *mislabelled) Abort(ctx context.Context, part keelwright.Part) error {
	if s.missedAt.CompareAndSwap(nil, new(time.Now())) {
		return nil
	}
	return s.Store.Abort(ctx, part)
}

func (s *mislabelled) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	if at := s.missedAt.Load(); at == nil || time.Since(*at) < 3*time.Second {
		return keelwright.Record{}, keelwright.ErrConflict
	}
	return s.Store.Recover(ctx, part, raise)
}

// A patient store votes no, once another holds its part.
type patient struct {
	keelwright.Store
	other keelwright.Store
}

func (s patient) Prepare(ctx context.Context, _ keelwright.Request) error {
	for held, _ := s.other.Held(ctx); len(held) == 0 && ctx.Err() == nil; held, _ = s.other.Held(ctx) {
		time.Sleep(time.Millisecond)
	}
	return keelwright.Decline("no")
}

func TestAPartThatIsFoundIsNotAbortedBeforeItsTagIsRead(t *testing.T) {
	t.Parallel()
	cluster, store := keelwrighttest.New(t), &mislabelled{Store: openVessel(t)}
	service := mustStart(t, cluster.ServiceProfile("vessel"), store)
	cluster.Serve(patient{openVessel(t), store}, "yard")
	cluster.Await("vessel")
	if _, err := cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel"}, keelwright.Op{Service: "yard"}); !errors.Is(err, keelwright.ErrAborted) {
		t.Fatal(err)
	}
	err := service.Wait()
	if held, _ := store.Held(t.Context()); !errors.Is(err, keelwright.ErrWrongStore) || len(held) != 1 {
		t.Errorf("the store holds %d parts, and Wait returned %v", len(held), err)
	}
}

// A crowded store can give its identity only once, as when that takes a connection and its database has no more.
type crowded struct {
	*embedded.DB
	asked *atomic.Int32
}

func (s crowded) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	if s.asked.Add(1) > 1 {
		return 0, errors.New("too many clients already")
	}
	return s.DB.Identity(ctx, fresh)
}

func TestADeadReplicasPartIsReleasedThoughTheIdentityCannotBeReadAgain(t *testing.T) {
	t.Parallel()
	cluster, store, ctx := keelwrighttest.New(t), crowded{openVessel(t), new(atomic.Int32)}, patiently(t)
	cluster.Serve(store, "vessel")
	for store.asked.Load() < 2 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	tx, err := cluster.Client().Begin(ctx, keelwright.Op{Service: "vessel"})
	if err == nil {
		err = store.Prepare(ctx, keelwright.Request{Part: keelwright.Part{Tx: tx.ID(), Service: "vessel"}})
	}
	if err != nil {
		t.Fatal(err)
	}
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if held, err := store.Held(ctx); err == nil && len(held) == 0 {
			return
		}
	}
	t.Error("the part is still held")
}
