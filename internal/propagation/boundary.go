package propagation

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/service"
)

// A Boundary follows one request that carries a ticket. Only the one function that is given to [Boundary.Join]
// has the transaction, and its work counts only if it has returned nil. So nothing that middleware does around
// it, such as recovering from its panic or giving up on it, can make half of it commit.
type Boundary struct {
	mu      sync.Mutex
	call    *keelwright.Call
	state   state
	failure error
}

type state uint8

const (
	waiting state = iota
	running
	returned
	answered
)

// Expect returns the context for all of the request's code that is outside the boundary. A statement or a call with
// that context gets the refusal, and fails the request even if its error is ignored.
func Expect(ctx context.Context, refusal error) (context.Context, *Boundary) {
	b := new(Boundary)
	return scope.MarkBoundary(ctx, b, func() error { return b.fail(refusal) }), b
}

// BoundaryOf returns the boundary of a context's request, or nil if that carries no ticket.
func BoundaryOf(ctx context.Context) *Boundary {
	b, _ := scope.BoundaryOf(ctx).(*Boundary)
	return b
}

func (b *Boundary) fail(err error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failure = cmp.Or(b.failure, err)
	return err
}

var (
	errPanicked     = errors.New("the handler panicked")
	errStillRunning = errors.New("middleware answered while the handler was still running, so that may have got only halfway")
	errJoinedTwice  = fmt.Errorf("%w: a request can join once, and only until it is answered: put all of its work in one function", keelwright.ErrInvalid)

	errUnused = errors.New("the handler answered with success, and made no statement or further call in the transaction, " +
		"so any work that it did is outside: use the database from OpenDB, or call keelwright.MayDoNothing(ctx) if there is none")
)

// Join runs the handler in the transaction, and returns its error. It never stops a panic.
// The check, which may be nil, is that of [scope.Scope.SetUseCheck].
func (b *Boundary) Join(ctx context.Context, check func() error, handler func(context.Context) error) error {
	b.mu.Lock()
	call, first := b.call, b.state == waiting && b.call != nil
	if first {
		b.state = running
	}
	b.mu.Unlock()
	if !first {
		return b.fail(errJoinedTwice)
	}
	failure := errPanicked
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.state, b.failure = max(b.state, returned), cmp.Or(b.failure, failure)
	}()
	failure = (*service.Call)(call).Run(ctx, check, handler)
	return failure
}

// An Answer is how the server has answered a request.
type Answer struct {
	Success  bool   // and not with a status such as 404
	Failure  error  // if it is a server error
	Name     string // its status or code, unless it is success
	Given    bool   // by a server, and not by a proxy or a client that got none
	Unjoined error  // the failure if the request never joined
}

// Serve has the server answer the request, and then ends the call. Even after a panic, it gives send the value for [ReceiptsHeader].
func (b *Boundary) Serve(request context.Context, call *keelwright.Call, send func(receipts string), serve func(context.Context) Answer) {
	b.mu.Lock()
	b.call = call
	b.mu.Unlock()
	answer := Answer{Failure: errPanicked}
	defer func() {
		// A caller that has hung up will get no receipt, so the locks can go now.
		r, _ := call.End(cmp.Or(b.close(answer), request.Err())) // the receipts carry any error to the caller
		send(base64.RawURLEncoding.EncodeToString(r))
	}()
	answer = serve(scope.WithClientName(request, call.Client()))
}

// close returns why the call's work does not count, or nil if it does. Nothing can join afterwards.
func (b *Boundary) close(answer Answer) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	var failure error
	switch {
	case b.state == waiting:
		failure = answer.Unjoined
	case b.state == running:
		failure = errStillRunning
	case answer.Success && !b.call.Used():
		failure = errUnused
	}
	b.state = answered
	// A decline lets the try go on without the service. Its caller must have been told no: after success it would
	// count on the work, and after a server error on an abort.
	if errors.Is(b.failure, keelwright.ErrDeclined) && (answer.Success || answer.Failure != nil) {
		return fmt.Errorf("%v (to let the caller go on, answer a decline with a status such as 409)", b.failure)
	}
	return cmp.Or(b.failure, answer.Failure, failure)
}
