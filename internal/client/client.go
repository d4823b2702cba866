package client

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/protocol"
	machine "github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/watch"
)

// A Client submits transactions. It is safe for concurrent use, and one is enough for a process.
type Client struct {
	conn    Conn
	trace   api.Trace
	ofTest  bool // see scope.MarkTestClient
	escapes escapes
	tracer  trace.TracerProvider // or nil
	watcher atomic.Pointer[watch.Client]
}

// Close is described at the root package's.
func (c *Client) Close() error { return c.conn.Close() }

// Begin is described at the root package's.
func (c *Client) Begin(ctx context.Context, ops ...api.Op) (*Transaction, error) {
	own, err := copyOps(ops)
	if err = cmp.Or(err, c.checkBacklog()); err != nil {
		return nil, err
	}
	if slots := slotsOf(ops); slots != nil {
		return c.beginPlaced(ctx, own, slots, false)
	}
	return c.begin(ctx, protocol.Submit{Ops: own}, false, NoGroup)
}

// Conn returns the client's connection, for the operator's commands.
func (c *Client) Conn() *Conn { return &c.conn }

// checkBacklog refuses a transaction under overload while that is still possible, before anybody can have saved it.
func (c *Client) checkBacklog() error {
	if !c.conn.Backlogged() {
		return nil
	}
	c.conn.NoteNoRoom()
	return noTurn()
}

func (c *Client) begin(
	ctx context.Context, m protocol.Submit, results bool, avoid protocol.GroupID,
) (*Transaction, error) {
	coordinator, err := c.choose(ctx, m.Retries, avoid)
	if err != nil {
		return nil, err
	}
	mint(&m, coordinator.Epoch, results)
	return &Transaction{submit: m, waits: coordinator.WaitStats}, nil
}

func (c *Client) choose(ctx context.Context, retries uint8, avoid protocol.GroupID) (Candidate, error) {
	if c.conn.Closed() {
		return Candidate{}, errClosed
	}
	coordinator, refusal := c.conn.Choose(ctx, retries, avoid)
	if refusal != nil {
		return Candidate{}, &api.RefusedError{Cause: publicCause(refusal.Why.Cause), Reason: c.conn.whyTurnedAway(), RetryAfter: refusal.RetryAfter}
	}
	return coordinator, nil
}

// mint gives a transaction an id that says whether it has results, and whether it spans shards.
func mint(m *protocol.Submit, epoch protocol.Epoch, results bool) {
	crand.Read(m.Nonce[:])
	spans := protocol.SpanShards(m.Ops)
	m.MintUntil(epoch, func(id protocol.ID) bool {
		return api.HasResults(id.Bytes()) == results && id.SpansShards() == spans
	})
}

var errClosed = fmt.Errorf("%w: %w", api.ErrInvalid, api.ErrClosed)

// Submit is described at the root package's.
func (c *Client) Submit(ctx context.Context, t *Transaction) error {
	if t == nil || len(t.submit.Ops) == 0 {
		return fmt.Errorf("%w: a transaction must come from Begin or UnmarshalBinary", api.ErrInvalid)
	}
	if err := scope.CheckNotNested(ctx); err != nil && t.custody.Load() == fresh {
		return err
	} else if err != nil { // a copy may have committed, so this must not match ErrInvalid
		return &api.UnknownError{ID: t.ID(), Err: errors.New(err.Error())}
	}
	w := stopwatch{began: c.conn.Now()}
	ctx, span := watch.Start(ctx, c.tracer, "Submit", "")
	err := c.submitTraced(ctx, t)
	c.endTry(&w, watch.Span{}, t.ID(), err)
	c.endWork(&w, span, t.ID(), err)
	return err
}

// submitTraced is Submit for a context that has been checked.
func (c *Client) submitTraced(ctx context.Context, t *Transaction) error {
	if c.trace.Submit != nil {
		c.trace.Submit(ctx, t.ID(), t.Ops())
	}
	deciding, span := watch.Start(ctx, nil, "decide", "")
	err := c.submit(deciding, t)
	if endSpan(&stopwatch{}, span, t.ID(), err); c.trace.Told != nil {
		c.trace.Told(ctx, t.ID(), err)
	}
	return err
}

func (c *Client) submit(ctx context.Context, t *Transaction) error {
	m := t.submit
	m.Span = api.SpanOf(ctx)
	if m.Again = !t.custody.CompareAndSwap(fresh, held); m.Again {
		if err := t.share(); err != nil {
			return err
		}
	}
	r, err := c.conn.Submit(ctx, m, t.waits)
	for r.Outcome == protocol.Undecided && r.Why.Cause == protocol.Paused && !t.isTry &&
		c.conn.OutwaitPause(ctx, time.Time{}, r.Why.Service) {
		r, err = c.conn.Submit(ctx, m, t.waits)
	}
	wasRefused := err == nil && r.Outcome == protocol.Undecided
	if err = c.errorOf(t.ID(), r, err); err == nil {
		t.results.Store(r.Results)
	} else if wasRefused && !t.refuse(err) {
		return c.submit(ctx, t)
	}
	return err
}

// errorOf returns what the end of a submission means to its caller, and learns from it where shards are.
func (c *Client) errorOf(id api.ID, r machine.Result, err error) error {
	switch c.learn(r.Why); {
	case err != nil:
		return &api.UnknownError{ID: id, Err: err}
	case r.Outcome == protocol.Committed:
		return nil
	case r.Outcome == protocol.Aborted && r.Why.Cause == protocol.NoKey:
		return &api.AbortedError{ID: id, Cause: api.CauseFailed, Service: r.Why.Service, Reason: r.Why.Reason}
	case r.Outcome == protocol.Aborted:
		return &api.AbortedError{ID: id, Cause: publicCause(r.Why.Cause), Service: r.Why.Service, Reason: r.Why.Reason}
	case r.Outcome == protocol.Expired:
		return &api.UnknownError{ID: id, Err: api.ErrExpired}
	case r.Why.Cause == protocol.Invalid:
		return fmt.Errorf("%w: service %q: %s", api.ErrInvalid, r.Why.Service, printable.String(r.Why.Reason))
	}
	refused := &api.RefusedError{Cause: publicCause(r.Why.Cause), Service: r.Why.Service, RetryAfter: r.RetryAfter}
	if r.Why.Cause == protocol.Unreachable {
		refused.Reason = r.Why.Reason
	}
	return refused
}

func publicCause(cause protocol.Cause) api.Cause {
	if cause.General() == protocol.Invalid {
		// An invalid transaction is aborted, not refused, only once it has failed over to another coordinator.
		// Commit tries an abandoned one again, and so hears ErrInvalid.
		return api.CauseAbandoned
	}
	return api.Cause(cause.General())
}

// Lookup is described at the root package's.
func (c *Client) Lookup(ctx context.Context, id api.ID) (api.Outcome, error) {
	r, err := c.conn.Lookup(ctx, protocol.IDFromBytes(id))
	if err != nil {
		return api.Unknown, &api.UnknownError{ID: id, Err: err}
	}
	return api.Outcome(r.Outcome), nil
}
