package apitest_test

import (
	"context"
	"testing"

	"go.opentelemetry.io/otel/trace"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestTheClientsSpanReachesEveryPrepare(t *testing.T) {
	ctx, client := dial(t)
	seen := make(chan trace.SpanContext, 2)
	p := serve(t, 2, func(ctx context.Context, _ *embedded.Tx, _ keelwright.Request) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		seen <- trace.SpanContextFromContext(ctx)
		return nil
	})
	span := trace.NewSpanContext(trace.SpanContextConfig{
		TraceID: trace.TraceID{1, 15: 2}, SpanID: trace.SpanID{3, 7: 4},
		TraceFlags: trace.FlagsSampled, TraceState: must(trace.ParseTraceState("vendor=7")),
	})
	for _, c := range []struct{ sent, want trace.SpanContext }{{span, span.WithRemote(true)}, {}} {
		// Begun outside the span, which is no part of what the id certifies.
		tx := must(client.Begin(ctx, keelwright.Op{Service: p.services[0]}, keelwright.Op{Service: p.services[1]}))
		if err := client.Submit(trace.ContextWithSpanContext(ctx, c.sent), tx); err != nil {
			t.Fatal(err)
		}
		for range p.services {
			if got := <-seen; !got.Equal(c.want) {
				t.Errorf("Prepare ran in %+v, want %+v", got, c.want)
			}
		}
	}
}
