package watch

import (
	"context"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/keelwright/keelwright/internal/protocol"
)

const instrumentation = "github.com/keelwright/keelwright"

// A Span is one of ours. The zero value is none, and its methods do nothing.
type Span struct{ span trace.Span }

// providerFor returns nil unless the context is in a trace that is sampled. A span of this process knows its own
// provider, so only a remote one needs the given one, which may be nil.
func providerFor(ctx context.Context, given trace.TracerProvider) trace.TracerProvider {
	switch parent := trace.SpanFromContext(ctx); {
	case parent.IsRecording() && given == nil:
		return parent.TracerProvider()
	case given != nil && parent.SpanContext().IsSampled():
		return given
	}
	return nil
}

// IsTraced reports whether [Start] would begin a span.
func IsTraced(ctx context.Context, provider trace.TracerProvider) bool {
	return providerFor(ctx, provider) != nil
}

// Start begins a span within the context's own, if that is being traced. The service may be empty.
func Start(ctx context.Context, provider trace.TracerProvider, name, service string) (context.Context, Span) {
	if provider = providerFor(ctx, provider); provider == nil {
		return ctx, Span{}
	}
	if name = "keelwright." + name; service != "" {
		name += " " + service
	}
	ctx, span := provider.Tracer(instrumentation).Start(ctx, name)
	s := Span{span}
	s.Set("service", service)
	return ctx, s
}

// IsOn is false for the zero span.
func (s Span) IsOn() bool { return s.span != nil }

// Set gives the span an attribute, unless the value is empty.
func (s Span) Set(name, value string) {
	if s.span != nil && value != "" {
		s.span.SetAttributes(attribute.String("keelwright."+name, value))
	}
}

// SetID names the span's transaction, unless the id is zero.
func (s Span) SetID(id protocol.ID) {
	if s.span != nil && id != (protocol.ID{}) {
		s.Set("tx", id.String())
	}
}

// End marks the span as an error unless it has succeeded or was declined. Like an acceptor, it leaves out any
// reason that could quote a payload.
func (s Span) End(e Ending) {
	if s.span == nil {
		return
	}
	result := e.Result()
	if s.Set("result", result); result != OK {
		s.Set("cause", e.Cause())
		s.Set("caused_by", e.Why.Service)
		s.Set("reason", e.Why.Public().Reason)
	}
	if result == Failed || result == Unknown {
		s.span.SetStatus(codes.Error, e.Cause())
	}
	s.span.End()
}
