package pause_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/ops/pause"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestStoresThatAreRestoredToAPauseHaveBalancedBooks(t *testing.T) {
	b := newBank(t)
	var stopped atomic.Bool
	var serial, commits atomic.Int64
	var load sync.WaitGroup
	stop := func() { stopped.Store(true); load.Wait() }
	defer stop()
	for style, transfer := range b.styles(b.cluster.Client()) {
		load.Go(func() {
			for !stopped.Load() {
				if err := transfer(int(serial.Add(1))); err == nil {
					commits.Add(1)
				} else if t.Log(style, err); turnedAway(err) {
					t.Error("a transfer did not wait")
				}
			}
		})
	}
	for total(b.backUp()()) == 0 { // the control
		if b.ctx.Err() != nil {
			t.Fatal("copies agree even with no pause")
		}
	}
	var copies map[string]*branch
	for range 5 {
		for before := commits.Load(); commits.Load() < before+20 && b.ctx.Err() == nil; {
			time.Sleep(time.Millisecond)
		}
		var open func() map[string]*branch
		b.pause(func() { open = b.backUp() })
		if copies = open(); total(copies) != 0 {
			t.Fatalf("the copies' balances add up to %d", total(copies))
		}
	}
	if _, err := b.cluster.Client().Commit(b.ctx, transfer(1)...); turnedAway(err) { // for the restore to lose
		t.Fatal(err)
	}
	stop()

	for _, at := range b.branches {
		at.service.Close()
	}
	for name, at := range copies {
		b.serve(name, at, word.For(b.cluster.ServiceProfile(name), at.db, 1))
	}
	for name, at := range copies { // no pause holds beside a restored store, so this waits for the outcomes itself
		for len(must(at.db.Held(b.ctx))) > 0 {
			if time.Sleep(10 * time.Millisecond); b.ctx.Err() != nil {
				t.Fatalf("the copy of %s still holds a part", name)
			}
		}
	}
	if total(copies) != 0 {
		t.Errorf("once they are served, the copies' balances add up to %d", total(copies))
	}
}

func TestWorkWaitsOutALongPauseAndOtherServicesCarryOn(t *testing.T) {
	b := newBank(t)
	b.serve("canteen", b.open(vfs.NewCrashableMem()))
	var over atomic.Bool
	var waiting sync.WaitGroup
	defer waiting.Wait()
	b.pause(func() {
		defer over.Store(true)
		client := b.cluster.Client() // which starts during the pause
		for style, transfer := range b.styles(client) {
			waiting.Go(func() {
				if err := transfer(1); err != nil || !over.Load() {
					t.Errorf("%s returned %v; the pause was over: %v", style, err, over.Load())
				}
			})
		}
		ctx, cancel := context.WithTimeout(b.ctx, keelwright.Lease+flow.OutageAfter/2)
		defer cancel()
		if _, err := client.Commit(ctx, transfer(1)...); !errors.Is(err, keelwright.ErrRefused) || ctx.Err() == nil {
			t.Errorf("a caller that could not wait got %v, and its context's error is %v", err, ctx.Err())
		}
		if _, err := client.Commit(b.ctx, op("canteen", 1)); err != nil {
			t.Error(err)
		}
	})
}

func TestARepeatOfACommittedTransactionIsAnsweredInAPause(t *testing.T) {
	askInAPause := func(t *testing.T, ask func(context.Context, *keelwright.Client, *keelwright.Transaction) error) {
		b := newBank(t)
		client := b.cluster.Client()
		var tx *keelwright.Transaction
		for err := keelwright.ErrAborted; err != nil; {
			if tx, err = client.Begin(b.ctx, transfer(1)...); err != nil {
				t.Fatal(err)
			}
			err = client.Submit(b.ctx, tx)
		}
		b.pause(func() {
			ctx, cancel := context.WithTimeout(b.ctx, flow.LockTime)
			defer cancel()
			if err := ask(ctx, client, tx); err != nil {
				t.Error(err)
			}
		})
	}
	t.Run("control, with a lookup", func(t *testing.T) {
		askInAPause(t, func(ctx context.Context, c *keelwright.Client, tx *keelwright.Transaction) error {
			_, err := c.Lookup(ctx, tx.ID())
			return err
		})
	})
	t.Run("submitted again", func(t *testing.T) {
		knownbug.Fails(t, "check-4202")
		askInAPause(t, func(ctx context.Context, c *keelwright.Client, tx *keelwright.Transaction) error {
			return c.Submit(ctx, tx)
		})
	})
}

func TestAPauseOutlivesItsServicesButNotOneOfThreeAcceptors(t *testing.T) {
	b := newBank(t)
	b.pause(func() {
		for _, name := range accounts {
			b.branches[name].service.Close()
			b.serve(name, b.branches[name])
		}
	})
	const why = "acceptors [0] did not answer"
	b.breaks(b.ctx, 0, why, func() { b.cluster.StopAcceptor(0) })
	r, err := pause.Run(b.ctx, b.admin, accounts, 0, func() {})
	if r != (pause.Result{}) || err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("the pause gave %+v and %v, and should have been refused before any work waited", r, err)
	}
}

func TestAPauseOutlivesAnAcceptorWhereAMajorityIsEnough(t *testing.T) {
	b := newBank(t)
	for _, f := range []func(){func() { b.cluster.StopAcceptor(0) }, func() {}} {
		if r, err := pause.RunOnAMajority(b.ctx, b.admin, accounts, 0, f); err != nil || !r.Held {
			t.Fatalf("the pause gave %+v, %v", r, err)
		}
	}
}

// breaks expects a pause to run f, and then to say that it has not held.
func (b *bank) breaks(ctx context.Context, patience time.Duration, why string, f func()) {
	b.Helper()
	if r, err := pause.Run(ctx, b.admin, accounts, patience, f); !r.Ran || r.Held || err == nil || !strings.Contains(err.Error(), why) {
		b.Errorf("the pause gave %+v and %v, want an error that says %q", r, err, why)
	}
}

func TestAPauseEndsByItselfAndThenHasNotHeld(t *testing.T) {
	b := newBank(t)
	var gone atomic.Bool
	b.breaks(b.cutOff(func(int) bool { return gone.Load() }), 0, "heard nothing of the pause", func() {
		gone.Store(true)
		defer gone.Store(false)
		if _, err := b.cluster.Client().Commit(b.ctx, transfer(1)...); err != nil {
			t.Error(err)
		}
	})
}

func TestAPauseHasNotHeldIfAMajorityRestarts(t *testing.T) {
	b := newBank(t)
	b.breaks(b.ctx, 0, "restarted", func() {
		for i := range 2 {
			b.cluster.StopAcceptor(i)
			b.cluster.StartAcceptor(i)
		}
	})
}

// The operator cannot reach acceptor 2, and a client can reach no other, so neither of those hears of the pause.
func TestAPauseHasNotHeldIfATransactionGetsRoundIt(t *testing.T) {
	b := newBank(t)
	client := must(keelwright.Dial(b.cutOff(func(a int) bool { return a != 2 }), b.cluster.ClientProfile("stray"), quiet))
	defer client.Close()
	r, err := pause.RunOnAMajority(b.cutOff(func(a int) bool { return a == 2 }), b.admin, accounts, 0, func() {
		if _, err := client.Commit(b.ctx, transfer(1)...); err != nil {
			t.Error(err)
		}
	})
	if !r.Ran || r.Held || err == nil || !strings.Contains(err.Error(), "accepted a commit") {
		t.Errorf("the pause gave %+v and %v", r, err)
	}
}

// A cluttered store lists one more part while it is told to, as if another replica had prepared it.
type cluttered struct {
	*embedded.DB
	on *atomic.Bool
}

func (c cluttered) Held(ctx context.Context) ([]keelwright.Part, error) {
	held, err := c.DB.Held(ctx)
	if _, asked := ctx.Deadline(); asked && c.on.Load() { // a review, which has no deadline, would settle it
		held = append(held, keelwright.Part{Tx: keelwright.ID{1}, Service: "yard"})
	}
	return held, err
}

func TestAPauseNeitherBeginsNorHoldsWhileAStoreHasAPart(t *testing.T) {
	b := newBank(t)
	store := cluttered{b.branches["yard"].db, new(atomic.Bool)}
	b.branches["yard"].service.Close()
	b.cluster.Serve(store, "yard")
	const why, patience = "yard still holds a part", 5 * time.Second
	b.breaks(b.ctx, patience, why, func() { store.on.Store(true) })
	if r, err := pause.Run(b.ctx, b.admin, accounts, patience, func() {}); r.Ran || err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("the pause gave %+v and %v", r, err)
	}
}

func TestAPauseCoversEveryShard(t *testing.T) {
	b := newBank(t)
	b.serve("yard.shard-1", b.open(vfs.NewCrashableMem()))
	b.pause(func() {})
	b.breaks(b.ctx, 5*time.Second, "yard.shard-1", func() { b.branches["yard.shard-1"].service.Close() })
}
