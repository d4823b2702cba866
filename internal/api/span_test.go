package api

import "testing"

func TestNoSpanAllocatesNothing(t *testing.T) {
	ctx := t.Context()
	if n := testing.AllocsPerRun(100, func() { ctx = WithSpan(ctx, SpanOf(ctx)) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}
