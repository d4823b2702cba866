package apitest_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// put stores the payload under an exclusive lock, and counts the times that it has.
func put(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
	return errors.Join(tx.Put("value", req.Payload), tx.Add("puts", 1))
}

func (p *participant) op(payload string) keelwright.Op {
	return keelwright.Op{Service: p.services[0], Payload: []byte(payload)}
}

// wantApplied drains the participant, and checks what its first service then has.
func (p *participant) wantApplied(t *testing.T, puts int64, value string) {
	t.Helper()
	if err := p.stop(); err != nil {
		t.Fatal(err)
	}
	gotPuts, gotValue := must(p.Count(p.services[0], "puts")), must(p.Get(p.services[0], "value"))
	if held := must(p.Held(t.Context())); gotPuts != puts || string(gotValue) != value || len(held) > 0 {
		t.Errorf("%d puts, value %.20q and %d held; want %d, %.20q and none", gotPuts, gotValue, len(held), puts, value)
	}
}

func submit(ctx context.Context, client *keelwright.Client, ops ...keelwright.Op) error {
	tx, err := client.Begin(ctx, ops...)
	if err != nil {
		return err
	}
	return client.Submit(ctx, tx)
}

// submitPastStalls is submit for a test of why a transaction fails. One that fails over may be
// aborted where it would have been refused, or lose its cause, so such a try is made again: but
// only if an acceptor was seen to stall during it.
func submitPastStalls(ctx context.Context, client *keelwright.Client, ops ...keelwright.Op) error {
	for {
		before := shared.stalls.Load()
		err := submit(ctx, client, ops...)
		aborted, ok := errors.AsType[*keelwright.AbortedError](err)
		if !ok || shared.stalls.Load() == before || aborted.Cause != keelwright.CauseAbandoned && aborted.Cause != keelwright.CauseUnreachable {
			return err
		}
	}
}

func wantAborted(t *testing.T, err error, cause keelwright.Cause, service string) {
	t.Helper()
	if aborted, ok := errors.AsType[*keelwright.AbortedError](err); !ok || aborted.Cause != cause || aborted.Service != service {
		t.Errorf("got %v, want an abort (%s: %s)", err, service, cause)
	}
}

func TestBadInputReachesNoService(t *testing.T) {
	ctx, client := dial(t)
	var asked atomic.Int64
	p := serve(t, 65, func(context.Context, *embedded.Tx, keelwright.Request) error {
		asked.Add(1)
		return nil
	})
	var tooMany []keelwright.Op
	for _, service := range p.services {
		tooMany = append(tooMany, keelwright.Op{Service: service})
	}
	for name, ops := range map[string][]keelwright.Op{
		"no services":           nil,
		"a service twice":       {p.op("a"), tooMany[1], p.op("b")},
		"a never-issued one":    {p.op("a"), {Service: "never-issued"}},
		"a malformed name":      {p.op("a"), {Service: "two words"}},
		"a payload over 64 KiB": {p.op(strings.Repeat("x", 64<<10+1))},
		"65 services":           tooMany,
	} {
		if _, err := client.Commit(ctx, ops...); !errors.Is(err, keelwright.ErrInvalid) {
			t.Errorf("%s: got %v, want ErrInvalid", name, err)
		}
	}
	// A service that was issued a credential and is down may yet come up.
	down := []keelwright.Op{p.op("a"), {Service: "absent"}}
	_, err := client.Commit(ctx, down...)
	if r, ok := errors.AsType[*keelwright.RefusedError](err); !ok || r.Cause != keelwright.CauseUnreachable || r.Service != "absent" {
		t.Errorf("a service that is down: got %v, want a refusal that names it", err)
	}
	if err := submitPastStalls(ctx, client, down...); !errors.Is(err, keelwright.ErrRefused) {
		t.Errorf("a first try with a service that is down: got %v, want ErrRefused", err)
	}
	// This also gives any stray prepare the time to arrive.
	must(client.Commit(ctx, p.op("good")))
	if n := asked.Load(); n != 1 {
		t.Errorf("services were asked %d times, want only the once for good input", n)
	}
}

func TestMalformedIDs(t *testing.T) {
	good := keelwright.ID{0xab, 27: 1}.String()
	for _, text := range []string{"", "1234", good[1:], good + "00", strings.ReplaceAll(good, "-", ""), "g" + good[1:]} {
		if _, err := keelwright.ParseID(text); !errors.Is(err, keelwright.ErrInvalid) {
			t.Errorf("ParseID(%q): got %v, want ErrInvalid", text, err)
		}
	}
}

func TestAPanicCostsOneTransaction(t *testing.T) {
	ctx, client := dial(t)
	other := serve(t, 1, put)
	p := serve(t, 1, func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		err := put(ctx, tx, req)
		if string(req.Payload) == "panic" {
			panic("with a lock held")
		}
		return err
	})
	wantAborted(t, submitPastStalls(ctx, client, p.op("panic"), other.op("first")), keelwright.CauseFailed, p.services[0])
	if _, err := client.Commit(ctx, p.op("fine"), other.op("second")); err != nil {
		t.Fatal(err)
	}
	p.wantApplied(t, 1, "fine")
	other.wantApplied(t, 1, "second")
}

func TestAHangCostsOneTransaction(t *testing.T) {
	ctx, client := dial(t)
	hanging, hang := make(chan struct{}), make(chan struct{})
	other := serve(t, 1, put)
	p := serve(t, 1, func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if string(req.Payload) == "hang" {
			close(hanging)
			<-hang // ignoring its context
		}
		return put(ctx, tx, req)
	})
	release := sync.OnceFunc(func() { close(hang) })
	defer release()
	told := make(chan error, 1)
	go func() { told <- submit(ctx, client, p.op("hang"), other.op("first")) }()
	receive(ctx, t, hanging)
	if _, err := client.Commit(ctx, p.op("meanwhile")); err != nil {
		t.Errorf("while a handler hangs: %v", err)
	}
	wantAborted(t, <-told, keelwright.CauseTimeout, p.services[0])
	if _, err := client.Commit(ctx, p.op("after"), other.op("second")); err != nil {
		t.Errorf("after the vote deadline: %v", err)
	}
	release() // a prepare that succeeds this late must leave no lock behind
	p.wantApplied(t, 2, "after")
	other.wantApplied(t, 1, "second")
}

func TestAHungHandlerLosesItsLocks(t *testing.T) {
	ctx, client := dial(t)
	hang, late := make(chan struct{}), make(chan error, 1)
	var first atomic.Bool
	p := serve(t, 1, func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		err := put(ctx, tx, req)
		if !first.Swap(true) {
			<-hang // ignoring its context, with the key locked
			late <- tx.Put("late", nil)
			return nil // and ignoring the error
		}
		return err
	})
	release := sync.OnceFunc(func() { close(hang) })
	defer release()
	wantAborted(t, submit(ctx, client, p.op("key")), keelwright.CauseTimeout, p.services[0])
	for submit(ctx, client, p.op("key")) != nil {
		if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
			t.Fatal("the key stayed locked")
		}
	}
	release()
	if <-late == nil {
		t.Error("a handler that had lost its locks took another")
	}
	p.wantApplied(t, 1, "key")
}

func TestResubmitAndLookup(t *testing.T) {
	ctx, client := dial(t)
	var declined atomic.Bool
	p := serve(t, 1, func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if string(req.Payload) == "not at first" && !declined.Swap(true) {
			return keelwright.Decline("a second thought would say yes")
		}
		return put(ctx, tx, req)
	})
	// Another client, as after a restart, has only what the first one saved.
	successor := must(keelwright.Dial(ctx, testCluster().Client()))
	defer successor.Close()
	for _, c := range []struct {
		payload string
		err     error
		outcome keelwright.Outcome
	}{{"once", nil, keelwright.Committed}, {"not at first", keelwright.ErrAborted, keelwright.Aborted}} {
		tx := must(client.Begin(ctx, p.op(c.payload)))
		restored := new(keelwright.Transaction)
		check(restored.UnmarshalBinary(must(tx.MarshalBinary())))
		for i, err := range []error{client.Submit(ctx, tx), client.Submit(ctx, tx), successor.Submit(ctx, restored)} {
			if !errors.Is(err, c.err) {
				t.Errorf("%q, submission %d: got %v, want %v", c.payload, i+1, err, c.err)
			}
		}
		if outcome, err := successor.Lookup(ctx, tx.ID()); outcome != c.outcome || err != nil {
			t.Errorf("%q: looked up %v, %v; want %v", c.payload, outcome, err, c.outcome)
		}
	}

	// An answer never changes, even one given before the transaction was submitted.
	early := must(client.Begin(ctx, p.op("looked up first")))
	if outcome, err := client.Lookup(ctx, early.ID()); outcome != keelwright.Aborted {
		t.Errorf("before submitting: looked up %v, %v", outcome, err)
	}
	if err := client.Submit(ctx, early); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("submitting after that: %v", err)
	}
	p.wantApplied(t, 1, "once")
}

// gated returns a participant that says when it is asked, and votes only once it is released.
func gated(t *testing.T) (_ *participant, asked <-chan struct{}, release func()) {
	entered, gate := make(chan struct{}, 1), make(chan struct{})
	return serve(t, 1, func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		entered <- struct{}{}
		select {
		case <-gate:
			return put(ctx, tx, req)
		case <-ctx.Done():
			return ctx.Err()
		}
	}), entered, func() { close(gate) }
}

func receive(ctx context.Context, t *testing.T, event <-chan struct{}) {
	t.Helper()
	select {
	case <-event:
	case <-ctx.Done():
		t.Fatal(ctx.Err())
	}
}

func TestGivingUpIsUnknownNotAborted(t *testing.T) {
	ctx, client := dial(t)
	p, asked, release := gated(t)
	tx := must(client.Begin(ctx, p.op("slow")))
	impatient, giveUp := context.WithCancel(ctx)
	defer giveUp()
	told := make(chan error, 1)
	go func() { told <- client.Submit(impatient, tx) }()
	receive(ctx, t, asked)
	giveUp()
	err := <-told
	if unknown, ok := errors.AsType[*keelwright.UnknownError](err); !ok || unknown.ID != tx.ID() || !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want an UnknownError with the id", err)
	}
	release()
	if outcome, err := client.Lookup(ctx, tx.ID()); outcome != keelwright.Committed {
		t.Errorf("looked up %v, %v", outcome, err)
	}
	p.wantApplied(t, 1, "slow")
}

func TestServeDrainsBeforeItReturns(t *testing.T) {
	ctx, client := dial(t)
	voted := make(chan struct{}, 1)
	leaving := serve(t, 1, put, keelwright.WithTrace(keelwright.Trace{Vote: func(keelwright.Part, bool) { voted <- struct{}{} }}))
	slow, _, release := gated(t)
	told := make(chan error, 1)
	go func() { told <- submit(ctx, client, leaving.op("drained"), slow.op("late")) }()
	receive(ctx, t, voted)

	stopped := make(chan error, 1)
	go func() { stopped <- leaving.stop() }()
	select {
	case err := <-stopped:
		t.Fatalf("Serve returned %v with a prepared part undecided", err)
	case <-time.After(200 * time.Millisecond):
	}
	release()
	if err := <-told; err != nil {
		t.Fatal(err)
	}
	leaving.wantApplied(t, 1, "drained")
}
