package storetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

// Three registers. Neither of the first two is above the other in both strings, and by their
// bytes "9" is above "10", as it is not by their numbers. The second's proposal is above the first's promise, so no store may ignore it.
var (
	promise    = keelwright.Register{Promised: "9"}
	acceptance = keelwright.Register{Promised: "10", Accepted: "a0"}
	highest    = keelwright.Register{Promised: strings.Repeat("f", 32), Accepted: strings.Repeat("f", 31) + "e"}
	none       keelwright.Register
)

var recoverCases = []testCase{
	{"recovery reports a held part's roster, and changes nothing else", func(t *trial) {
		t.prepare(first, "a")
		t.prepare(second, "b")
		for range 2 {
			t.wantRegister(first, none, none)
			t.wantRegister(second, none, none)
			t.wantHeld(first, second)
			t.prepare(first, "a")
			t.sync()
			t.crash()
		}
		t.commit(first)
		t.wantCount("yard", "a", 1)
	}},
	{"the longest roster is kept whole", func(t *trial) {
		req := request(first, "k")
		req.Roster = make([]byte, keelwright.MaxRosterBytes)
		for i := range req.Roster {
			req.Roster[i] = byte(i)
		}
		t.must(t.store.Prepare(t.Context(), req))
		t.sync()
		t.crash()
		got, err := t.recover(first, promise)
		t.must(err)
		if !bytes.Equal(got.Roster, req.Roster) {
			t.Fatalf("Recover gave back a roster of %d bytes that is not the one of %d that was prepared", len(got.Roster), len(req.Roster))
		}
	}},
	{"each string of a register only rises, in the order of its bytes", func(t *trial) {
		t.prepare(first, "a")
		t.prepare(second, "b")
		t.wantRegister(first, promise, promise)
		t.wantRegister(first, acceptance, promise.Max(acceptance))
		t.wantRegister(first, none, promise.Max(acceptance))
		t.wantRegister(second, acceptance, acceptance)
		t.wantRegister(second, promise, promise.Max(acceptance))
		t.wantRegister(second, highest, highest)
		t.wantRegister(second, acceptance, highest)
	}},
	{"a synced register survives crashes and repeated prepares", func(t *trial) {
		t.prepare(first, "k")
		t.sync()
		var want keelwright.Register
		for _, raise := range []keelwright.Register{acceptance, promise, highest} {
			want = want.Max(raise)
			t.wantRegister(first, raise, want)
			t.sync()
			t.crash()
			t.prepare(first, "k")
			t.wantRegister(first, none, want)
		}
	}},
	{"the parts of one transaction have separate registers and vetoes", func(t *trial) {
		vessel, billing := keelwright.Part{Tx: first.Tx, Service: "vessel"}, keelwright.Part{Tx: first.Tx, Service: "billing"}
		t.prepare(first, "k")
		t.wantRegister(first, promise, promise)
		t.wantState(billing, keelwright.PartVetoed)
		t.prepare(vessel, "k")
		t.wantRegister(vessel, none, none)
	}},
	{"a register outlives an abort", func(t *trial) {
		t.prepare(first, "k")
		t.wantRegister(first, acceptance, acceptance)
		t.abort(first)
		t.forget(1, 5) // the floor's own epoch is kept
		for range 2 {
			t.wantRegisterOrVeto(first, acceptance)
			t.abort(first)
			t.sync()
			t.crash()
		}
		t.wantRegisterOrVeto(first, acceptance)
	}},
	{"a part held below the floor keeps its register", func(t *trial) {
		t.prepare(first, "k")
		t.wantRegister(first, promise, promise)
		t.forget(1, 6)
		t.wantRegister(first, acceptance, promise.Max(acceptance))
		t.sync()
		t.crash()
		t.forget(1, 7)
		t.wantRegister(first, none, promise.Max(acceptance))
		t.commit(first)
		t.wantStateOrForgotten(first, keelwright.PartCommitted)
	}},
	{"a committed part is never vetoed", func(t *trial) {
		t.prepare(first, "a")
		t.prepare(second, "b")
		t.wantRegister(second, acceptance, acceptance)
		for _, p := range []keelwright.Part{first, second} {
			t.commit(p)
			t.abort(p)
		}
		for range 2 {
			for _, p := range []keelwright.Part{first, second} {
				t.wantState(p, keelwright.PartCommitted)
				t.prepare(p, "a")
				t.commit(p)
			}
			t.wantHeld()
			t.sync()
			t.crash()
		}
		t.forget(1, 6)
		t.wantStateOrForgotten(first, keelwright.PartCommitted)
		t.wantCount("yard", "a", 1)
	}},
	{"a synced veto is final", func(t *trial) {
		t.wantState(first, keelwright.PartVetoed)
		t.abort(first)
		t.forget(1, 5)
		for range 3 {
			t.prepare(first, "k", keelwright.ErrVetoed)
			t.wantHeld()
			t.sync()
			t.crash()
		}
		t.wantState(first, keelwright.PartVetoed)
		t.prepare(second, "k")
	}},
	{"a part that was declined or aborted can be vetoed", func(t *trial) {
		if err := t.prepareWith(first, "k", func() error { return keelwright.Decline("full") }); err == nil {
			t.Fatal("Prepare voted prepared after a decline")
		}
		t.prepare(second, "k")
		t.abort(second)
		for _, p := range []keelwright.Part{first, second} {
			t.wantState(p, keelwright.PartVetoed)
			t.prepare(p, "k", keelwright.ErrVetoed)
		}
		t.wantHeld()
	}},
	{"a crash keeps the veto or the floor", func(t *trial) {
		t.wantState(first, keelwright.PartVetoed)
		t.sync()
		t.forget(1, 6)
		for range 2 {
			t.prepare(first, "k", keelwright.ErrVetoed, keelwright.ErrForgotten)
			t.wantStateOrForgotten(first, keelwright.PartVetoed)
			t.wantHeld()
			t.crash()
		}
	}},
	{"pruning spares the vetoes and registers above the floor", func(t *trial) {
		next, other, aborted := part(1, 6, 1, "yard"), part(0, 1, 1, "yard"), part(1, 6, 2, "yard")
		t.wantState(next, keelwright.PartVetoed)
		t.wantState(other, keelwright.PartVetoed)
		t.prepare(aborted, "k")
		t.wantRegister(aborted, promise, promise)
		t.abort(aborted)
		t.forget(1, 6)
		t.sync()
		t.crash()
		t.prepare(next, "k", keelwright.ErrVetoed)
		t.prepare(other, "k", keelwright.ErrVetoed)
		t.wantRegisterOrVeto(aborted, promise)
	}},
	{"recovery below the floor claims nothing", func(t *trial) {
		// The part may have committed, so a veto would be a false report.
		t.forget(1, 6)
		for range 2 {
			if got, err := t.recover(first, promise); !errors.Is(err, keelwright.ErrForgotten) {
				t.Fatalf("Recover below the floor = %+v, %v, want ErrForgotten", got, err)
			}
			t.commit(first)
			t.sync()
			t.crash()
		}
	}},
	{"a commit of a part that the store does not have is reported", func(t *trial) {
		t.wantLost(first)
		t.wantLost(first)
		t.wantState(second, keelwright.PartVetoed)
		t.wantLost(second)
		t.wantHeld()
	}},
	{"a veto during a prepare stops it", func(t *trial) { vetoDuringPrepare(t, t) }},
	{"a prepare that hangs cannot keep out a veto", vetoHungPrepare},
	{"a prepare and a veto that race agree on the winner", func(t *trial) { raceVeto(t, t) }},
	{"recovery that races with a commit never vetoes", func(t *trial) { raceCommit(t, t) }},
	{"registers that are raised at once keep the highest", func(t *trial) { raceRegister(t, t) }},
}

var sharedRecoverCases = []sharedCase{
	{"a replica sees another's roster, register and veto", func(a, b *trial) {
		a.prepare(first, "a")
		a.sync()
		b.wantRegister(first, promise, promise)
		a.wantRegister(first, acceptance, promise.Max(acceptance))
		a.wantState(second, keelwright.PartVetoed)
		a.sync()
		a.must(a.store.(Shared).Close())
		b.wantRegister(first, none, promise.Max(acceptance))
		b.prepare(second, "b", keelwright.ErrVetoed)
		b.must(b.retry(b.store.Commit, first))
		b.wantState(first, keelwright.PartCommitted)
	}},
	{"a register outlives another replica's abort", func(a, b *trial) {
		a.prepare(first, "k")
		a.wantRegister(first, acceptance, acceptance)
		a.sync()
		b.must(b.retry(b.store.Abort, first))
		a.wantRegisterOrVeto(first, acceptance)
	}},
	{"a veto during another replica's prepare stops it", vetoDuringPrepare},
	{"a prepare and another replica's veto agree on the winner", raceVeto},
	{"recovery that races with another replica's commit never vetoes", raceCommit},
	{"registers that replicas raise at once keep the highest", raceRegister},
}

// vetoDuringPrepare has b recover a part in the middle of a's Prepare, which waits for the answer.
func vetoDuringPrepare(a, b *trial) {
	var got keelwright.Record
	var recoverErr error
	err := a.prepareWith(first, "k", func() error {
		ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second)
		defer cancel()
		got, recoverErr = b.store.Recover(ctx, first, none)
		return nil
	})
	switch {
	case errors.Is(recoverErr, keelwright.ErrConflict) && err == nil:
		b.wantRegister(first, none, none)
	case recoverErr == nil && got.State == keelwright.PartVetoed && err != nil:
		b.wantHeld()
		b.prepare(first, "k", keelwright.ErrVetoed)
		b.prepare(second, "k")
	default:
		a.Fatalf("Prepare = %v, and Recover during it = %+v, %v; want a veto that fails the Prepare, or ErrConflict", err, got, recoverErr)
	}
}

const raceRounds = 60

// together runs the functions at once. The last starts a little later in each round, so that
// over the rounds it meets the others at many points.
func together(round int, fs ...func()) {
	var wg sync.WaitGroup
	for i, f := range fs {
		wg.Go(func() {
			if i == len(fs)-1 {
				time.Sleep(time.Duration(round*round) * time.Microsecond)
			}
			f()
		})
	}
	wg.Wait()
}

func raceVeto(a, b *trial) {
	for round := range raceRounds {
		p := part(1, 5, uint64(round), "yard")
		var got keelwright.Record
		var prepareErr, recoverErr error
		together(round,
			func() { prepareErr = a.store.Prepare(a.Context(), request(p, "k")) },
			func() { got, recoverErr = b.recover(p, promise) })
		a.must(recoverErr)
		switch {
		case got.State == keelwright.PartVetoed && prepareErr != nil:
			a.prepare(p, "k", keelwright.ErrVetoed)
		case got.State == keelwright.PartHeld:
			a.wantHeld(p)
			a.wantRegister(p, none, promise)
			a.must(a.retry(a.store.Abort, p))
		default:
			a.Fatalf("Prepare = %v, and Recover at the same time = %+v", prepareErr, got)
		}
		a.wantHeld()
	}
}

// raceCommit also raises the floor, so that the part's fence may vanish under Recover.
func raceCommit(a, b *trial) {
	for round := range raceRounds {
		p := part(1, uint32(round), 1, "yard")
		a.prepare(p, "k")
		a.sync()
		var commitErr, recoverErr error
		done := make(chan struct{})
		together(round, func() {
			for recoverErr == nil {
				got, err := b.recover(p, promise)
				if err != nil && !errors.Is(err, keelwright.ErrForgotten) || got.State == keelwright.PartVetoed {
					recoverErr = fmt.Errorf("as the part committed, Recover = %+v, %v", got, err)
				}
				select {
				case <-done:
					return
				case <-time.After(50 * time.Microsecond):
				}
			}
		}, func() {
			defer close(done)
			if commitErr = a.retry(a.store.Commit, p); commitErr == nil {
				commitErr = a.store.Forget(a.Context(), []keelwright.Epoch{{Series: 1, Number: uint32(round + 1)}})
			}
		})
		a.must(errors.Join(commitErr, recoverErr))
		a.wantStateOrForgotten(p, keelwright.PartCommitted)
		a.wantCount("yard", "k", int64(round+1))
	}
}

// vetoHungPrepare does as a participant does with a handler that ignores its context. While an acceptor is away,
// only the veto can release the other services' locks.
func vetoHungPrepare(t *trial) {
	entered, leave, prepared := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	hang := func() error { close(entered); <-leave; return nil }
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), verdictKey{}, hang))
	go func() { prepared <- t.store.Prepare(ctx, request(first, "k")) }()
	<-entered
	cancel()
	defer func() {
		if close(leave); <-prepared == nil {
			t.Errorf("the Prepare succeeded after its veto")
		}
	}()
	evictor, mayEvict := t.store.(keelwright.Evictor)
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		mayEvict = mayEvict && !evictor.Evict(first)
		got, err := t.store.Recover(t.Context(), first, none)
		if err == nil && got.State == keelwright.PartVetoed {
			return
		}
		if !errors.Is(err, keelwright.ErrConflict) || time.Now().After(giveUp) {
			t.Fatalf("Recover beside a Prepare that hangs = %+v, %v; it must veto the part, at once or after Evict", got, err)
		}
	}
}

// raceRegister has each side raise one string, so a write of both that follows a stale read shows.
func raceRegister(a, b *trial) {
	a.prepare(first, "k")
	a.sync()
	for round := range raceRounds {
		ballot := fmt.Sprintf("%04x", round)
		var aErr, bErr error
		together(0,
			func() { _, aErr = a.recover(first, keelwright.Register{Promised: ballot}) },
			func() { _, bErr = b.recover(first, keelwright.Register{Accepted: ballot}) })
		a.must(errors.Join(aErr, bErr))
		a.wantRegister(first, none, keelwright.Register{Promised: ballot, Accepted: ballot})
	}
}

// recover repeats Recover after a conflict, as a participant does.
func (t *trial) recover(p keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		got, err := t.store.Recover(t.Context(), p, raise)
		if !errors.Is(err, keelwright.ErrConflict) || time.Now().After(giveUp) {
			return got, err
		}
	}
}

// wantRegister raises the register of a part that must be held.
func (t *trial) wantRegister(p keelwright.Part, raise, want keelwright.Register) {
	t.Helper()
	got, err := t.recover(p, raise)
	t.must(err)
	if got.State != keelwright.PartHeld || got.Register != want || !bytes.Equal(got.Roster, roster(p)) {
		t.Fatalf("Recover(%v, %+v) = %+v, want it held, with the register %+v and the roster %v", p, raise, got, want, roster(p))
	}
}

// wantRegisterOrVeto prepares an aborted part again. A store may have vetoed it, and so be rid of its register.
func (t *trial) wantRegisterOrVeto(p keelwright.Part, want keelwright.Register) {
	t.Helper()
	err := t.store.Prepare(t.Context(), request(p, "k"))
	if errors.Is(err, keelwright.ErrVetoed) {
		t.wantState(p, keelwright.PartVetoed)
		return
	}
	t.must(err)
	t.wantRegister(p, none, want)
}

func (t *trial) wantState(p keelwright.Part, want keelwright.PartState) {
	t.Helper()
	if got, err := t.recover(p, none); err != nil || got.State != want {
		t.Fatalf("Recover(%v) = %+v, %v, want the state %v", p, got, err, want)
	}
}

// wantStateOrForgotten is for a part below the floor, whose record the store need not have pruned yet.
func (t *trial) wantStateOrForgotten(p keelwright.Part, want keelwright.PartState) {
	t.Helper()
	if got, err := t.recover(p, none); !errors.Is(err, keelwright.ErrForgotten) && (err != nil || got.State != want) {
		t.Fatalf("Recover(%v) = %+v, %v, want the state %v or ErrForgotten", p, got, err, want)
	}
}

func (t *trial) wantLost(p keelwright.Part) {
	t.Helper()
	if err := t.store.Commit(t.Context(), p); !errors.Is(err, keelwright.ErrLost) {
		t.Fatalf("Commit(%v) = %v, want ErrLost for a part that was never committed and is not held", p, err)
	}
}
