package apitest_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

type answer struct {
	id  keelwright.ID
	err error
}

// callGo calls Go. A second call of the callback panics.
func callGo(ctx context.Context, client *keelwright.Client, ops ...keelwright.Op) chan answer {
	told := make(chan answer, 1)
	client.Go(ctx, ops, func(id keelwright.ID, err error) {
		told <- answer{id, err}
		close(told)
	})
	return told
}

func answerOf(ctx context.Context, t *testing.T, told chan answer) answer {
	t.Helper()
	select {
	case a := <-told:
		return a
	case <-ctx.Done():
		t.Fatal("the callback was not called")
		return answer{}
	}
}

func count(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error { return tx.Add("puts", 1) }

func TestGoTellsWhatCommitWould(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 1, func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if string(req.Payload) == "too dear" {
			return keelwright.Decline("no")
		}
		return put(ctx, tx, req)
	})
	ended, cancel := context.WithCancel(ctx)
	cancel()
	for _, c := range []struct {
		name string
		ctx  context.Context
		ops  []keelwright.Op
		want error
	}{
		{"a decline", ctx, []keelwright.Op{p.op("too dear")}, keelwright.ErrAborted},
		{"no services", ctx, nil, keelwright.ErrInvalid},
		{"a service that was never issued", ctx, []keelwright.Op{{Service: "never-issued"}}, keelwright.ErrInvalid},
		{"a service that is down", ctx, []keelwright.Op{{Service: "absent"}}, keelwright.ErrRefused},
		{"a context that has ended", ended, []keelwright.Op{p.op("late")}, context.Canceled},
		{"a shard's key", ctx, []keelwright.Op{{Service: p.services[0], By: "customer 7"}}, nil},
	} {
		if got := answerOf(ctx, t, callGo(c.ctx, client, c.ops...)); !errors.Is(got.err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, got.err, c.want)
		}
	}

	ops := []keelwright.Op{p.op("as it was")}
	told := callGo(ctx, client, ops...)
	copy(ops[0].Payload, "reused!!!")
	got := answerOf(ctx, t, told)
	if outcome, err := client.Lookup(ctx, got.id); got.err != nil || outcome != keelwright.Committed {
		t.Errorf("told %v, and looked up %v, %v", got.err, outcome, err)
	}
	p.wantApplied(t, 2, "as it was")
}

func TestGoWithAKeyCommitsOnce(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 1, put)
	told := make(chan answer)
	var ids [2]keelwright.ID
	for i := range ids {
		client.Go(ctx, []keelwright.Op{p.op("once")}, func(id keelwright.ID, err error) { told <- answer{id, err} },
			keelwright.Key(p.services[0], "order 7"))
		got := answerOf(ctx, t, told)
		if ids[i] = got.id; got.err != nil || got.id == (keelwright.ID{}) || got.id != ids[0] {
			t.Errorf("call %d was told %v of %s, and the first of %s", i, got.err, got.id, ids[0])
		}
	}
	p.wantApplied(t, 1, "once")
}

func TestGoIsRefusedInsideATransaction(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 1, put)
	_, err := client.Run(ctx, func(inside context.Context) error {
		if got := answerOf(ctx, t, callGo(inside, client, p.op("nested"))); !errors.Is(got.err, keelwright.ErrInvalid) {
			t.Errorf("got %v, want ErrInvalid", got.err)
		}
		return nil
	})
	if err == nil {
		t.Error("the outer transaction did not fail")
	}
	p.wantApplied(t, 0, "")
}

func TestGoTriesAgainAfterAConflict(t *testing.T) {
	ctx, client := dial(t)
	var asked atomic.Int64
	p := serve(t, 1, func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if asked.Add(1) == 1 {
			return keelwright.ErrConflict
		}
		return put(ctx, tx, req)
	})
	// The second call finds that tries may have to queue, and so is not sent at once.
	for _, payload := range []string{"first", "second"} {
		if got := answerOf(ctx, t, callGo(ctx, client, p.op(payload))); got.err != nil {
			t.Fatal(got.err)
		}
	}
	p.wantApplied(t, 2, "second")
}

func TestGoGivesUpAsCommitDoes(t *testing.T) {
	for name, want := range map[string]error{"its context ends": context.Canceled, "Close": keelwright.ErrClosed} {
		t.Run(name, func(t *testing.T) {
			ctx, client := dial(t)
			p, asked, release := gated(t)
			defer release()
			impatient, giveUp := context.WithCancel(ctx)
			defer giveUp()
			told := callGo(impatient, client, p.op("slow"))
			if receive(ctx, t, asked); want == context.Canceled {
				giveUp()
			} else {
				check(client.Close())
			}
			got := answerOf(ctx, t, told)
			unknown, ok := errors.AsType[*keelwright.UnknownError](got.err)
			if !ok || unknown.ID != got.id || got.id == (keelwright.ID{}) || !errors.Is(got.err, want) {
				t.Errorf("got %v, want an UnknownError with the id, for %v", got.err, want)
			}
		})
	}
}

// No callback returns until all have made a call of their own, so none can have waited for another's goroutine.
func TestCallbacksMayBlockAndCallTheClient(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 1, count)
	const calls = 50
	var callers sync.Mutex // which a callback on the caller's goroutine would wait for for ever
	var all sync.WaitGroup
	all.Add(calls)
	callers.Lock()
	for range calls {
		client.Go(ctx, []keelwright.Op{p.op("")}, func(_ keelwright.ID, err error) {
			callers.Lock()
			op := p.op("")
			callers.Unlock()
			if _, second := client.Commit(ctx, op); err != nil || second != nil {
				t.Errorf("told %v, and then %v", err, second)
			}
			all.Done()
			all.Wait()
		})
	}
	callers.Unlock()
	all.Wait()
	p.wantApplied(t, 2*calls, "")
}

// Results, the ends of contexts and Close race for each callback.
func TestEachCallbackIsCalledOnceAndTellsTheTruth(t *testing.T) {
	ctx, other := dial(t)
	client := must(keelwright.Dial(ctx, testCluster().Client()))
	p := serve(t, 1, count)
	const callers, each = 4, 50
	told := make(chan chan answer, callers*each)
	var calling sync.WaitGroup
	for caller := range callers {
		calling.Go(func() {
			for i := range each {
				own, cancel := context.WithCancel(ctx)
				defer cancel()
				one := callGo(own, client, p.op(""))
				switch told <- one; {
				case i%3 == 0:
					cancel()
				case i == each*3/4 && caller == 0:
					check(client.Close())
				case i%7 == 0:
					_, _ = client.Commit(ctx, keelwright.Op{Service: "never-issued"}) // some results come meanwhile
				}
			}
		})
	}
	calling.Wait()
	close(told)
	committed := int64(0)
	for one := range told {
		got := answerOf(ctx, t, one)
		unknown := errors.Is(got.err, keelwright.ErrUnknown)
		if got.err == nil || unknown && must(other.Lookup(ctx, got.id)) == keelwright.Committed {
			committed++
		}
	}
	p.wantApplied(t, committed, "")
}
