package shards

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/internal/ops/reshard"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// The service keeps one row for each deposit. A payload is the row's key, "CUSTOMER/DEPOSIT", and is also the
// result. A row counts how often its deposit was applied.
const service = "billing"

func customerOf(deposit string) string {
	customer, _, _ := strings.Cut(deposit, "/")
	return customer
}

// declined ends the name of a deposit that a PostgreSQL branch declines.
const declined = "/declined"

func judge(deposit string) error {
	if strings.HasSuffix(deposit, declined) {
		return keelwright.Decline("the account is closed")
	}
	return nil
}

// customerIn returns a customer whose slot goes to the second of two shards, or one whose slot stays.
func customerIn(second bool) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("c", i); keelwright.Slot(name) > shard.Slots/2 == second {
			return name
		}
	}
}

// A branch is one shard's store.
type branch interface {
	// open returns a replica's store. An embedded one is the same each time.
	open() keelwright.Store
	rows() map[string]int
}

type bank struct {
	*testing.T
	cluster   *keelwrighttest.Cluster
	newBranch func(*testing.T) branch
	branches  []branch
	served    []*keelwright.Service // one replica of each
	stores    []keelwright.Store
	holdsKeys bool // its operator frees none
}

// turns bounds the banks that run at once. Each has a cluster with real deadlines in this process, and
// scripts/test allows a package about four cores, however many the machine has.
var turns = make(chan struct{}, 6)

func newBank(t *testing.T, newBranch func(*testing.T) branch) *bank {
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
	return &bank{T: t, cluster: keelwrighttest.New(t), newBranch: newBranch}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func (b *bank) start(n int, store keelwright.Store, opts ...keelwright.Option) *keelwright.Service {
	return b.startWith(b.cluster.ServiceProfile(shard.Name(service, n)), store, opts...)
}

// startWith may be called from any goroutine.
func (b *bank) startWith(profile string, store keelwright.Store, opts ...keelwright.Option) *keelwright.Service {
	logger := slog.New(slog.NewTextHandler(b.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	s := must(keelwright.Start(context.Background(), profile, store, append(opts, keelwright.WithLogger(logger))...))
	b.Cleanup(func() { _ = s.Close() }) // some are meant to be refused
	return s
}

// word is the operator's, for a shard's store. These clusters have no admin to make a list, so the keys are freed with it.
func (b *bank) word(n int, store keelwright.Store, generation uint64) keelwright.Option {
	if generation > 0 && !b.holdsKeys {
		word.FreeKeys(store, shard.Name(service, n))
	}
	return word.For(b.cluster.ServiceProfile(shard.Name(service, n)), store, generation)
}

// add starts the next shard on an empty store.
func (b *bank) add(opts ...keelwright.Option) {
	n := len(b.branches)
	b.branches = append(b.branches, b.newBranch(b.T))
	b.stores = append(b.stores, b.branches[n].open())
	b.served = append(b.served, b.start(n, b.stores[n], opts...))
	b.cluster.Await(shard.Name(service, n))
}

// serveUntilReady returns nil if the store is admitted, and otherwise its refusal.
func (b *bank) serveUntilReady(profile string, store keelwright.Store, opts ...keelwright.Option) error {
	ctx, stop := context.WithCancel(b.ctx())
	defer stop()
	return keelwright.Serve(ctx, profile, store, append(opts, keelwright.WithTrace(keelwright.Trace{Ready: stop}))...)
}

// restart serves a shard from a new store of its branch's.
func (b *bank) restart(n int, opts ...keelwright.Option) {
	if check(b.served[n].Close()); n == 0 {
		opts = append(opts, keelwright.WithShards(1))
	}
	b.stores[n] = b.branches[n].open()
	b.served[n] = b.start(n, b.stores[n], opts...)
	b.cluster.Await(shard.Name(service, n))
}

// split starts a first shard that has every slot, and some that have none.
func (b *bank) split(shards int) *bank {
	for b.add(keelwright.WithShards(1)); len(b.branches) < shards; {
		b.add()
	}
	return b
}

func (b *bank) dial(name string, opts ...keelwright.Option) *keelwright.Client {
	return b.cluster.Dial(b.cluster.ClientProfile(name, service), opts...)
}

func (b *bank) mover(opts ...keelwright.Option) *reshard.Mover {
	return &reshard.Mover{Client: b.dial(shard.Mover, opts...), Service: service, Report: func(format string, args ...any) {
		if !strings.HasPrefix(format, "moved") {
			b.Logf(format, args...)
		}
	}}
}

// moverThatIsKilled returns one that can do no more, not even clear up, after the first transaction at which that is due.
func (b *bank) moverThatIsKilled(due func() bool) (context.Context, *reshard.Mover) {
	ctx, cancel := context.WithCancel(b.ctx())
	b.Cleanup(cancel)
	m := b.mover()
	m.Client = b.dial(shard.Mover, keelwright.WithTrace(keelwright.Trace{Told: func(context.Context, keelwright.ID, error) {
		if due() {
			check(m.Client.Close())
			cancel()
		}
	}}))
	return ctx, m
}

// ctx ends only if something is wrong.
func (b *bank) ctx() context.Context {
	ctx, cancel := context.WithTimeout(b.Context(), 3*time.Minute)
	b.Cleanup(cancel)
	return ctx
}

func (b *bank) eventually(what string, holds func() bool) {
	b.Helper()
	for ctx := b.ctx(); !holds(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			b.Fatal("gave up waiting until " + what)
		}
	}
}

func op(deposit string) keelwright.Op {
	return keelwright.Op{Service: service, By: customerOf(deposit), Payload: []byte(deposit)}
}

// passing reports whether an error is one that a crowded machine can give any transaction.
func passing(err error) bool {
	aborted, ok := errors.AsType[*keelwright.AbortedError](err)
	return errors.Is(err, keelwright.ErrRefused) || ok && aborted.Cause != keelwright.CauseFailed && aborted.Cause != keelwright.CauseDeclined
}

// patiently repeats a call until it gets an answer that says something of the shards.
func patiently[T any](call func() (T, error)) (T, error) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if v, err := call(); !passing(err) || time.Since(began) > time.Minute {
			return v, err
		}
	}
}

// deposit commits under the deposit's name as a key, and waits until that is applied.
func (b *bank) deposit(c *keelwright.Client, deposit string) keelwright.Result {
	return must(patiently(func() (keelwright.Result, error) {
		return c.Exec(b.ctx(), []keelwright.Op{op(deposit)}, keelwright.Key(service, deposit), keelwright.ReadYourWrites())
	}))
}

// survey returns every shard's table, once no part is held.
func (b *bank) survey() shard.Survey {
	b.Helper()
	for _, store := range b.stores {
		b.eventually("no part is held", func() bool { return len(must(store.Held(b.Context()))) == 0 })
	}
	var survey shard.Survey
	m := b.mover()
	b.eventually("every shard answers", func() bool {
		var errs []error
		survey, errs = m.Survey(b.ctx(), len(b.branches))
		return errors.Join(errs...) == nil
	})
	return survey
}

// audit checks that the shards have each of the deposits once, at its owner, and nothing else.
func (b *bank) audit(deposits ...string) {
	b.Helper()
	survey, owned := b.survey(), 0
	for n, branch := range b.branches {
		want, got := map[string]int{}, branch.rows()
		for _, deposit := range deposits {
			if survey[n].Entries[shard.Of(customerOf(deposit))].Phase == shard.Open {
				want[deposit] = 1
			}
		}
		if owned += len(want); !maps.Equal(got, want) {
			b.Errorf("shard %d has the rows %v, and should have %v", n, got, want)
		}
	}
	if owned != len(deposits) {
		b.Errorf("%d deposits have %d owners", len(deposits), owned)
	}
}

func (b *bank) wantError(err error, text string) {
	b.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		b.Errorf("got the error %v, and want one with %q", err, text)
	}
}
