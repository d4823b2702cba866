package storetest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
)

var (
	first  = part(1, 5, 1, "yard")
	second = part(1, 5, 2, "yard")
)

type testCase struct {
	name string
	run  func(t *trial)
}

var cases = []testCase{
	{"only a commit is confirmed, and to ask changes nothing", func(t *trial) {
		t.confirm(first, keelwright.ErrLost)
		t.prepare(first, "k")
		t.confirm(first, keelwright.ErrConflict)
		t.wantHeld(first)
		t.commit(first)
		t.confirm(first, nil)
		t.prepare(second, "k")
		t.abort(second)
		t.confirm(second, keelwright.ErrLost)
		t.forget(1, 6)
		t.confirm(first, nil)
	}},
	{"a floor confirms nothing, and what committed below it is still confirmed", func(t *trial) {
		late, aborted, lost := part(1, 4, 1, "yard"), part(1, 4, 2, "yard"), part(1, 4, 3, "yard")
		t.prepare(first, "a")
		t.commit(first)
		t.prepare(aborted, "a")
		t.abort(aborted)
		t.prepare(late, "a")
		t.forget(1, 6)
		t.confirm(late, keelwright.ErrConflict)
		t.commit(late)
		for floor := range uint32(2) {
			t.confirm(first, nil)
			t.confirm(late, nil)
			for _, p := range []keelwright.Part{second, lost, {Tx: first.Tx, Service: "vessel"}} {
				t.confirm(p, keelwright.ErrForgotten)
			}
			if t.store.Confirm(t.Context(), aborted) == nil {
				t.Fatalf("Confirm(%v) = nil, and the part was aborted", aborted)
			}
			t.forget(1, 7+floor)
			t.sync()
			t.crash()
		}
	}},
	{"one service can look for another's commits, and its note of a loss outlasts its floor", func(t *trial) {
		const notes = 0xffff<<48 | 2 // a series of marks
		kept, lost := part(1, 4, 1, "vessel"), part(1, 4, 2, "vessel")
		t.prepare(kept, "a")
		t.commit(kept)
		t.prepare(keelwright.Part{Tx: lost.Tx, Service: "yard"}, "a")
		t.commit(keelwright.Part{Tx: lost.Tx, Service: "yard"})
		t.confirm(kept, nil)
		t.confirm(lost, keelwright.ErrLost)
		t.confirm(part(notes, 0, 0, "yard"), keelwright.ErrLost)
		t.forget(notes, 1)
		t.sync()
		t.forget(1, 6)
		t.crash()
		t.confirm(kept, nil)
		if err := t.store.Confirm(t.Context(), part(notes, 0, 0, "vessel")); !errors.Is(err, keelwright.ErrForgotten) {
			t.must(err)
		}
	}},
	{"the first identity is kept, with no sync", func(t *trial) {
		t.wantIdentity(someIdentity)
		t.crash()
		t.wantIdentity(1)
		t.prepare(first, "k")
		t.commit(first)
		t.forget(1, 6)
		t.wantIdentity(2)
	}},
	{"commit applies and releases", func(t *trial) {
		t.prepare(first, "k")
		t.wantHeld(first)
		t.wantCount("yard", "k", 0)
		t.prepare(second, "k", keelwright.ErrConflict)
		t.commit(first)
		t.wantHeld()
		t.wantCount("yard", "k", 1)
		t.prepare(second, "k")
	}},
	{"abort discards and releases", func(t *trial) {
		t.prepare(first, "k")
		t.abort(first)
		t.wantHeld()
		t.wantLost(first)
		t.wantCount("yard", "k", 0)
		t.prepare(second, "k")
	}},
	{"a no leaves nothing held", func(t *trial) {
		err := t.prepareWith(first, "k", func() error { return keelwright.Decline("full") })
		if !errors.Is(err, keelwright.ErrDeclined) {
			t.Fatalf("Prepare = %v, want it declined", err)
		}
		t.wantHeld()
		t.wantLost(first)
		t.wantCount("yard", "k", 0)
		t.prepare(second, "k")
	}},
	{"a panic leaves nothing held", func(t *trial) {
		func() {
			defer func() { _ = recover() }()
			if t.prepareWith(first, "k", func() error { panic("a bug") }) == nil {
				t.Error("Prepare voted prepared after a panic")
			}
		}()
		t.wantHeld()
		t.prepare(second, "k")
	}},
	{"an interrupted prepare strands no lock", func(t *trial) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		ctx = context.WithValue(ctx, verdictKey{}, func() error { interrupt(); return nil })
		if t.store.Prepare(ctx, request(first, "k")) == nil {
			t.wantHeld(first)
		}
		t.abort(first)
		t.wantHeld()
		t.prepare(second, "k")
	}},
	{"pruning passes over what is held, and spares what is above the floor", func(t *trial) {
		old, next, other := part(1, 4, 1, "yard"), part(1, 6, 1, "yard"), part(0, 1, 1, "yard")
		for _, p := range []keelwright.Part{old, next, other} {
			t.prepare(p, "a")
			t.commit(p)
		}
		t.prepare(first, "k")
		t.forget(1, 6)
		t.prepare(old, "a", nil, keelwright.ErrForgotten)
		t.prepare(next, "a")
		t.prepare(other, "a")
		t.wantHeld(first)
	}},
	{"the parts of one transaction are separate", func(t *trial) {
		other := keelwright.Part{Tx: first.Tx, Service: "vessel"}
		t.prepare(first, "k")
		t.commit(first)
		t.prepare(other, "k")
		t.wantHeld(other)
		t.wantCount("vessel", "k", 0)
		t.commit(other)
		t.wantCount("vessel", "k", 1)
		t.wantCount("yard", "k", 1)
	}},
	{"repeats change nothing", func(t *trial) {
		t.prepare(first, "k")
		t.prepare(first, "k")
		t.wantHeld(first)
		t.commit(first)
		t.commit(first)
		t.abort(first)
		t.wantCount("yard", "k", 1)
	}},
	{"a repeat replays the vote", func(t *trial) {
		refuse := func() error { return keelwright.Decline("changed my mind") }
		t.prepare(first, "k")
		t.must(t.prepareWith(first, "k", refuse))
		t.commit(first)
		t.must(t.prepareWith(first, "k", refuse))
	}},
	{"a prepare after the commit is fenced", func(t *trial) {
		t.prepare(first, "k")
		t.commit(first)
		t.forget(1, 5) // the floor's own epoch is kept
		for range 2 {
			t.prepare(first, "k")
			t.wantHeld()
			t.commit(first)
			t.wantCount("yard", "k", 1)
			t.sync()
			t.crash()
		}
	}},
	{"a prepare after the commit is forgotten is not applied", func(t *trial) {
		t.prepare(first, "k")
		t.commit(first)
		t.forget(1, 6)
		for range 2 {
			t.prepare(first, "k", nil, keelwright.ErrForgotten)
			t.wantHeld()
			t.commit(first)
			t.wantCount("yard", "k", 1)
			t.sync()
			t.crash()
		}
	}},
	{"a crash keeps the fence or the floor", func(t *trial) {
		t.prepare(first, "k")
		t.commit(first)
		t.sync()
		t.forget(1, 6)
		t.crash()
		t.prepare(first, "k", nil, keelwright.ErrForgotten)
		t.wantHeld()
	}},
	{"floors only rise, each in its own series", func(t *trial) {
		t.must(t.store.Forget(t.Context(), []keelwright.Epoch{{Series: 1, Number: 6}, {Series: 1 << 63, Number: 1 << 31}}))
		t.forget(1, 2)
		t.sync()
		t.crash()
		t.prepare(first, "a", keelwright.ErrForgotten)
		t.prepare(part(1<<63, 5, 1, "yard"), "a", keelwright.ErrForgotten)
		t.wantHeld()
		t.prepare(part(1, 6, 1, "yard"), "a")
		t.prepare(part(2, 0, 1, "yard"), "b")
	}},
	{"a part held below the floor stays held", func(t *trial) {
		t.prepare(first, "k")
		t.forget(1, 6)
		t.sync()
		t.crash()
		t.prepare(first, "k")
		t.wantHeld(first)
		t.commit(first)
		t.prepare(first, "k", nil, keelwright.ErrForgotten)
		t.wantHeld()
		t.wantCount("yard", "k", 1)
	}},
	{"a slow handler's part is not held once a review has passed it over", slowHandler},
	{"an abort that overtakes its prepare strands no lock", func(t *trial) {
		t.abort(first)
		// Either the late prepare is refused, or it is listed, so that its outcome is asked for.
		if t.store.Prepare(t.Context(), request(first, "k")) == nil {
			t.wantHeld(first)
			t.abort(first)
		}
		t.wantHeld()
		t.prepare(second, "k")
	}},
	{"a synced prepare survives crashes, with its lock", func(t *trial) {
		t.prepare(first, "k")
		t.sync()
		for range 2 {
			t.crash()
			t.wantHeld(first)
			t.wantCount("yard", "k", 0)
			t.prepare(second, "k", keelwright.ErrConflict)
		}
		t.commit(first)
		t.wantCount("yard", "k", 1)
	}},
	{"a synced outcome survives a crash", func(t *trial) {
		// After this sync the participant acknowledges, and the acceptors may forget.
		t.prepare(first, "a")
		t.prepare(second, "b")
		t.sync()
		t.commit(first)
		t.abort(second)
		t.sync()
		t.crash()
		t.wantHeld()
		t.wantCount("yard", "a", 1)
		t.wantCount("yard", "b", 0)
	}},
	{"so does that of a part found after a crash", func(t *trial) {
		t.prepare(first, "a")
		t.prepare(second, "b")
		t.sync()
		t.crash()
		t.commit(first)
		t.sync()
		t.crash()
		t.wantHeld(second)
		t.abort(second)
		t.sync()
		t.crash()
		t.wantHeld()
		t.wantCount("yard", "a", 1)
	}},
	{"an unsynced commit is whole or still held", func(t *trial) {
		t.prepare(first, "k")
		t.sync()
		t.commit(first)
		t.crash()
		t.wantCount("yard", "k", int64(1-len(t.held())))
		t.prepare(first, "k")
		t.commit(first)
		t.wantCount("yard", "k", 1)
	}},
	{"a synced prepare keeps the commit that it built on", func(t *trial) {
		t.prepare(first, "k")
		t.sync()
		t.commit(first)
		t.prepare(second, "k")
		t.sync()
		t.crash()
		t.wantHeld(second)
		t.commit(second)
		t.wantCount("yard", "k", 2)
	}},
	{"concurrent parts apply once while the floor rises", concurrent},
}

// slowHandler reviews the store while a handler runs. What that review leaves out below its floor, the acceptors may forget.
func slowHandler(t *trial) {
	var review sync.WaitGroup
	var passedOver atomic.Bool
	var inTime bool // a store may also make the review wait
	err := t.prepareWith(first, "k", func() error {
		review.Go(func() {
			err := t.store.Forget(t.Context(), []keelwright.Epoch{{Series: 1, Number: 6}})
			held, heldErr := t.store.Held(t.Context())
			passedOver.Store(err == nil && heldErr == nil && len(held) == 0)
		})
		time.Sleep(1100 * time.Millisecond)
		inTime = passedOver.Load()
		return nil
	})
	if review.Wait(); inTime && (err == nil || len(t.held()) > 0) {
		t.Fatalf("Prepare = %v, and Held() = %v: it must look at the floor again after a slow handler", err, t.held())
	}
}

func concurrent(t *trial) {
	const workers, epochs = 6, 30
	var committed [workers]int64
	var inDoubt atomic.Int64 // parts of which a call failed, and may have taken effect all the same
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			for e := uint32(0); e < epochs; e++ {
				applied, err := contend(t, part(1, e, uint64(w), "yard"))
				if err != nil {
					t.Error(err)
					inDoubt.Add(1)
					return
				}
				if applied {
					committed[w]++
				}
			}
		})
	}
	wg.Wait()
	var total int64
	for _, n := range committed {
		total += n
	}
	if doubt := inDoubt.Load(); doubt > 0 {
		got, err := t.store.Count("yard", "k")
		if t.must(err); got < total || got > total+doubt {
			t.Errorf("the count of k in yard is %d, want %d to %d", got, total, total+doubt)
		}
		return
	}
	if total < epochs {
		t.Errorf("%d parts committed, though each of %d epochs had one", total, epochs)
	}
	t.sync()
	t.crash()
	t.wantHeld()
	t.wantCount("yard", "k", total)
}

// contend takes a part through its life on a contended key, forgets the epochs before it, and
// then repeats its prepare and commit. It reports whether the part should have been applied.
func contend(t *trial, p keelwright.Part) (bool, error) {
	ctx, req := t.Context(), request(p, "k")
	err := t.store.Prepare(ctx, req)
	for giveUp := time.Now().Add(time.Minute); errors.Is(err, keelwright.ErrConflict) && time.Now().Before(giveUp); {
		time.Sleep(100 * time.Microsecond)
		err = t.store.Prepare(ctx, req)
	}
	if errors.Is(err, keelwright.ErrForgotten) {
		return false, nil
	}
	err = errors.Join(err, t.store.Sync(ctx), t.store.Commit(ctx, p), t.store.Forget(ctx, []keelwright.Epoch{p.Tx.Epoch()}))
	if again := t.store.Prepare(ctx, req); !errors.Is(again, keelwright.ErrForgotten) {
		err = errors.Join(err, again, t.store.Commit(ctx, p))
	}
	return true, err
}
