package child

import (
	"context"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// followGroups keeps the clients to the groups that the load names, from the given change on.
func (b *booker) followGroups(ctx context.Context, next time.Duration) {
	for next != scenario.Forever {
		select {
		case <-ctx.Done():
			return
		case <-time.After(next - b.now()):
			next = b.confine(b.now())
		}
	}
}

// confine applies the load's groups at a time, and returns when they may next change.
func (b *booker) confine(at time.Duration) time.Duration {
	conditions := b.plan.Conditions(b.spec.Process, at)
	var groups []protocol.GroupID
	for _, g := range conditions.Load.Groups {
		groups = append(groups, protocol.GroupID(g))
	}
	for _, c := range b.clients {
		if c, ok := c.(*keelwright.Client); ok {
			(*client.Client)(c).Conn().Confine(groups)
		}
	}
	return conditions.Until
}
