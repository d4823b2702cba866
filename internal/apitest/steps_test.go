package apitest_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/store/embedded"
)

// counter locks the key in its payload, adds one to it, and returns the count and who asked.
func counter(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
	key := string(req.Payload)
	if err := tx.Add(key, 1); err != nil {
		return err
	}
	if strings.HasPrefix(key, "full") {
		return keelwright.Decline("no room")
	}
	n, err := tx.Count(key)
	if err != nil {
		return err
	}
	if keelwright.ClientName(ctx) == "" {
		return req.SetResult([]byte("anonymous"))
	}
	return req.SetResult(strconv.AppendInt(nil, n, 10))
}

func (p *participant) wantCount(t *testing.T, service int, key string, want int64) {
	t.Helper()
	if got := must(p.Count(p.services[service], key)); got != want {
		t.Errorf("the count of %s in service %d is %d, want %d", key, service, got, want)
	}
}

// wantFree checks that nothing holds a key's lock.
func (p *participant) wantFree(t *testing.T, service int, key string) {
	t.Helper()
	for deadline := time.Now().Add(keelwright.Lease / 2); ; { // so that it cannot be the lease that frees it
		err := p.Update(t.Context(), p.services[service], func(tx *embedded.Tx) error { return tx.Lock(key) })
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s in service %d is still locked: %v", key, service, err)
		}
		time.Sleep(time.Millisecond)
	}
}

func step(ctx context.Context, service, key string) (string, error) {
	value, err := keelwright.Step(ctx, service, []byte(key))
	return string(value), err
}

func TestEachStepIsMadeFromTheResultsBefore(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 3, counter)
	result, err := client.Run(ctx, func(ctx context.Context) error {
		first, err1 := step(ctx, p.services[0], "slot")
		second, err2 := step(ctx, p.services[0], "slot") // sees the first's change
		errs := []error{err1, err2, nil, nil}
		var parallel sync.WaitGroup
		for i := range 2 {
			parallel.Go(func() { _, errs[2+i] = step(ctx, p.services[1+i], first+second) })
		}
		parallel.Wait()
		p.wantCount(t, 0, "slot", 0)
		return errors.Join(errs...)
	}, keelwright.ReadYourWrites())
	if err != nil || string(result.Values[p.services[0]]) != "2" || must(client.Lookup(ctx, result.ID)) != keelwright.Committed {
		t.Fatalf("Run = %+v, %v", result, err)
	}
	p.wantCount(t, 0, "slot", 2)
	p.wantCount(t, 1, "12", 1)
	p.wantCount(t, 2, "12", 1)
}

func TestATryThatFailsLeavesNothingAndFreesItsLocksAtOnce(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 2, counter)
	ours := errors.New("changed my mind")
	var giveUp context.CancelFunc
	for name, c := range map[string]struct {
		then func(context.Context) error
		want error
	}{
		"the function fails": {func(context.Context) error { return ours }, ours},
		"it panics":          {func(context.Context) error { panic(ours) }, ours},
		"a service declines": {func(ctx context.Context) error { _, err := step(ctx, p.services[1], "full"); return err }, keelwright.ErrDeclined},
		"it ignores the failure of a second step": {func(ctx context.Context) error {
			_, _ = step(ctx, p.services[0], "full")
			return nil
		}, keelwright.ErrAborted},
		"a service does not exist": {func(ctx context.Context) error { _, err := step(ctx, "no-such-service", ""); return err }, keelwright.ErrInvalid},
		"a name is malformed":      {func(ctx context.Context) error { _, _ = step(ctx, "no name", ""); return nil }, keelwright.ErrInvalid},
		"its context ends":         {func(context.Context) error { giveUp(); return nil }, keelwright.ErrAborted},
		"a call is outstanding":    {func(ctx context.Context) error { keelwright.From(ctx).Calling(); return nil }, keelwright.ErrAborted},
	} {
		err := func() (err error) {
			defer func() {
				if v := recover(); v != nil {
					err = v.(error)
				}
			}()
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			giveUp = cancel
			_, err = client.Run(ctx, func(ctx context.Context) error {
				if _, err := step(ctx, p.services[0], name); err != nil {
					return err
				}
				return c.then(ctx)
			})
			return err
		}()
		if !errors.Is(err, c.want) {
			t.Errorf("when %s: %v", name, err)
		}
		p.wantFree(t, 0, name)
		p.wantCount(t, 0, name, 0)
	}
}

func TestATransactionGoesOnWithoutAServiceThatDeclined(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 2, counter)
	_, err := client.Run(ctx, func(ctx context.Context) error {
		for _, service := range p.services {
			if _, err := step(ctx, service, "full"); !errors.Is(err, keelwright.ErrDeclined) {
				return fmt.Errorf("the step was not declined: %w", err)
			}
		}
		_, err := step(ctx, p.services[1], "next week")
		return err
	}, keelwright.ReadYourWrites())
	if err != nil {
		t.Fatal(err)
	}
	p.wantCount(t, 0, "full", 0)
	p.wantCount(t, 1, "full", 0)
	p.wantCount(t, 1, "next week", 1)
}

func TestRunsThatConflictEachSeeTheCountThatTheyCommit(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 2, counter)
	var seen sync.Map
	var commits, calls atomic.Int64
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for range 20 {
				result, err := client.Run(ctx, func(ctx context.Context) error {
					calls.Add(1)
					n, err := step(ctx, p.services[0], "hot")
					if err == nil {
						_, err = step(ctx, p.services[1], n)
					}
					return err
				}, keelwright.ReadYourWrites())
				if err == nil {
					commits.Add(1)
					if _, twice := seen.LoadOrStore(string(result.Values[p.services[0]]), true); twice {
						t.Errorf("two commits were given %s", result.Values[p.services[0]])
					}
				} else if !errors.Is(err, keelwright.ErrAborted) {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	p.wantCount(t, 0, "hot", commits.Load())
	for n := range commits.Load() {
		p.wantCount(t, 1, strconv.FormatInt(n+1, 10), 1)
	}
	if commits.Load() == 0 || calls.Load() == 80 {
		t.Errorf("%d commits in %d tries show little", commits.Load(), calls.Load())
	}
}

func TestTheLeaseFreesTheLocksOfAClientThatStopsAndItCannotCommitThem(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 1, counter)
	var tries []string
	result, err := client.Run(ctx, func(ctx context.Context) error {
		n, err := step(ctx, p.services[0], "slot")
		if tries = append(tries, n); len(tries) > 1 || err != nil {
			return err
		}
		for began := time.Now(); p.Update(t.Context(), p.services[0], func(tx *embedded.Tx) error { return tx.Add("slot", 10) }) != nil; {
			if time.Sleep(10 * time.Millisecond); time.Since(began) > 5*time.Second {
				return errors.New("the lock outlasted five seconds")
			}
		}
		return nil
	}, keelwright.ReadYourWrites())
	if err != nil || tries[0] != "1" || string(result.Values[p.services[0]]) != "11" {
		t.Fatalf("Run = %+v, %v, after the results %q", result, err, tries)
	}
	p.wantCount(t, 0, "slot", 11)
}

func TestAFunctionThatKeepsOutlastingTheLeaseIsToldSo(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 1, counter)
	tries := 0
	_, err := client.Run(ctx, func(ctx context.Context) error {
		tries++
		if _, err := step(ctx, p.services[0], "slot"); err != nil {
			return err
		}
		// Only the service's discarding of the work frees the lock.
		for p.Update(t.Context(), p.services[0], func(tx *embedded.Tx) error { return tx.Lock("slot") }) != nil && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	aborted, ok := errors.AsType[*keelwright.AbortedError](err)
	if !ok || aborted.Cause != keelwright.CauseTimeout || !strings.Contains(err.Error(), fmt.Sprintf("within %v of its first call", keelwright.Lease)) || tries != 2 {
		t.Errorf("after %d tries, Run returned %v", tries, err)
	}
	p.wantCount(t, 0, "slot", 0)
}

func TestResultsComeBackFromAWholeTransactionHoweverItIsSubmitted(t *testing.T) {
	ctx, client := dial(t)
	large := strings.Repeat("x", keelwright.MaxResultBytes) // too large to ride on a vote
	var runs atomic.Int64
	p := serve(t, 3, func(_ context.Context, _ *embedded.Tx, req keelwright.Request) error {
		switch string(req.Payload) {
		case "large":
			return req.SetResult([]byte(large))
		case "small":
			return req.SetResult(strconv.AppendInt(nil, runs.Add(1), 10)) // differs if the handler runs again
		}
		return nil
	})
	ops := []keelwright.Op{{Service: p.services[0], Payload: []byte("small")}, {Service: p.services[1], Payload: []byte("large")}, {Service: p.services[2]}}
	want := func(result keelwright.Result, err error) string {
		t.Helper()
		v := result.Values
		if err != nil || len(v) != 3 || len(v[p.services[0]]) == 0 || string(v[p.services[1]]) != large || len(v[p.services[2]]) > 0 {
			t.Fatalf("got %.100v, %v", fmt.Sprint(v), err)
		}
		return string(v[p.services[0]])
	}
	result, err := client.Exec(ctx, ops)
	if first, again := want(result, err), want(client.Await(ctx, result.ID, p.services...)); first != again {
		t.Errorf("the result was %s, and is now %s", first, again)
	}

	tx, saved := must(client.BeginWithResults(ctx, ops...)), new(keelwright.Transaction)
	check(saved.UnmarshalBinary(must(tx.MarshalBinary())))
	check(client.Submit(ctx, tx))
	first := want(client.Await(ctx, tx.ID(), p.services...))
	other := must(keelwright.Dial(ctx, testCluster().Client()))
	defer other.Close()
	check(other.Submit(ctx, saved))
	if again := want(other.Await(ctx, saved.ID(), p.services...)); again != first || string(saved.Ops()[0].Payload) != "small" {
		t.Errorf("the result was %s, and after a resubmission of %q is %s", first, saved.Ops(), again)
	}
}

func TestAKeyCommitsOnceAndGivesEveryTryTheFirstResult(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 3, func(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if n, err := tx.Count(string(req.Payload)); err == nil && n > 0 && string(req.Payload) == "last slot" {
			return keelwright.Decline("sold out")
		}
		return counter(ctx, tx, req)
	})
	run := func(key, slot string, service int) (keelwright.Result, error) {
		return client.Run(ctx, func(ctx context.Context) error {
			n, err := step(ctx, p.services[0], slot)
			return errors.Join(err, keelwright.SetResult(ctx, "own", []byte("no. "+n)))
		}, keelwright.Key(p.services[service], key), keelwright.ReadYourWrites())
	}
	exec := func(key, slot string, service int) (keelwright.Result, error) {
		return client.Exec(ctx, []keelwright.Op{p.op(slot)}, keelwright.Key(p.services[service], key), keelwright.ReadYourWrites())
	}
	for i, book := range []func(string, string, int) (keelwright.Result, error){run, exec} {
		for service := range 2 { // the key is in a service that has a part anyway, and in one that has not
			key := fmt.Sprint("booking ", i, service)
			if _, err := book(key, "full", service); !errors.Is(err, keelwright.ErrAborted) {
				t.Fatalf("a declined try gave %v", err)
			}
			results, tries := make([]keelwright.Result, 6), sync.WaitGroup{}
			for j := range results {
				tries.Go(func() {
					err := keelwright.ErrAborted
					for errors.Is(err, keelwright.ErrAborted) { // they may all have got in each other's way
						results[j], err = book(key, key, service)
					}
					check(err)
				})
			}
			tries.Wait()
			firsts := 0
			for _, r := range results {
				if !r.Repeated {
					firsts++
				}
				if r.ID != results[0].ID || string(r.Values[p.services[0]]) != "1" || i == 0 && string(r.Values["own"]) != "no. 1" {
					t.Errorf("%s gave %+v, and also %+v", key, results[0], r)
				}
			}
			if p.wantCount(t, 0, key, 1); firsts != 1 {
				t.Errorf("%d tries of %s were the first", firsts, key)
			}
		}
	}
	first := must(run("again", "last slot", 2))
	if again, err := run("again", "last slot", 2); err != nil || again.ID != first.ID || !again.Repeated {
		t.Errorf("a repeat that found its own booking in the way gave %+v, %v", again, err)
	}
	if _, err := run("", "slot", 0); !errors.Is(err, keelwright.ErrInvalid) {
		t.Errorf("an empty key gave %v", err)
	}
}

// slowToApply is a store that commits one service's parts only once a gate is closed.
type slowToApply struct {
	keelwright.Store
	service string
	gate    chan struct{}
}

func (s slowToApply) Commit(ctx context.Context, part keelwright.Part) error {
	if part.Service == s.service {
		select {
		case <-s.gate:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return s.Store.Commit(ctx, part)
}

// start serves an embedded store, as wrapped, for some new services.
func start(t *testing.T, n int, handler embedded.Handler, wrap func(*participant) keelwright.Store) (*keelwright.Service, *participant) {
	c, p := testCluster(), new(participant)
	for range n {
		p.services = append(p.services, fmt.Sprint("service-", shared.services.Add(1)))
	}
	profile := c.Join(p.services[0] + ".toml")
	check(must(c.Issuer.Service(p.services...)).Save(profile))
	p.DB = must(embedded.Open(t.TempDir(), handler))
	service := must(keelwright.Start(context.Background(), profile, wrap(p)))
	p.stop = service.Close
	t.Cleanup(func() { check(p.close()) })
	check(c.Await(t.Context(), p.services...))
	return service, p
}

func TestReadYourWritesNamesTheServicesThatHaveNotApplied(t *testing.T) {
	ctx, client := dial(t)
	gate, applying := make(chan struct{}), make(chan struct{}, 1)
	_, p := start(t, 2, put, func(p *participant) keelwright.Store { return slowToApply{p.DB, p.services[1], gate} })
	short, giveUp := context.WithCancel(ctx)
	go func() {
		for must(p.Count(p.services[0], "puts")) == 0 {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second) // for the first service to say so
		giveUp()
		applying <- struct{}{}
	}()
	ops := []keelwright.Op{{Service: p.services[0]}, {Service: p.services[1]}}
	result, err := client.Exec(short, ops, keelwright.ReadYourWrites())
	<-applying
	unapplied, ok := errors.AsType[*keelwright.UnappliedError](err)
	if !ok || unapplied.ID != result.ID || len(unapplied.Services) != 1 || unapplied.Services[0] != p.services[1] || errors.Is(err, keelwright.ErrUnknown) {
		t.Errorf("Exec = %+v, %v", result, err)
	}
	close(gate)
	must(client.Await(ctx, result.ID, p.services[1]))
	p.wantCount(t, 1, "puts", 1)

	// That store is a plain one.
	if _, err := client.Run(ctx, func(ctx context.Context) error { _, err := step(ctx, p.services[0], ""); return err }); !errors.Is(err, keelwright.ErrInvalid) {
		t.Errorf("a step in a plain store gave %v", err)
	}
}

// Two acceptors of three commit a transaction, and its client is told. One of them dies, the other
// loses its disk, and the third comes back. Up to F bad disks excuse only a lookup by id alone.
func TestAwaitAfterACommitDoesNotWaitForAMissingAcceptor(t *testing.T) {
	t.Parallel()
	binary := must(localcluster.Build(t.TempDir()))
	play := func(t *testing.T, loseDisk bool) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		services, ops := []string{"vessel", "yard"}, []keelwright.Op{{Service: "vessel"}, {Service: "yard"}}
		c := must(localcluster.Start(ctx, localcluster.Config{Binary: binary, Dir: t.TempDir() + "/cluster", Services: services}))
		defer c.Stop()
		for _, name := range services {
			db := must(embedded.Open(c.Join("stores", name), put))
			defer db.Close()
			defer must(keelwright.Start(ctx, c.Service(name), db)).Close()
		}
		check(c.Await(ctx, services...))
		c.Acceptors[2].Kill()
		client := must(keelwright.Dial(ctx, c.Client()))
		defer client.Close()
		tx := must(client.BeginWithResults(ctx, ops...))
		check(client.Submit(ctx, tx))
		other := must(keelwright.Dial(ctx, c.Client()))
		defer other.Close()
		must(other.Await(ctx, tx.ID(), services...)) // so no service holds it any more

		c.Acceptors[0].Kill()
		c.Acceptors[1].Kill()
		profile := c.Machine(c.Issuer.Acceptors[1])
		if loseDisk {
			check(os.RemoveAll(filepath.Join(filepath.Dir(profile), "data")))
		}
		must(c.Spawn("acceptor-1", "serve", "--profile", profile, "--rejoin-if-empty"))
		check(c.StartAcceptor(2))
		for _, err := client.Commit(ctx, ops...); err != nil; _, err = client.Commit(ctx, ops...) {
			check(ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}

		soon, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if _, err := client.Await(soon, tx.ID(), services...); err != nil {
			t.Errorf("a majority and both services have talked for five seconds, and Await gave: %v", err)
		}
	}
	t.Run("control, the disk is whole", func(t *testing.T) { play(t, false) })
	t.Run("the disk is lost", func(t *testing.T) { play(t, true) })
}

func TestAwaitTakesNoOtherOutcomeForACommit(t *testing.T) {
	ctx, client := dial(t)
	_, p := start(t, 1, counter, func(p *participant) keelwright.Store { return p.DB })
	op := keelwright.Op{Service: p.services[0], Payload: []byte("key")}
	must(client.Commit(ctx, op))
	tx := must(client.Begin(ctx, op))
	for range 2 { // the first settles it, and the second follows a told abort
		if _, err := client.Await(ctx, tx.ID(), p.services...); !errors.Is(err, keelwright.ErrAborted) {
			t.Fatalf("it was never submitted, and Await gave: %v", err)
		}
	}
}

// joined calls a service as middleware would, and loses the reply if told to.
func joined(ctx context.Context, service *keelwright.Service, name, key string, nonce uint64, loseReply bool) error {
	scope := keelwright.From(ctx)
	done := scope.Calling()
	inner, call, err := service.Join(context.Background(), name, scope.Info(), nonce)
	if err != nil {
		done(nil, nil)
		return err
	}
	receipts, err := call.End(keelwright.CallFrom(inner).Work().Call(inner, keelwright.Request{Part: keelwright.Part{Service: name}, Payload: []byte(key)}))
	if loseReply {
		receipts = nil
	}
	done(receipts, nil)
	return err
}

func TestWorkCommitsOnlyIfEveryCallHasAReceipt(t *testing.T) {
	ctx, client := dial(t)
	service, p := start(t, 1, counter, func(p *participant) keelwright.Store { return p.DB })
	tries := 0
	var last keelwright.WorkInfo
	_, err := client.Run(ctx, func(ctx context.Context) error {
		last = keelwright.From(ctx).Info()
		if tries++; tries == 1 { // a proxy makes the call twice, and passes on the second reply
			if err := joined(ctx, service, p.services[0], "slot", 1, true); err != nil {
				return err
			}
		}
		if err := joined(ctx, service, p.services[0], "slot", 2, false); err != nil {
			return err
		}
		if !last.First || keelwright.From(ctx).Info().First {
			t.Error("First does not say whether the try holds work")
		}
		if err := joined(ctx, service, p.services[0], "slot", 2, false); !errors.Is(err, keelwright.ErrReplayed) {
			t.Errorf("a replay gave %v", err)
		}
		_, err := step(ctx, p.services[0], "slot")
		return err
	}, keelwright.ReadYourWrites())
	if err != nil || tries < 2 {
		t.Fatalf("Run = %v, after %d tries", err, tries)
	}
	p.wantCount(t, 0, "slot", 2)
	if _, _, err := service.Join(ctx, p.services[0], last, 3); !errors.Is(err, keelwright.ErrWorkEnded) {
		t.Errorf("a call after the decision gave %v", err)
	}
}

// unsure is a store that cannot tell whether it has prepared some work, as when its connection breaks.
// To the participant that is the same as a second prepare after a failover.
type unsure struct{ *embedded.DB }

type unsureWork struct{ keelwright.Work }

func (s unsure) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	w, err := s.DB.Begin(ctx, service, info)
	return unsureWork{w}, err
}

func (w unsureWork) Prepare(ctx context.Context, req keelwright.Request) error {
	return errors.Join(w.Work.Prepare(ctx, req), errors.New("the connection broke"))
}

func TestResultsAreFetchedWhenTheVoteCannotCarryThem(t *testing.T) {
	ctx, client := dial(t)
	_, p := start(t, 1, counter, func(p *participant) keelwright.Store { return unsure{p.DB} })
	for _, want := range []string{"1", "2"} {
		if result, err := client.Exec(ctx, []keelwright.Op{p.op("slot")}); err != nil || string(result.Values[p.services[0]]) != want {
			t.Fatalf("Exec = %+v, %v, want the result %s", result, err, want)
		}
	}
}

// failsAWhile is a store that cannot begin work so many more times, as when its connections have broken.
type failsAWhile struct {
	*embedded.DB
	failures *atomic.Int64
}

func (s failsAWhile) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if s.failures.Add(-1) >= 0 {
		return nil, errors.New("the connection broke")
	}
	return s.DB.Begin(ctx, service, info)
}

func TestARepeatGetsItsResultThoughTheKeysStoreFailsForAMoment(t *testing.T) {
	ctx, client := dial(t)
	var failures atomic.Int64
	_, p := start(t, 1, counter, func(p *participant) keelwright.Store { return failsAWhile{p.DB, &failures} })
	exec := func() (keelwright.Result, error) {
		return client.Exec(ctx, []keelwright.Op{p.op("slot")}, keelwright.Key(p.services[0], "order"))
	}
	first := must(exec())
	failures.Store(2) // the try, and the question that follows it
	if again, err := exec(); err != nil || again.ID != first.ID || !again.Repeated {
		t.Errorf("Exec = %+v, %v, want a repeat of %v", again, err, first.ID)
	}
	failures.Store(1000)
	if _, err := exec(); !errors.Is(err, keelwright.ErrUnknown) || !strings.Contains(err.Error(), "the connection broke") {
		t.Errorf("with a store that keeps failing, Exec returned %v", err)
	}
}

func TestWorkThatALateCallHasOpenedAgainDoesNotCommit(t *testing.T) {
	ctx, client := dial(t)
	service, p := start(t, 1, counter, func(p *participant) keelwright.Store { return p.DB })
	name, tries := p.services[0], 0
	_, err := client.Run(ctx, func(ctx context.Context) error {
		if err := joined(ctx, service, name, "seen", 1, false); err != nil {
			return err
		}
		if tries++; tries > 1 {
			return nil
		}
		// The service restarts, and then runs a call whose reply nobody gets. It has one call, as in the receipts.
		check(service.Close())
		ready := make(chan struct{})
		service = must(keelwright.Start(context.Background(), testCluster().Join(name+".toml"), p.DB, keelwright.WithTrace(keelwright.Trace{Ready: func() { close(ready) }})))
		p.stop = service.Close
		<-ready
		return joined(ctx, service, name, "unseen", 2, true)
	}, keelwright.ReadYourWrites())
	if err != nil {
		t.Fatal(err)
	}
	p.wantCount(t, 0, "unseen", 0)
	p.wantCount(t, 0, "seen", 1)
}

// The vote deadline counts from the first call. From the submission, it would end after 5.4 s here.
func TestALateSubmissionAndAHungServiceTogetherHoldNoLockForFiveSeconds(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 1, counter)
	_, hung := start(t, 1, counter, func(p *participant) keelwright.Store { return hangsInPrepare{p.DB} })
	var lockedAt time.Time
	_, err := client.Run(ctx, func(ctx context.Context) error {
		if !lockedAt.IsZero() {
			return errors.New("one try is enough")
		}
		_, err := step(ctx, p.services[0], "slot")
		lockedAt = time.Now()
		_, hungErr := step(ctx, hung.services[0], "slot")
		time.Sleep(2400 * time.Millisecond)
		return errors.Join(err, hungErr)
	})
	if err == nil {
		t.Fatal("it committed without a vote")
	}
	p.wantFree(t, 0, "slot")
	if held := time.Since(lockedAt); held > 5*time.Second {
		t.Errorf("the lock was held for %v, until %v", held, err)
	}
}

type hangsInPrepare struct{ *embedded.DB }

type hungWork struct{ keelwright.Work }

func (s hangsInPrepare) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	w, err := s.DB.Begin(ctx, service, info)
	return hungWork{w}, err
}

func (w hungWork) Prepare(ctx context.Context, _ keelwright.Request) error {
	<-ctx.Done()
	w.Discard()
	return ctx.Err()
}

func TestAUsedTicketRunsNothingOnceItsWorkIsForgotten(t *testing.T) {
	ctx, client := dial(t)
	service, p := start(t, 1, counter, func(p *participant) keelwright.Store { return p.DB })
	var first string
	book := func() {
		must(client.Run(ctx, func(ctx context.Context) error {
			scope := keelwright.From(ctx)
			done, ticket := scope.Calling(), must(scope.Ticket(p.services[0], "POST /slots"))
			first = cmp.Or(first, ticket)
			_, call, err := service.Admit(context.Background(), ticket, "POST /slots")
			check(err)
			done(call.End(nil))
			return nil
		}))
	}
	book()
	for range 2 { // a service forgets which work has ended after two leases in which other work has
		time.Sleep(keelwright.Lease)
		book()
	}
	if _, _, err := service.Admit(ctx, first, "POST /slots"); !errors.Is(err, keelwright.ErrReplayed) {
		t.Errorf("Admit = %v, want ErrReplayed", err)
	}
}
