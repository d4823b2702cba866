// Package storetest checks that a [keelwright.Store] keeps the contract on which atomic commit
// depends. The author of a store wraps it as a [Subject] and calls [Run] from a test.
package storetest

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/keelwright/keelwright"
)

// A Subject is a store set up for the suite. For any service, its Prepare takes the payload for
// a key, locks that key exclusively, adds one to the key's count, and ends by returning
// [Verdict]. Keys and service names are short and alphanumeric.
type Subject interface {
	keelwright.Store

	// Count returns the key's committed count, which starts at 0.
	Count(service, key string) (int64, error)

	// Crash abandons the store as a power cut would, losing as much as it can of what was not
	// synced, and returns the store reopened. No other call is in progress.
	Crash() (Subject, error)
}

// A Shared is a [Subject] whose data several replicas of a service can use at once.
type Shared interface {
	Subject

	// Replica opens the same data again, as another process would.
	Replica() (Shared, error)

	// Close disconnects this replica, as its death would.
	Close() error
}

type verdictKey struct{}

// Verdict is the last step of a Subject's Prepare, after its change. It takes the context given
// to Prepare, and returns nil, returns an error or panics, as the running test needs.
func Verdict(ctx context.Context) error {
	if verdict, ok := ctx.Value(verdictKey{}).(func() error); ok {
		return verdict()
	}
	return nil
}

// Run runs the suite. It calls open for an empty store at the start of each subtest; open should
// arrange for that store, and those that Crash returns, to be cleaned up. If the store is a
// [keelwright.WorkStore] or a [keelwright.AsyncStore], Run adds the cases for those.
func Run(t *testing.T, open func(t *testing.T) Subject) {
	var holdsWork, async bool
	for name, run := range Cases() {
		t.Run(name, func(t *testing.T) {
			s := open(t)
			_, holdsWork = s.(keelwright.WorkStore)
			_, async = s.(keelwright.AsyncStore)
			run(t, s)
		})
	}
	if holdsWork {
		RunWork(t, open)
	}
	if async {
		for _, c := range asyncCases {
			t.Run(c.name, func(t *testing.T) { c.run(&trial{t, open(t)}) })
		}
	}
}

// RunWork runs only the cases for a [keelwright.WorkStore].
func RunWork(t *testing.T, open func(t *testing.T) Subject) {
	for _, c := range workCases {
		t.Run(c.name, func(t *testing.T) { c.run(&trial{t, open(t)}) })
	}
}

// T is as much of [testing.T] as a case needs. Fatal and Fatalf must not return.
type T interface {
	Context() context.Context
	Helper()
	Error(args ...any)
	Errorf(format string, args ...any)
	Fatal(args ...any)
	Fatalf(format string, args ...any)
}

// Cases yields the suite's cases by name, for running them other than by `go test`. Each needs
// an empty store.
func Cases() iter.Seq2[string, func(T, Subject)] {
	return func(yield func(string, func(T, Subject)) bool) {
		for _, c := range slices.Concat(cases, recoverCases) {
			if !yield(c.name, func(t T, s Subject) { c.run(&trial{t, s}) }) {
				return
			}
		}
	}
}

// RunShared runs the suite, and then the cases in which replicas race with each other.
func RunShared(t *testing.T, open func(t *testing.T) Shared) {
	Run(t, func(t *testing.T) Subject { return open(t) })
	for _, c := range slices.Concat(sharedCases, sharedRecoverCases) {
		t.Run(c.name, func(t *testing.T) {
			a := open(t)
			b, err := a.Replica()
			if err != nil {
				t.Fatal(err)
			}
			c.run(&trial{t, a}, &trial{t, b})
		})
	}
}

// A trial is one subtest's store, with steps that fail the test unless they go as expected.
type trial struct {
	T
	store Subject
}

func part(series uint64, epoch uint32, n uint64, service string) keelwright.Part {
	p := keelwright.Part{Service: service}
	binary.BigEndian.PutUint64(p.Tx[0:], series)
	binary.BigEndian.PutUint32(p.Tx[8:], epoch)
	binary.BigEndian.PutUint64(p.Tx[20:], n)
	return p
}

// request gives every part the same priority, so that none may wait for another.
func request(p keelwright.Part, key string) keelwright.Request {
	return keelwright.Request{Part: p, Payload: []byte(key), Priority: 1, Roster: roster(p)}
}

// roster makes one up that differs for each part, and is not valid text.
func roster(p keelwright.Part) []byte {
	return slices.Concat([]byte{0, 0xff, '\'', '\\'}, p.Tx[16:], []byte(p.Service))
}

func (t *trial) must(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// prepare expects any one of the given answers, or nil if none is given.
func (t *trial) prepare(p keelwright.Part, key string, answers ...error) {
	t.Helper()
	err := t.store.Prepare(t.Context(), request(p, key))
	if len(answers) == 0 {
		answers = []error{nil}
	}
	for _, want := range answers {
		if errors.Is(err, want) {
			return
		}
	}
	t.Fatalf("Prepare(%v) = %v, want one of %v", p, err, answers)
}

func (t *trial) prepareWith(p keelwright.Part, key string, verdict func() error) error {
	return t.store.Prepare(context.WithValue(t.Context(), verdictKey{}, verdict), request(p, key))
}

func (t *trial) commit(p keelwright.Part) {
	t.Helper()
	t.must(t.store.Commit(t.Context(), p))
}

func (t *trial) confirm(p keelwright.Part, want error) {
	t.Helper()
	if err := t.store.Confirm(t.Context(), p); !errors.Is(err, want) {
		t.Fatalf("Confirm(%v) = %v, want %v", p, err, want)
	}
}

func (t *trial) abort(p keelwright.Part) {
	t.Helper()
	t.must(t.store.Abort(t.Context(), p))
}

func (t *trial) forget(series uint64, floor uint32) {
	t.Helper()
	t.must(t.store.Forget(t.Context(), []keelwright.Epoch{{Series: series, Number: floor}}))
}

func (t *trial) sync() {
	t.Helper()
	t.must(t.store.Sync(t.Context()))
}

func (t *trial) crash() {
	t.Helper()
	store, err := t.store.Crash()
	t.must(err)
	t.store = store
}

// someIdentity is the only one that an empty store is offered, since a subject may keep it from case to case.
const someIdentity = 0xfedc_ba98_7654_3211

func (t *trial) wantIdentity(fresh uint64) {
	t.Helper()
	got, err := t.store.Identity(t.Context(), fresh)
	if t.must(err); got != someIdentity {
		t.Fatalf("Identity(%016x) = %016x, want %016x, which was the first that the store was given", fresh, got, uint64(someIdentity))
	}
}

func (t *trial) held() []keelwright.Part {
	t.Helper()
	held, err := t.store.Held(t.Context())
	t.must(err)
	return held
}

func (t *trial) wantHeld(want ...keelwright.Part) {
	t.Helper()
	got, balance := t.held(), map[keelwright.Part]int{}
	for _, p := range got {
		balance[p]++
	}
	for _, p := range want {
		balance[p]--
	}
	for _, n := range balance {
		if n != 0 {
			t.Fatalf("Held() = %v, want %v", got, want)
		}
	}
}

func (t *trial) wantCount(service, key string, want int64) {
	t.Helper()
	got, err := t.store.Count(service, key)
	t.must(err)
	if got != want {
		t.Fatalf("the count of %s in %s is %d, want %d", key, service, got, want)
	}
}
