package storetest

import (
	"context"
	"errors"
	"time"

	"github.com/keelwright/keelwright"
)

type sharedCase struct {
	name string
	run  func(a, b *trial)
}

var sharedCases = []sharedCase{
	{"replicas that start at once have one identity", func(a, b *trial) {
		var theirs uint64
		other := make(chan error)
		go func() {
			var err error
			theirs, err = b.store.Identity(b.Context(), 2)
			other <- err
		}()
		ours, err := a.store.Identity(a.Context(), 1)
		if a.must(errors.Join(err, <-other)); ours != theirs || ours != 1 && ours != 2 {
			a.Fatalf("the replicas were given the identities 1 and 2, and returned %d and %d", ours, theirs)
		}
	}},
	{"a replica sees the floors that another has synced", func(a, b *trial) {
		const series = 0xffff<<48 | 1 // as that of a mark, by which a replica is told from a copy
		for floor := range uint32(3) {
			mark := part(series, floor, 0, "yard")
			b.confirm(mark, keelwright.ErrLost)
			a.forget(series, floor+1)
			a.sync()
			if err := b.store.Confirm(b.Context(), mark); !errors.Is(err, keelwright.ErrForgotten) {
				b.must(err)
			}
		}
	}},
	{"a replica sees what another holds and has committed", func(a, b *trial) {
		a.prepare(first, "k")
		a.sync()
		b.wantHeld(first)
		b.prepare(second, "k", keelwright.ErrConflict)
		b.must(b.prepareWith(first, "k", func() error { return keelwright.Decline("changed my mind") }))
		a.commit(first)
		b.prepare(first, "k")
		b.wantHeld()
		b.commit(first)
		b.wantCount("yard", "k", 1)
	}},
	{"a replica finishes what a dead one left", func(a, b *trial) {
		a.prepare(first, "a")
		a.prepare(second, "b")
		a.sync()
		a.must(a.store.(Shared).Close())
		b.must(b.retry(b.store.Commit, first))
		b.must(b.retry(b.store.Abort, second))
		b.wantHeld()
		b.wantCount("yard", "a", 1)
		b.wantCount("yard", "b", 0)
	}},
	{"a replica finishes what a frozen one left, and claims nothing sooner", func(a, b *trial) {
		a.prepare(first, "k")
		a.sync()
		b.must(b.retry(b.store.Commit, first))
		b.wantHeld()
		b.wantCount("yard", "k", 1)
		a.commit(first)
		a.wantCount("yard", "k", 1)
	}},
	{"a replica does not vote for a prepare that may still fail", func(a, b *trial) {
		var twin error
		var twinRan bool
		err := a.prepareWith(first, "k", func() error {
			twin = b.prepareWith(first, "k", func() error { twinRan = true; return nil })
			return keelwright.Decline("full")
		})
		// A store whose handlers run before it locks anything lets the twin overtake. Its vote then rests
		// on its own work, which the decline must neither undo nor contradict.
		if twin == nil && twinRan && err == nil {
			b.wantHeld(first)
		} else if !errors.Is(err, keelwright.ErrDeclined) || !errors.Is(twin, keelwright.ErrConflict) {
			a.Fatalf("the two prepares returned %v and %v, want a decline and a conflict, or two votes for the twin's own work", err, twin)
		}
		b.prepare(first, "k")
		b.wantHeld(first)
		b.must(b.retry(b.store.Commit, first))
		b.wantCount("yard", "k", 1)
	}},
	{"a floor that rises during a prepare strands no lock", func(a, b *trial) {
		if a.prepareWith(first, "k", func() error { b.forget(1, 6); return nil }) == nil {
			b.wantHeld(first)
			a.abort(first)
		}
		b.wantHeld()
		b.prepare(part(1, 6, 1, "yard"), "k")
	}},
	{"replicas that race to prepare, commit and forget apply each part once", race},
}

// retry repeats a commit or an abort after an error, as a participant does.
func (t *trial) retry(finish func(context.Context, keelwright.Part) error, p keelwright.Part) error {
	err := finish(t.Context(), p)
	for giveUp := time.Now().Add(time.Minute); err != nil && time.Now().Before(giveUp); {
		time.Sleep(time.Millisecond)
		err = finish(t.Context(), p)
	}
	return err
}

// race has both replicas take every part through its life. The one that is ahead raises the floor
// while the other may be anywhere in its prepare.
func race(a, b *trial) {
	const epochs = 100
	for e := range uint32(epochs) {
		p := part(1, e, 1, "yard")
		other := make(chan error)
		go func() { other <- b.see(p) }()
		a.must(errors.Join(a.see(p), <-other))
		a.wantHeld()
		a.wantCount("yard", "k", int64(e+1))
	}
}

// see commits a part and forgets it, unless another replica has.
func (t *trial) see(p keelwright.Part) error {
	ctx := t.Context()
	err := keelwright.ErrConflict
	for giveUp := time.Now().Add(time.Minute); errors.Is(err, keelwright.ErrConflict) && time.Now().Before(giveUp); {
		err = t.store.Prepare(ctx, request(p, "k"))
	}
	if errors.Is(err, keelwright.ErrForgotten) {
		return nil
	}
	above := keelwright.Epoch{Series: 1, Number: p.Tx.Epoch().Number + 1}
	return errors.Join(err, t.store.Sync(ctx), t.retry(t.store.Commit, p), t.store.Forget(ctx, []keelwright.Epoch{above}))
}
