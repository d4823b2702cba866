package restore

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/store/embedded"
)

// alone books an order that has no other service, and so no copy of its key.
func (w *world) alone(key, request string) (keelwright.Result, error) {
	return w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel", Payload: []byte(request)}}, keelwright.Key("vessel", key), keelwright.ReadYourWrites())
}

func TestNoKeyIsFreeUntilTheListHasEveryLostOne(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	kept := must(w.alone("order-0", "order-0")).ID
	restore := w.copyOf(vessel, &stop)
	lost, copied := must(w.alone("order-1", "order-1")).ID, must(w.book(4)).ID
	elsewhere := func() (keelwright.Result, error) {
		return w.desk.Exec(w.ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.Key("billing", "order-7"), keelwright.ReadYourWrites())
	}
	must(elsewhere())
	restore()

	for _, key := range []string{"order-1", "order-2"} {
		if _, err := w.alone(key, key); !isHeld(err) {
			t.Errorf("with no list, %s ended with %v", key, err)
		}
	}
	failing := func(context.Context) error { return errors.New("the caller gives up") }
	if _, err := w.desk.Run(w.ctx, failing, keelwright.Key("vessel", "order-4")); !isHeld(err) {
		t.Errorf("a retry that failed before it reached the copy of its key ended with %v", err)
	}
	another := []keelwright.Op{{Service: "vessel"}, {Service: "billing"}}
	if r, err := w.desk.Exec(w.ctx, another, keelwright.Key("vessel", "order-4")); r.Repeated || r.ID == copied || !errors.Is(err, keelwright.ErrUnknown) {
		t.Errorf("another request, under a key that has only a copy, gave %+v and %v", r, err)
	}
	if r, err := w.alone("order-0", "order-0"); err != nil || r.ID != kept {
		t.Errorf("a key that the backup has gave %+v and %v", r, err)
	}
	must(w.book(3))

	if r := w.lost(); !r.Complete || len(r.KeysHeld) > 0 {
		t.Fatalf("the list is %+v", r)
	}
	must(w.alone("order-2", "order-2"))
	if r, err := w.alone("order-1", "order-1"); !errors.Is(err, keelwright.ErrLost) || r.ID != lost || vessel.count(1) != 0 {
		t.Errorf("the listed key gave %+v and %v", r, err)
	}
	if _, err := w.alone("order-1", "another"); !errors.Is(err, keelwright.ErrKeyReused) {
		t.Errorf("another request under it ended with %v", err)
	}
	w.eventually("the floors pass the lost parts", func() bool {
		return errors.Is(vessel.db.Confirm(w.ctx, keelwright.Part{Tx: lost, Service: "vessel"}), keelwright.ErrForgotten)
	})
	if _, err := w.desk.Await(w.ctx, lost, "vessel"); !errors.Is(err, keelwright.ErrLost) {
		t.Errorf("awaiting a listed part ended with %v", err)
	}
	if out, ok := w.keelwright("lost", "vessel", "--settle", copied.String(), "--as", "undone"); ok || !strings.Contains(out, "nothing was undone") {
		t.Errorf("undoing an order that billing has gave: %s", out)
	}
	w.lost("--settle", lost.String())
	if r, err := w.alone("order-1", "order-1"); errors.Is(err, keelwright.ErrLost) || !r.Repeated || r.ID != lost {
		t.Errorf("the key of a part that was mended by hand gave %+v and %v", r, err)
	}
}

// The floors would have hidden these parts within half a minute, and left only their receipts to go by.
func TestARestoredStoreKeepsItsFloorsUntilItsListIsClosed(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	id := must(w.book(3)).ID
	restore()
	w.eventually("billing's floor passes the commit", func() bool {
		probe := keelwright.Part{Tx: id, Service: "billing"}
		probe.Tx[len(id)-1]++
		return errors.Is(w.billing.(*embeddedBooks).db.Confirm(w.ctx, probe), keelwright.ErrForgotten)
	})
	stop()
	w.serve("vessel", vessel)
	time.Sleep(5 * time.Second) // two reviews that would raise them
	if r := w.lost(); !r.Complete || len(r.Lost) != 1 || r.Lost[0].ID != id {
		t.Fatalf("%v is lost, and the list is %+v", id, r)
	}
}

// A replica of an earlier release, or one under which the tables are restored, may raise them all the same.
func TestAFloorThatHasRisenLeavesAGapAndListsNothing(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	id := must(w.book(3)).ID
	restore()
	floor := id.Epoch()
	floor.Number++
	check(vessel.db.Forget(w.ctx, []keelwright.Epoch{floor}))
	if r := w.lost(); r.Complete || len(r.Lost) > 0 || len(r.KeysHeld) != 1 {
		t.Errorf("the list is %+v", r)
	}
}

func TestAnOrderThatEveryServiceHasLostCanBeUndone(t *testing.T) {
	w := newWorld(t, 0, "yard")
	vessel, yard := newEmbedded(w), newEmbedded(w)
	stopVessel, stopYard := w.serve("vessel", vessel), w.serve("yard", yard)
	restoreVessel := w.copyOf(vessel, &stopVessel)
	restoreYard := yard.backUp(nil, func(copy func()) {
		stopYard()
		copy()
		stopYard = w.serve("yard", yard)
	})
	book := func(n int) (keelwright.Result, error) {
		ops := []keelwright.Op{{Service: "vessel", Payload: []byte(refOf(n))}, {Service: "yard", Payload: []byte(refOf(n))}}
		return w.desk.Exec(w.ctx, ops, keelwright.Key("yard", refOf(n)), keelwright.ReadYourWrites())
	}
	restoreAgain := w.copyOf(vessel, &stopVessel)
	undone, repaired := must(book(1)).ID, must(book(2)).ID
	restoreVessel()
	stopYard()
	restoreYard()
	w.acceptLossOf("yard", yard)

	if out, ok := w.keelwright("lost", "vessel", "--settle-all"); ok || !strings.Contains(out, "--as undone") {
		t.Fatalf("settling with no word on how gave: %s", out)
	}
	must(w.repair(repaired, 2))
	if out, ok := w.keelwright("lost", "yard", "--settle", repaired.String(), "--as", "undone"); ok || !strings.Contains(out, "is repaired") {
		t.Errorf("undoing an order that the vessel has repaired gave: %s", out)
	}
	if r := w.lost("--settle-all", "--as", "undone"); r.Undone != 1 {
		t.Errorf("the list is %+v", r)
	}
	if _, err := w.repair(undone, 1); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("the repair of an order that was undone ended with %v", err)
	}
	if r, err := book(1); err != nil || r.Repeated || vessel.count(1) != 1 {
		t.Errorf("the order that was undone gave %+v and %v", r, err)
	}
	if _, err := book(2); !errors.Is(err, keelwright.ErrLost) || vessel.count(2) != 1 {
		t.Errorf("the order that was not ended with %v", err)
	}

	// The vessel loses that settlement, the repair and the second try. Only the yard remembers that the first was given up.
	restoreAgain()
	if r := w.lost(); r.Undone != 1 || len(r.Lost) != 2 || r.Lost[0].ID == undone || r.Lost[1].ID == undone {
		t.Errorf("%v was undone, and after a second restore the list is %+v", undone, r)
	}
}

// listlessBooks take keys, and have no KeepNotes.
type listlessBooks struct{ *embeddedBooks }

type listlessStore struct {
	keelwright.WorkStore
	close func() error
}

func (s listlessStore) Close() error { return s.close() }

func (b listlessBooks) open() store {
	b.embeddedBooks.open()
	return listlessStore{b.db, b.db.Close}
}

func TestAStoreThatKeepsNoListHoldsItsKeysUntilTheyAreFreed(t *testing.T) {
	w := newWorld(t, 0)
	vessel := listlessBooks{newEmbedded(w)}
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	must(w.alone("order-1", "order-1"))
	restore()
	w.lost("--settle-all")
	w.wantKey(1, "Outcome: unknown")
	if _, err := w.alone("order-1", "order-1"); !isHeld(err) {
		t.Errorf("the lost key ended with %v", err)
	}
	w.lost("--free-keys")
	w.wantKey(1, "Outcome: unknown")
	must(w.alone("order-2", "order-2"))
}

// A repair with no fingerprint cannot say which request its key was for.
func TestAStatedKeyGivesNoResultsToAnotherRequest(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	id := must(w.alone("order-1", "order-1")).ID
	restore()
	w.list(loss.Part{ID: id, Services: []string{"vessel"}})
	must(w.repairWith(1, keelwright.RepairKeyed("vessel", id, "vessel", "order-1")))
	if r, err := w.alone("order-1", "another"); !errors.Is(err, keelwright.ErrUnknown) || r.Repeated || len(r.Values) > 0 {
		t.Errorf("another request gave %+v and %v", r, err)
	}
}

// An epoch that is due while an acceptor of three is away cannot close, and leaves its coordinator's memory.
func TestAListHasTheKeysOfEpochsThatWaitedForAnAcceptor(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	id := must(w.alone("order-1", "order-1")).ID
	away := w.cluster.Issuer.Acceptors[(protocol.IDFromBytes(id).Epoch.Series.Opener()+1)%3].ID
	w.cluster.Acceptors[away].Kill()
	time.Sleep(26 * time.Second)
	check(w.cluster.StartAcceptor(away))
	restore()
	if r := w.lost(); len(r.Lost) != 1 || r.Lost[0].Key != "order-1" || len(r.KeysHeld) > 0 {
		t.Errorf("the list is %+v", r)
	}
}

func TestACopyThatOutlastsItsKeyIsNoLoss(t *testing.T) {
	w := newWorld(t, 0)
	vessel := &forgetfulBooks{embeddedBooks: newEmbedded(w)}
	stop := w.serve("vessel", vessel)
	expired := must(w.book(2)).ID
	must(w.desk.Await(w.ctx, expired, "vessel", "billing"))
	restore := w.copyOf(vessel, &stop)
	lost := must(w.book(5)).ID
	vessel.renamed = map[keelwright.ClaimKey]bool{api.NewClaimKey('k', "vessel", refOf(2)): true, api.NewClaimKey('o', "vessel", refOf(2)): true}
	restore()
	w.freeKeys("vessel")
	if r, err := w.book(2); err != nil || r.Repeated {
		t.Errorf("the key that had expired gave %+v and %v", r, err)
	}
	if r, err := w.book(5); !names(r, err, lost) {
		t.Errorf("the key that was lost gave %+v and %v", r, err)
	}
}

// forgetfulBooks look for some claims under new names, which stands in for the minutes that those take to expire.
type forgetfulBooks struct {
	*embeddedBooks
	renamed map[keelwright.ClaimKey]bool
}

type forgetfulStore struct {
	*embedded.DB
	renamed map[keelwright.ClaimKey]bool
}

type forgetfulWork struct {
	keelwright.Work
	renamed map[keelwright.ClaimKey]bool
}

func (b *forgetfulBooks) open() store {
	b.embeddedBooks.open()
	return forgetfulStore{b.db, b.renamed}
}

func (s forgetfulStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	work, err := s.DB.Begin(ctx, service, info)
	return forgetfulWork{work, s.renamed}, err
}

func (w forgetfulWork) Claim(ctx context.Context, key keelwright.ClaimKey, value []byte) ([]byte, bool, error) {
	if w.renamed[key] {
		key[0]++
	}
	return w.Work.Claim(ctx, key, value)
}

// The acceptors say the same of a service whose name they have lost with their disks, and which may have the key's copy.
func TestAServiceThatNoAcceptorKnowsDeniesNoCopy(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	must(w.book(3))
	restore()
	w.freeKeys("vessel")
	ops := []keelwright.Op{{Service: "vessel"}, {Service: "customs"}}
	if _, err := w.desk.Exec(w.ctx, ops, keelwright.Key("vessel", "order-1")); !errors.Is(err, keelwright.ErrUnknown) {
		t.Errorf("a key of the restored store ended with %v", err)
	}
	if _, err := w.desk.Exec(w.ctx, ops, keelwright.Key("billing", "order-1")); errors.Is(err, keelwright.ErrUnknown) || err == nil {
		t.Errorf("as a control, a key of another store ended with %v", err)
	}
}

// unnotedBooks drop the floor that announces a restore, for as long as they stand in for 0.1.0.
type unnotedBooks struct {
	*embeddedBooks
	old bool
}

type unnotedStore struct{ *embedded.DB }

func (b *unnotedBooks) open() store {
	if b.embeddedBooks.open(); b.old {
		return unnotedStore{b.db}
	}
	return b.db
}

func (s unnotedStore) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	return s.DB.Forget(ctx, slices.DeleteFunc(floors, func(floor keelwright.Epoch) bool {
		return slices.ContainsFunc([]string{"the latest restore of vessel", "the latest restore that has a doubt, of vessel"}, func(name string) bool {
			return floor.Series == uint64(identity.NamedMark(name, 1).Series)
		})
	}))
}

func TestAGenerationThatLeftNoNoteIsARestore(t *testing.T) {
	w := newWorld(t, 0)
	vessel := &unnotedBooks{embeddedBooks: newEmbedded(w), old: true}
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	lost := must(w.book(2)).ID
	restore()
	stop()
	vessel.old = false
	w.serve("vessel", vessel)
	if r, err := w.book(2); !names(r, err, lost) {
		t.Errorf("the lost key gave %+v and %v", r, err)
	}
	must(w.book(5)) // an upgrade holds no key
	w.awaitWarning(true)
}

func TestAPartThatAnEarlierRestoreLostLeavesNoGapBelowALaterBackupsFloor(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	id := must(w.book(3)).ID
	restore()
	w.lost("--settle-all")
	w.eventually("the floors pass the lost part", func() bool {
		return errors.Is(vessel.db.Confirm(w.ctx, keelwright.Part{Tx: id, Service: "vessel"}), keelwright.ErrForgotten)
	})
	restore = w.copyOf(vessel, &stop)
	must(w.book(6))
	restore()
	if r := w.lost(); !r.Complete || len(r.Lost) != 1 || len(r.KeysHeld) > 0 {
		t.Errorf("the second list is %+v", r)
	}
}

// The list is closed as a search would close it whose acceptors had lost every trace of the commit.
func TestACopyStopsARetryThoughAShortListWasCalledComplete(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	id := must(w.book(2)).ID
	must(w.desk.Await(w.ctx, id, "billing"))
	restore()
	w.tell("vessel", loss.Question{Verb: loss.Close})
	w.tell("vessel", loss.Question{Verb: loss.Describe}) // as the command does next, which moves the doubt on
	w.wantKey(5, "Outcome: not committed")
	must(w.book(5))
	w.wantKey(2, "Outcome: committed")
	if r, err := w.book(2); !names(r, err, id) || w.billing.count(2) != 1 {
		t.Errorf("the retry gave %+v and %v", r, err)
	}
}
