package keelwright

import (
	"context"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/service"
)

// Scope is for middleware. It is a caller's part in a transaction that is being built: the function of
// [Client.Run], or a handler that has joined. It collects the receipts of the calls that they make. It is
// safe for concurrent use.
type Scope scope.Scope

func (s *Scope) engine() *scope.Scope { return (*scope.Scope)(s) }

// From is for middleware. It returns the context's scope, or nil if it is not in a transaction.
func From(ctx context.Context) *Scope { return (*Scope)(scope.From(ctx)) }

// Info describes the work, for [Service.Join].
func (s *Scope) Info() WorkInfo { return s.engine().Info() }

// Calling notes that a call of another service is about to be made. The try cannot commit until done
// has been called, once, with the receipts from that service, which are nil if it did not join. If it
// is unknown what the call did, done takes an error, and then the try cannot commit at all.
func (s *Scope) Calling() (done func(Receipts, error)) { return s.engine().Calling() }

// NoteConflict says that a lock conflict has happened. If the function of [Client.Run] then returns any
// error, it is tried again. That serves handlers which turn every error into a status.
func (s *Scope) NoteConflict() { s.engine().NoteConflict() }

// Ticket returns the text that a call carries over another protocol, for [Service.Admit]. It is signed with
// this process's credential, and is good for one call of the named service within 30 seconds. The request
// is whatever both ends can see of the call, such as its method and path. Packages kwhttp and kwgrpc use this.
func (s *Scope) Ticket(service, request string) (string, error) {
	return s.engine().Ticket(service, request)
}

// Receipts are for middleware. A service that has joined a transaction passes them back to its caller, also
// when the call has failed. Only Keelwright reads them.
type Receipts = api.Receipts

// Join is for middleware that carries transactions over another protocol, such as HTTP. It makes a call part
// of some work, which it begins in the store if this is the first. The caller must have authenticated
// the info. A nonce other than 0 can be used once in the work; a repeat gets [ErrReplayed]. At a shard, ctx must come from [By].
//
// The context that it returns is the handler's. It ends with the call, or sooner with the work. Calls
// may overlap, and then share the [Work].
func (s *Service) Join(ctx context.Context, service string, info WorkInfo, nonce uint64) (context.Context, *Call, error) {
	ctx, call, err := s.engine().Join(ctx, service, info, nonce)
	return ctx, (*Call)(call), err
}

// Admit is for middleware. It is [Service.Join] for a call that carries a ticket, which it checks. A call that it
// turns away has no effect on the transaction. A ticket that has been admitted before gets [ErrReplayed].
func (s *Service) Admit(ctx context.Context, text, request string) (context.Context, *Call, error) {
	ctx, call, err := s.engine().Admit(ctx, text, request, nil)
	return ctx, (*Call)(call), err
}

// Enlist is for a database driver. It returns the call by which this service takes part in the context's
// transaction, and that call's context, which ends when nothing more may be added to the work.
//
// In a handler of this service, that is the handler's own call. Anywhere else, as when the function of
// [Client.Run] uses its own database, the first Enlist joins under the first name in the service's
// credential. That call ends when the function or handler returns, and the caller must not end it.
func (s *Service) Enlist(ctx context.Context) (context.Context, *Call, error) {
	ctx, call, err := s.engine().Enlist(ctx)
	return ctx, (*Call)(call), err
}

// Call is for middleware and stores. It is one call of a service within a transaction, from
// [Service.Join] until [Call.End].
type Call service.Call

func (c *Call) engine() *service.Call { return (*service.Call)(c) }

// CallFrom is for middleware and stores. It returns the call whose handler has this context, or nil.
func CallFrom(ctx context.Context) *Call { return (*Call)(service.CallFrom(ctx)) }

// Run is for middleware that keeps the transaction from all but one function of the handler's. It calls f with a
// context that has the values and the deadline of ctx, and is in the call. Once f has returned or panicked,
// nothing more can be added to the call, which must still be ended.
func (c *Call) Run(ctx context.Context, f func(context.Context) error) error {
	return c.engine().Run(ctx, nil, f)
}

// Work returns what the store's Begin did.
func (c *Call) Work() Work { return c.engine().Work() }

// Used reports whether the handler has asked for the call's work, made a further call, or called [MayDoNothing].
func (c *Call) Used() bool { return c.engine().Used() }

// Client returns the name of the client whose transaction this is.
func (c *Call) Client() string { return c.engine().Client() }

// Service returns the name of the service that was called.
func (c *Call) Service() string { return c.engine().Service() }

// End ends the call, and must be called once. The receipts go back to the caller whatever the error.
//
// If the handler failed, its error discards all of the transaction's work at this service, and the try
// cannot commit. Only a [Decline] by the service's one call so far lets it go on without the service.
// End returns that error, or its own if the work has ended or a further call has failed.
func (c *Call) End(err error) (Receipts, error) { return c.engine().End(err) }
