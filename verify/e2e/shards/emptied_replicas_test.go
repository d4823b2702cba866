package shards

import (
	"context"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// The repair is killed as soon as it has opened the slot.
func TestALossIsConfirmedByNobodyOnceItsSlotIsOpenAgain(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	c := b.dial("desk")
	moved := must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(customerAt(shard.Slots)+"/moved")) }))
	b.moveOnce()
	b.exchange(1, t.TempDir(), 1)

	m := b.mover()
	ctx, kill := context.WithCancel(b.ctx())
	defer kill()
	m.Report = func(format string, _ ...any) {
		if strings.HasPrefix(format, "DATA LOST") {
			kill()
		}
	}
	b.wantError(m.Repair(ctx, 2), "stopped before the end")
	_, err := b.dial("audit").Await(b.ctx(), moved, service)
	b.wantError(err, "cannot tell")
}
