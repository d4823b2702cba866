package api

import (
	"context"

	"go.opentelemetry.io/otel/trace"

	"github.com/keelwright/keelwright/internal/protocol"
)

// SpanOf returns the caller's OpenTelemetry span, or nil if it has none.
func SpanOf(ctx context.Context) *protocol.Span {
	sc := trace.SpanContextFromContext(ctx)
	if !sc.IsValid() {
		return nil
	}
	span := &protocol.Span{TraceID: sc.TraceID(), SpanID: sc.SpanID(), Flags: uint8(sc.TraceFlags())}
	if state := sc.TraceState().String(); len(state) <= protocol.MaxReasonBytes {
		span.State = state
	}
	return span
}

// WithSpan makes a client's span the parent of any that a participant starts.
func WithSpan(ctx context.Context, span *protocol.Span) context.Context {
	if span == nil {
		return ctx
	}
	state, _ := trace.ParseTraceState(span.State) // a malformed one is dropped, as the standard asks
	return trace.ContextWithRemoteSpanContext(ctx, trace.NewSpanContext(trace.SpanContextConfig{
		TraceID: span.TraceID, SpanID: span.SpanID, TraceFlags: trace.TraceFlags(span.Flags), TraceState: state,
	}))
}
