// Package scope is what a context says about transactions: the try or the call that it is in, which is a [Scope], or
// else why it may or may not act outside one. Clients and services share it, since a handler makes calls too.
package scope

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/ticket"
)

// Scope is described at the root package's.
type Scope struct {
	info    api.WorkInfo
	client  Sender // nil in a handler
	routes  *routes.Routes
	keyring *config.Keyring     // signs its tickets
	via     protocol.AcceptorID // the relay for its steps
	waited  time.Duration       // for room, before the try began
	call    Callee              // nil in the function of Run
	chain   ticket.Chain        // the ticket that the call came with, if any
	used    atomic.Bool         // by a statement or a further call

	checkUse func() error // see SetUseCheck

	mu      sync.Mutex
	tally   steps.Tally
	calling int       // calls that have not ended
	firstAt time.Time // when the first of them began
	stepped []string  // the services that steps were sent to, answered or not
	sending []*sentCall
	values  map[string][]byte
	times   callTimes
	closed  bool

	turnedDown *protocol.Why // see turned_down.go

	enlisted  map[any]*enlistment // by service
	dismissed bool                // no further service may be enlisted
}

// A Sender is the client whose try a scope is.
type Sender interface {
	Now() time.Duration
	Paused(service string) bool
	Request(context.Context, steps.Outgoing) (steps.Reply, error)
}

// A Callee is a service's side of a call.
type Callee interface {
	End(error) (api.Receipts, error)
}

// A Try describes one run of a client's function.
type Try struct {
	Info    api.WorkInfo
	Client  Sender
	Routes  *routes.Routes
	Keyring *config.Keyring
	Via     protocol.AcceptorID // the relay for its steps
	Waited  time.Duration       // for room, before it began
}

// usualCalls is how many calls a try has room for before it must allocate more.
const usualCalls = 8

// ForTry returns the scope of a client's function.
func ForTry(t Try) *Scope {
	s := &Scope{info: t.Info, client: t.Client, routes: t.Routes, keyring: t.Keyring, via: t.Via, waited: t.Waited}
	s.tally.Receipts, s.stepped = make([]steps.Receipt, 0, usualCalls), make([]string, 0, usualCalls)
	return s
}

// InitForCall makes a new scope that of a call's handler.
func (s *Scope) InitForCall(call Callee, info api.WorkInfo, known *routes.Routes) {
	s.call, s.info, s.routes = call, info, known
}

// Inherit lets a call's scope use the client of the context's try, if it is the caller's own database that is joining.
func (s *Scope) Inherit(ctx context.Context) {
	if outer := From(ctx); outer != nil && outer.info.Name == s.info.Name && outer.client != nil {
		s.client, s.via, s.routes, s.keyring = outer.client, outer.via, outer.routes, outer.keyring
	}
}

// SetChain gives a call's scope the ticket that it came with, and the keyring that signs those of its further calls.
func (s *Scope) SetChain(chain ticket.Chain, keyring *config.Keyring) {
	s.chain, s.keyring = chain, keyring
}

// Call returns the call whose handler has the scope, or nil in a client's function.
func (s *Scope) Call() Callee { return s.call }

// Client returns the name of the client whose transaction this is.
func (s *Scope) Client() string { return s.info.Client }

// Routes returns the maps by which the scope's calls find their shards.
func (s *Scope) Routes() *routes.Routes { return s.routes }

// Use notes a statement in the scope's work.
func (s *Scope) Use() {
	s.used.Store(true)
	s.judgeUse()
}

// Used reports whether there has been a statement, a further call, or [MayDoNothing].
func (s *Scope) Used() bool { return s.used.Load() }

// SetUseCheck comes before a joined handler runs. The check is called by each of its statements and further calls, on
// the goroutine that makes it, and its error fails the try.
func (s *Scope) SetUseCheck(check func() error) { s.checkUse = check }

// Info describes the work, for [Service.Join].
func (s *Scope) Info() api.WorkInfo {
	s.mu.Lock()
	defer s.mu.Unlock()
	info := s.info
	info.First = s.first()
	return info
}

// first reports whether the call that is being made is the only one so far.
func (s *Scope) first() bool { return s.call == nil && s.calling <= 1 && len(s.tally.Receipts) == 0 }

// Calling is described at the root package's.
func (s *Scope) Calling() (done func(api.Receipts, error)) { return s.openCall(s.call == nil) }

func (s *Scope) openCall(timed bool) (done func(api.Receipts, error)) {
	s.judgeUse()
	s.mu.Lock()
	defer s.mu.Unlock()
	mark := s.beginCall()
	stop := func(steps.Reply, error) {}
	if timed {
		stop = s.timeCall()
	}
	return func(receipts api.Receipts, err error) {
		var reply steps.Reply
		if len(receipts) > 0 {
			var malformed error
			if reply, malformed = steps.DecodeReply(receipts); malformed != nil {
				reply, err = steps.Reply{}, errors.Join(err, malformed)
			}
		}
		stop(reply, err)
		if err != nil && !reply.Fatal {
			reply.Failure, reply.Fatal = api.WhyFailed("", err), true
		}
		if call, ok := errors.AsType[*api.CallError](err); ok {
			s.mu.Lock()
			s.tally.Fail(reply.Failure)
			s.tally.NoteStray(call.Stray)
			s.mu.Unlock()
		}
		s.called(mark, reply)
	}
}

// beginCall is called with the lock held.
func (s *Scope) beginCall() steps.Mark {
	if s.used.Store(true); s.tally.Failure == nil {
		s.turnedDown = nil
	}
	if s.calling++; s.firstAt.IsZero() {
		s.firstAt = time.Now()
	}
	return s.tally.Mark()
}

// Overran reports whether the lease of the first call has run out.
func (s *Scope) Overran() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.firstAt.IsZero() && time.Since(s.firstAt) >= api.Lease
}

func (s *Scope) called(began steps.Mark, reply steps.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calling--
	s.tally.AddSince(began, reply)
}

func (s *Scope) judgeUse() {
	s.checkOwner()
	if s.checkUse == nil {
		return
	}
	if err := s.checkUse(); err != nil {
		s.Fail(err)
	}
}

// Fail keeps the try from committing.
func (s *Scope) Fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tally.Fail(api.WhyFailed("", err))
}

// NoteConflict is described at the root package's.
func (s *Scope) NoteConflict() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tally.Conflict = true
}

// Close returns what the scope has collected. Later calls add nothing to that.
func (s *Scope) Close(ctx context.Context) steps.Tally {
	s.Dismiss()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed = true; s.calling > 0 {
		s.tally.Fail(&protocol.Why{Cause: protocol.Failed, Reason: "a call of another service was still in progress when its caller returned"})
		s.mu.Unlock()
		s.settle(ctx)
		s.mu.Lock()
	}
	tally := s.tally
	s.tally = steps.Tally{}
	return tally
}

// Ticket is described at the root package's.
func (s *Scope) Ticket(service, request string) (string, error) {
	s.mu.Lock()
	closed := s.closed
	s.mu.Unlock()
	switch paused := s.checkPause(service); {
	case closed: // the call would seem to succeed, and its work could only be discarded
		return "", errScopeEnded
	case paused != nil:
		return "", paused
	case s.chain != nil:
		return s.chain.Sign(s.keyring, service, request)
	case s.client != nil:
		return ticket.Begin(s.info.Name, s.info.Priority, s.Info().First).Sign(s.keyring, service, request)
	}
	return "", errors.New("only the function of Run, or a handler that was called with a ticket, can call further services over HTTP or gRPC")
}
