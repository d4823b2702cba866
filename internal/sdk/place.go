package sdk

import (
	"context"
	"fmt"
	"sync/atomic"
)

// A statement or a call joins a transaction only through its context. One whose context has not joined would
// commit by itself, and no abort would undo it. So such a context must show that this is meant: it carries a
// place, which the database driver, the middleware and the client ask. The innermost place counts, and none
// counts once the context has joined.
type place struct {
	// refuse is set where code runs for a transaction, with a context through which nothing can join it.
	refuse  func() error
	mayRead bool // there, in a read-only database transaction

	// runs is set in an ordinary request. It counts the functions of Run that the request is executing.
	runs    *atomic.Int32
	outside bool // it has been marked so since, and those do not concern it
}

type placeKey struct{}

func placeOf(ctx context.Context) (p place, ok bool) {
	p, ok = ctx.Value(placeKey{}).(place)
	return p, ok
}

// MarkOutside marks a context whose work is meant to commit by itself.
func MarkOutside(ctx context.Context) context.Context {
	p, _ := placeOf(ctx)
	return context.WithValue(ctx, placeKey{}, place{runs: p.runs, outside: true})
}

// servesRequests is the process's, since any of its code may have a request's context at hand.
var servesRequests atomic.Bool

// ExpectRequests is called as a server is set up, so that what [CheckRun] refuses does not depend on its traffic.
func ExpectRequests() { servesRequests.Store(true) }

// MarkRequest marks the context of a request that carries no transaction, unless it belongs to one already.
func MarkRequest(ctx context.Context) context.Context {
	if p, _ := placeOf(ctx); p.refuse != nil {
		return ctx
	}
	return context.WithValue(ctx, placeKey{}, place{runs: new(atomic.Int32)})
}

// MarkUnjoined marks a context that belongs to a transaction and cannot join it. Each use calls refuse.
func MarkUnjoined(ctx context.Context, refuse func() error) context.Context {
	return context.WithValue(ctx, placeKey{}, place{refuse: refuse})
}

func markPrepare(ctx context.Context) context.Context {
	return context.WithValue(ctx, placeKey{}, place{refuse: func() error { return errInPrepare }, mayRead: true})
}

// CheckRun returns an error if Run may have been called by a request that [EnterRun] would not find.
func CheckRun(ctx context.Context) error {
	if _, ok := placeOf(ctx); !ok && servesRequests.Load() {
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

// EnterRun notes that the function of Run is executing. Until leave is called, the context of the request
// that called Run is refused, since the function could use that by mistake for its own.
func EnterRun(ctx context.Context) (leave func()) {
	p, _ := placeOf(ctx)
	if p.runs == nil {
		return func() {}
	}
	p.runs.Add(1)
	return func() { p.runs.Add(-1) }
}

// Unjoined returns an error if a context belongs to a transaction and cannot join it.
func Unjoined(ctx context.Context) error {
	if p, _ := placeOf(ctx); p.refuse != nil {
		return p.refuse()
	}
	return nil
}

// OnlyReads reports whether a context that [CheckOutside] refuses may still read.
func OnlyReads(ctx context.Context) bool {
	p, _ := placeOf(ctx)
	return p.mayRead
}

// CheckOutside returns an error unless a statement or a call with this context is meant to commit by itself.
func CheckOutside(ctx context.Context) error {
	switch p, ok := placeOf(ctx); {
	case !ok:
		return errNoPlace
	case !p.outside && p.runs != nil && p.runs.Load() > 0:
		return errBesideRun
	}
	return Unjoined(ctx)
}

var (
	errInPrepare = fmt.Errorf("%w: a store's own handler must use the transaction that it is given, since no abort would undo this", ErrInvalid)

	errNoPlace = fmt.Errorf("%w: nothing was done, since this context does not say whether it is in a Keelwright transaction: "+
		"pass the context of Run, of kwhttp.Join, or of a request to a server that has kwhttp.Install or kwgrpc.ServerOptions; "+
		"for work that should commit by itself, pass keelwright.Outside(ctx)", ErrInvalid)

	errRunHasNoPlace = fmt.Errorf("%w: nothing was done, since this process serves requests, and the context of Run does not say whether it is for one: "+
		"in a handler, pass the request's context, by context.WithoutCancel if need be; in background work, pass keelwright.Outside(ctx)", ErrInvalid)

	errBesideRun = fmt.Errorf("%w: nothing was done, since this is the context of a request that is in the middle of Run: "+
		"pass the context that Run gives its function, or keelwright.Outside(ctx) for work that should commit by itself", ErrInvalid)
)
