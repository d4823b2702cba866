package watch

import (
	"context"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func unwatched(ctx context.Context) {
	_, span := Start(ctx, nil, "call", "yard")
	span.SetID(protocol.ID{Digest: protocol.Digest{1}})
	span.Set("key", "order-1")
	span.End(EndingOf(&protocol.Why{Cause: protocol.Timeout}))
}

func TestASpanOutsideATraceAllocatesNothing(t *testing.T) {
	if n := testing.AllocsPerRun(100, func() { unwatched(t.Context()) }); n != 0 {
		t.Errorf("it made %v allocations", n)
	}
}

func BenchmarkASpanOutsideATrace(b *testing.B) {
	b.ReportAllocs()
	for ctx := b.Context(); b.Loop(); {
		unwatched(ctx)
	}
}
