package client

import (
	"context"

	"go.opentelemetry.io/otel/trace"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/watch"
)

// SetTracer comes before the client's first use; see the root package's WithTracerProvider.
func (c *Client) SetTracer(provider trace.TracerProvider) { c.tracer = provider }

// Watch has the client tell of its work from now on, in place of any earlier watcher.
func (c *Client) Watch(w watch.Client) { c.watcher.Store(&w) }

// beginWork begins the span of one call of Commit, Exec, Run or Go.
func (c *Client) beginWork(ctx context.Context, p *plan) (context.Context, watch.Span) {
	name := "Exec"
	if p.f != nil {
		name = "Run"
	} else if p.noResults {
		name = "Commit"
	}
	ctx, span := watch.Start(ctx, c.tracer, name, "")
	span.Set("key", p.key)
	return ctx, span
}

// endWork takes what such a call returns.
func (c *Client) endWork(w *stopwatch, span watch.Span, id api.ID, err error) {
	watcher := c.watcher.Load()
	if err == nil && watcher == nil && !span.IsOn() {
		return
	}
	ending := w.endingOf(err)
	if ending.Outcome != protocol.Committed {
		c.conn.NoteGivenUp(ending.Why.Cause == protocol.Declined)
	}
	span.SetID(protocol.IDFromBytes(id))
	if span.End(ending); watcher != nil {
		(*watcher).Ended(ending, c.conn.Now()-w.began)
	}
}

// endTry ends the span of a try.
func (c *Client) endTry(w *stopwatch, span watch.Span, id api.ID, err error) {
	if watcher := c.watcher.Load(); watcher != nil {
		(*watcher).Tried(w.endingOf(err))
	}
	endSpan(w, span, id, err)
}

func endSpan(w *stopwatch, span watch.Span, id api.ID, err error) {
	if span.IsOn() {
		span.SetID(protocol.IDFromBytes(id))
		span.End(w.endingOf(err))
	}
}

// turnAway returns the error of a call of Commit or Go that makes no try.
func (c *Client) turnAway(ctx context.Context, err error) error {
	_, span := watch.Start(ctx, c.tracer, "Commit", "")
	c.endWork(&stopwatch{began: c.conn.Now()}, span, api.ID{}, err)
	return err
}
