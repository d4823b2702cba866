package keelwright

import (
	"context"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/service"
	"github.com/keelwright/keelwright/internal/setup"
	"github.com/keelwright/keelwright/internal/shard"
)

// A Client submits transactions. It is safe for concurrent use, and one is enough for a process.
type Client client.Client

func (c *Client) engine() *client.Client { return (*client.Client)(c) }

// Dial connects to the cluster that a client's profile describes, and returns once it can take
// transactions. The client then stays connected by itself, whatever becomes of ctx. An admin's
// profile will do for [Client.Lookup] alone.
//
// If the path is empty, the profile comes from [WithProfile] or from the environment.
func Dial(ctx context.Context, profilePath string, opts ...Option) (*Client, error) {
	return dial(ctx, profilePath, opts, client.Dial)
}

// NewClient is [Dial] for a server, which must start even while the acceptors are out of reach. It waits for them
// for two seconds at most. Until they answer, the client's calls fail as in any outage, and [Client.Ready] says why.
//
// It returns an error if the profile is no good, the acceptors refuse its credential meanwhile, or ctx ends first.
func NewClient(ctx context.Context, profilePath string, opts ...Option) (*Client, error) {
	return dial(ctx, profilePath, opts, client.New)
}

func dial(
	ctx context.Context, profilePath string, opts []Option,
	connect func(context.Context, *setup.Setup, api.Trace) (*client.Client, error),
) (*Client, error) {
	o := newOptions(opts)
	s, err := setup.New(ctx, profilePath, o.profile, o.logger, pki.RoleClient, pki.RoleAdmin)
	if err != nil {
		return nil, err
	}
	c, err := connect(ctx, s, o.trace)
	if err == nil {
		c.SetTracer(o.tracer)
	}
	return (*Client)(c), err
}

// Ready returns nil if some acceptor takes this client's transactions now, and otherwise says why none does.
// Do not put it in the readiness probe of a server that has other work too.
func (c *Client) Ready() error { return c.engine().Ready() }

// Close disconnects. A call that has a key, or may have submitted its transaction, then returns [ErrUnknown].
// Any other has applied nothing, and returns [ErrInvalid] or the failure of its try.
func (c *Client) Close() error { return c.engine().Close() }

// Commit begins a transaction, submits it and returns its id, with the errors of [Client.Submit].
// When it was aborted or refused for a passing reason, such as a lock conflict, Commit tries the
// same work a few more times, each as a new transaction. It never does so after [ErrUnknown].
func (c *Client) Commit(ctx context.Context, ops ...Op) (ID, error) {
	return c.engine().Commit(ctx, ops...)
}

// Go is [Client.Commit] for a caller that does not wait. It returns at once, and done is later called, exactly once,
// with what Commit would have returned. That includes the end of ctx, [Client.Close] and invalid operations.
// The caller may reuse ops and their payloads as soon as Go returns.
//
// done runs on another goroutine, in no particular order, and perhaps beside other callbacks or before Go has returned.
// It may block, and may call the client. Callbacks whose commits arrive together share a goroutine, and one that is
// slow holds up the others for about 2 ms. A panic in done ends the program, as in any goroutine.
//
// Nothing slows a caller down. If it begins more than the cluster can take, done gets [ErrRefused].
//
// With any option, such as a [Key], it is [Client.Exec] on a goroutine of its own, and done gets the result's id.
func (c *Client) Go(ctx context.Context, ops []Op, done func(ID, error), opts ...TxOption) {
	c.engine().Go(ctx, ops, done, opts...)
}

// Exec is like [Client.Commit], but returns each service's result, and takes options. The services keep
// the results as [WithKeyRetention] says, which costs each of them a row.
func (c *Client) Exec(ctx context.Context, ops []Op, opts ...TxOption) (Result, error) {
	return c.engine().Exec(ctx, ops, opts...)
}

// Run calls f, and commits all that the services do for it, or none of it. Through its context, f makes
// calls with [Step], or with a client that carries the transaction over HTTP or gRPC. It must return
// within [Lease] of its first call.
//
// If f returns an error, every service discards its work, and Run returns an [AbortedError] that wraps
// that error. Otherwise Run has the errors of [Client.Commit]. Like Commit it tries again after a
// conflict or an operator's pause, by calling f again, so f must have no effects outside the transaction.
// So it does after a joined call that could not connect, or missed its replica.
// It never does so after one that was sent and got no receipt. If a server answered that call, the error is an [EscapedError].
//
// In a process that has a server with Keelwright's middleware, ctx must come from the request that Run is for, or
// from [Outside] if there is none. That is how a stray use of the request's context in f is refused.
func (c *Client) Run(ctx context.Context, f func(ctx context.Context) error, opts ...TxOption) (Result, error) {
	return c.engine().Run(ctx, f, opts...)
}

// Begin makes a transaction and gives it its id, without sending anything. It should be
// submitted within 15 seconds; later, or once an acceptor has restarted, it may be refused or aborted.
// Begin itself returns [ErrRefused] while no acceptor serves, or earlier transactions that were saved wait for room.
func (c *Client) Begin(ctx context.Context, ops ...Op) (*Transaction, error) {
	t, err := c.engine().Begin(ctx, ops...)
	return (*Transaction)(t), err
}

// BeginWithResults is like [Client.Begin], for a transaction whose services keep their results. Once it
// has been submitted, from anywhere and however often, [Client.Await] returns them.
func (c *Client) BeginWithResults(ctx context.Context, ops ...Op) (*Transaction, error) {
	t, err := c.engine().BeginWithResults(ctx, ops...)
	return (*Transaction)(t), err
}

// Submit sends a transaction and waits for its outcome. It returns nil if it committed, and
// otherwise an error that matches one of [ErrAborted], [ErrRefused], [ErrInvalid] and [ErrUnknown].
// Submitting a transaction again is always safe. The context must not be that of another transaction's
// function or handler.
//
// If ctx has an OpenTelemetry span, each service's [Store.Prepare] gets it as a remote parent.
func (c *Client) Submit(ctx context.Context, t *Transaction) error {
	return c.engine().Submit(ctx, t.engine())
}

// Lookup returns a transaction's outcome: [Committed], [Aborted], or [Expired] once the cluster's
// retention has passed. If ctx ends first, it returns [Unknown] and an [UnknownError].
//
// It waits for a transaction that is under way. One that nobody is driving, which includes one
// not yet submitted, it settles for good, usually as aborted.
//
// It also returns [Unknown], within five seconds, if the answer would take a first service that the acceptors do not know.
// That is so of the zero ID, which names no transaction. See [UnknownError] for what to do if an error has that ID.
func (c *Client) Lookup(ctx context.Context, id ID) (Outcome, error) {
	return c.engine().Lookup(ctx, id)
}

// Await waits for a transaction's outcome, as [Client.Lookup] does, unless this client has lately been
// told that it committed. If it has committed, Await also waits
// until the given services of it have applied their parts, and returns the results that they keep: those
// of [Client.Exec] and [Client.BeginWithResults]. Such a transaction has a value for every service, even if
// it is empty. If one is gone, or a service does not confirm its part, the error is an [UnappliedError],
// which tells [ErrLost] from [ErrCannotTell].
// Before it gives [ErrLost], it waits until a majority of every group has checked the service's store.
// A client with another name than the transaction's gets an [UnappliedError] in place of a result; see [WithSharedKeys].
//
// A service's name stands for all its shards that took part. That of a later shard, such as "billing.shard-1", stands for that one alone.
func (c *Client) Await(ctx context.Context, id ID, services ...string) (Result, error) {
	return c.engine().Await(ctx, id, services...)
}

// A Transaction is a set of operations with an [ID], made by [Client.Begin]. Submitting it any
// number of times, from any number of places, applies it at most once.
type Transaction client.Transaction

func (t *Transaction) engine() *client.Transaction { return (*client.Transaction)(t) }

// ID returns the transaction's id.
func (t *Transaction) ID() ID { return t.engine().ID() }

// Ops returns the transaction's operations. Their payloads must not be changed. Those of
// [Client.Run] have none, since the work was sent before. One for a service with shards names its shard.
func (t *Transaction) Ops() []Op { return t.engine().Ops() }

// MarshalBinary encodes the transaction, so that it can be saved before it is submitted and
// submitted again after a crash. From then on a copy may be anywhere, so it is never refused. It waits
// while the cluster is busy, and is aborted for any other cause of a refusal.
func (t *Transaction) MarshalBinary() ([]byte, error) { return t.engine().MarshalBinary() }

// UnmarshalBinary is the inverse of [Transaction.MarshalBinary].
func (t *Transaction) UnmarshalBinary(data []byte) error { return t.engine().UnmarshalBinary(data) }

// Step has a service run its handler on a payload, within the transaction of [Client.Run] whose context
// this is, and returns the handler's result. The service runs it once, however many packets are lost.
// Steps may be made from several goroutines at once, and a service may be called more than once. If it has shards, see [By].
//
// If a step fails the try cannot commit, and the function should return the error. There is one
// exception: when a service's only step so far is declined, the function may go on without it.
func Step(ctx context.Context, service string, payload []byte) ([]byte, error) {
	return scope.Step(ctx, service, payload)
}

// SetResult adds a value of the caller's own to the [Result] of the [Client.Run] whose context this
// is. With a [Key], a later try gets it back. It replaces any value of the same name, or a step's if
// the name is a service's.
func SetResult(ctx context.Context, name string, value []byte) error {
	return scope.SetResult(ctx, name, value)
}

// ClientName returns the name of the credential of the client whose transaction a handler is working
// for. It is empty outside a transaction, and for one of [Client.Commit] or [Client.Begin], whose
// messages do not carry it.
func ClientName(ctx context.Context) string { return scope.ClientName(ctx) }

// OnPrepare lets a joined handler use its transaction's id, which does not exist until every call has returned. The service
// calls f just before it votes, with a context that is in the same work, so what f writes commits with the handler's changes.
// If f returns an error the transaction aborts. It must be quick, and cannot call another service. It is not called for a try
// that is given up before that. In a request that carries no transaction, it is called at once with a zero id.
func OnPrepare(ctx context.Context, f func(ctx context.Context, id ID) error) error {
	return service.OnPrepare(ctx, f)
}

// Outside returns a context that is in no transaction, whatever ctx was in. Its statements and calls commit by
// themselves, and no abort undoes them. It keeps the deadline and the other values of ctx.
//
// The databases from OpenDB, and the clients of kwhttp and kwgrpc, refuse a context that says nothing either way,
// such as [context.Background]. So use Outside for migrations, background work, and the statements of middleware.
// The context of an ordinary request needs none, if its server has Keelwright's middleware.
//
// Within the function of [Client.Run] or a handler, call Outside where it is needed. A context from before that began
// is refused on its goroutine, since it could have been taken for the transaction's.
func Outside(ctx context.Context) context.Context { return scope.Outside(ctx) }

// MayDoNothing lets the joined handler whose context this is answer with success, though it makes no statement
// and no further call. Without it such a call fails, since its work has most likely gone to a database or a client
// that Keelwright does not know. Outside a joined handler it does nothing.
func MayDoNothing(ctx context.Context) { scope.MayDoNothing(ctx) }

// By returns a context whose steps and joined calls go to the shard that has a key, such as a customer's number.
// [Op.By] does the same for an operation. A service without shards has every key, so callers can give theirs
// before it is split. An empty key is none. Outside a transaction, a call with a key is refused.
// docs/guides/shards.md has the rest.
func By(ctx context.Context, key string) context.Context {
	return scope.WithSlot(ctx, client.SlotOf(key))
}

// Slot returns a key's slot, from 1 to 1,024: one more than the first ten bits of its SHA-256 hash.
// Shards own whole slots, so keys with the same slot are always in one store.
func Slot(key string) int { return int(shard.Of(key)) }

// An Op is one service's share of a transaction: the name of a Service, a Payload, and By, which chooses the shard if
// the service has any. The payload means whatever the client and that service agree. It passes through one acceptor's
// memory and is never stored there.
type Op = api.Op

// The limits of one transaction.
const (
	MaxServices     = api.MaxServices     // 64
	MaxPayloadBytes = api.MaxPayloadBytes // of each operation: 64 KiB
	MaxResultBytes  = api.MaxResultBytes  // of each service's result: 32 KiB
)

// Lease is how long a service keeps work that has not been prepared, from the first call: 2.7 seconds.
// So the function of [Client.Run] must return within that time of its first call, and a client that dies holds no
// lock for longer.
const Lease = api.Lease

// An ID names a transaction and certifies it. Nobody can make two transactions with one ID. It has 36 bytes, and
// String, MarshalText and UnmarshalText for its form as text.
type ID = api.ID

// ParseID is the inverse of an ID's String. Its error matches [ErrInvalid]. For one of the shorter ids of
// builds up to df0bf7a, it returns the ID that an upgraded store has in its place.
func ParseID(s string) (ID, error) { return api.ParseID(s) }

// A Result describes a transaction that has committed:
//
//   - ID is zero if the function of [Client.Run] left no service with anything to commit.
//   - Values has each service's result under its name. For Run that is the result of the service's last step, and
//     there are also the values of [SetResult].
//   - Repeated is set if this call applied nothing, because an earlier one with the same [Key] had committed. The
//     other fields are then that one's.
type Result = api.Result

// An Outcome is what became of a transaction, as far as can be told.
type Outcome = api.Outcome

// The outcomes. Committed and Aborted are saved, and never change.
const (
	Unknown   = api.Unknown   // no answer yet: it may have committed, or may still
	Committed = api.Committed // every service applies its part
	Aborted   = api.Aborted   // no service applies its part
	Expired   = api.Expired   // decided longer ago than outcomes are kept: it may have committed
)
