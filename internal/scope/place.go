package scope

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/api"
)

// A statement or a call joins a transaction only through its context. One whose context has not joined would
// commit by itself, and no abort would undo it. So such a context must show that this is meant: it carries a
// place, which the database driver, the middleware and the client ask. The innermost place counts, and none
// counts once the context has joined.
type place struct {
	// refuse is set where code runs for a transaction, with a context through which nothing can join it.
	refuse  func() error
	mayRead bool // there, in a read-only database transaction

	runs    *runs  // set in an ordinary request
	outside bool   // it has been marked so, and then those do not concern it
	date    uint64 // of either; see [function]
}

// runs are the tries whose functions one request is executing.
type runs struct {
	mu     sync.Mutex
	scopes []*Scope
}

func placeOf(ctx context.Context) place { return stateOf(ctx).place }

func withPlace(ctx context.Context, p place) context.Context {
	return derive(ctx, func(st *state) { st.place = p })
}

// HasPlace reports whether a context says what it is for.
func HasPlace(ctx context.Context) bool {
	p := placeOf(ctx)
	return p.refuse != nil || p.runs != nil || p.outside
}

// MarkBoundary marks the context of a request that carries a ticket. It cannot join, and each use calls refuse.
func MarkBoundary(ctx context.Context, boundary any, refuse func() error) context.Context {
	return derive(ctx, func(st *state) { st.scope, st.place, st.boundary = nil, place{refuse: refuse}, boundary })
}

// servesRequests is the process's, since any of its code may have a request's context at hand.
var servesRequests atomic.Bool

// ExpectRequests is called as a server is set up, so that what [CheckRun] refuses does not depend on its traffic.
func ExpectRequests() { servesRequests.Store(true) }

// MarkRequest marks the context of a request that carries no transaction, unless it belongs to one already.
func MarkRequest(ctx context.Context) context.Context {
	switch p := placeOf(ctx); {
	case p.refuse != nil:
		return ctx
	case HasPlace(ctx): // a function that calls a server's handler directly does not make an older context new
		return withPlace(ctx, place{runs: new(runs), date: p.date})
	}
	return withPlace(ctx, place{runs: new(runs), date: date()})
}

// IsRequest reports whether a context is an ordinary request's own, and has not been marked as outside since.
func IsRequest(ctx context.Context) bool {
	p := placeOf(ctx)
	return p.runs != nil && !p.outside
}

// MarkPrepare marks the context of a store's own handler.
func MarkPrepare(ctx context.Context) context.Context {
	return withPlace(ctx, place{refuse: func() error { return errInPrepare }, mayRead: true})
}

// CheckRun returns an error if Run may have been called by a request that [Scope.EnterRun] would not find.
func CheckRun(ctx context.Context) error {
	if !HasPlace(ctx) && servesRequests.Load() {
		return errRunHasNoPlace
	}
	return nil
}

type testClientKey struct{}

// MarkTestClient marks the context that dials a test's own client. That stands for a caller in another process than
// the test's servers, and so needs no [CheckRun].
func MarkTestClient(ctx context.Context) context.Context {
	return context.WithValue(ctx, testClientKey{}, true)
}

// IsTestClient reports whether a context has that mark.
func IsTestClient(ctx context.Context) bool { return ctx.Value(testClientKey{}) != nil }

// EnterRun is [Scope.EnterFunction] for the function of Run. Until leave is called, the context of the request that
// called Run is also refused on every other goroutine, since the function could hand that on in place of its own.
func (s *Scope) EnterRun(ctx context.Context) (leave func()) {
	leaveRequest, leaveFunction := placeOf(ctx).runs.enter(s), s.EnterFunction()
	return func() {
		leaveFunction()
		leaveRequest()
	}
}

func (r *runs) enter(s *Scope) (leave func()) {
	if r == nil {
		return func() {}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.scopes = append(r.scopes, s)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.scopes = slices.DeleteFunc(r.scopes, func(other *Scope) bool { return other == s })
	}
}

// check fails each try that the request is in the middle of, and returns an error if there is one.
func (r *runs) check() (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.scopes {
		err = errBesideRun
		s.Fail(err)
	}
	return err
}

// BesideRun returns an error if a context may have been taken for that of a transaction's function, and fails the try.
func BesideRun(ctx context.Context) error { return placeOf(ctx).besideRun() }

func (p place) besideRun() error {
	switch {
	case p.outside:
		return p.checkAge()
	case p.runs != nil:
		return cmp.Or(p.runs.check(), p.checkAge())
	}
	return nil
}

// Unjoined returns an error if a context belongs to a transaction, or may have been taken for one's, and cannot join it.
func Unjoined(ctx context.Context) error {
	p := placeOf(ctx)
	if p.refuse != nil {
		return p.refuse()
	}
	return p.besideRun()
}

// OnlyReads reports whether a context that [CheckOutside] refuses may still read.
func OnlyReads(ctx context.Context) bool { return placeOf(ctx).mayRead }

// CheckOutside returns an error unless a statement or a call with this context is meant to commit by itself.
func CheckOutside(ctx context.Context) error {
	if !HasPlace(ctx) {
		return errNoPlace
	}
	return Unjoined(ctx)
}

var (
	errInPrepare = fmt.Errorf("%w: a store's own handler must use the transaction that it is given, since no abort would undo this", api.ErrInvalid)

	errNoPlace = fmt.Errorf("%w: nothing was done, since this context does not say whether it is in a Keelwright transaction: "+
		"pass the context of Run, of kwhttp.Join, or of a request to a server that has kwhttp.Install or kwgrpc.ServerOptions; "+
		"for work that should commit by itself, pass keelwright.Outside(ctx)", api.ErrInvalid)

	errRunHasNoPlace = fmt.Errorf("%w: nothing was done, since this process serves requests, and the context of Run does not say whether it is for one: "+
		"in a handler, pass the request's context, by context.WithoutCancel if need be; in background work, pass keelwright.Outside(ctx)", api.ErrInvalid)

	errBesideRun = fmt.Errorf("%w: nothing was done, since this is the context of a request that is in the middle of Run: "+
		"pass the context that Run gives its function, or keelwright.Outside(ctx) for work that should commit by itself", api.ErrInvalid)
)
