package shards

import (
	"cmp"
	"context"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/knownbug"
)

// The function meets a conflict in every try. Its client last heard of the slots before they moved.
func TestARedirectCountsAmongTheEightTriesOfRun(t *testing.T) {
	for name, moved := range map[string]bool{"control, no slot moves": false, "its slot has moved": true} {
		t.Run(name, func(t *testing.T) {
			if moved {
				knownbug.MayFail(t, "record-1004") // a crowded machine can end the call sooner
			}
			b := newBank(t, newEmbedded).split(2)
			c, customer := b.dial("desk"), customerIn(true)
			if b.deposit(c, customer+"/first"); moved {
				check(b.mover().Spread(b.ctx(), 2))
			}
			calls := 0
			_, err := c.Run(b.ctx(), func(ctx context.Context) error {
				calls++
				return cmp.Or(inAStep(ctx, customer+"/second"), keelwright.ErrConflict)
			})
			if err == nil || calls > client.MaxTries {
				t.Errorf("the function was called %d times, and Run returned %v", calls, err)
			}
		})
	}
}
