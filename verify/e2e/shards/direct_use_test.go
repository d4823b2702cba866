package shards

import (
	"context"
	"testing"
)

func TestATryAbortsThoughItIgnoresThatItCannotUseAShardDirectly(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	_, err := b.dial("desk").Run(b.ctx(), func(ctx context.Context) error {
		_, _, _ = b.served[0].Enlist(ctx)
		return inAStep(ctx, customerAt(1)+"/half")
	})
	b.wantError(err, "one shard of its service")
}
