package steps

import (
	"context"
	"time"
)

// Retentions are how long a store keeps what it has committed. Every part leaves a receipt, and few leave a claim, so
// it would waste much room to keep both for the longer time. They go with the context of a store's ExpireClaims,
// and so pass through any store that wraps another. A store that ignores them is still right.
type Retentions struct {
	Cluster time.Duration // for receipts and claims
	Keys    time.Duration // for claims alone
}

type retentionsKey struct{}

// Attach returns the arguments of ExpireClaims.
func (r Retentions) Attach(ctx context.Context) (context.Context, time.Duration) {
	return context.WithValue(ctx, retentionsKey{}, r), max(r.Cluster, r.Keys)
}

// RetentionsOf takes those arguments.
func RetentionsOf(ctx context.Context, retention time.Duration) Retentions {
	if r, ok := ctx.Value(retentionsKey{}).(Retentions); ok {
		return r
	}
	return Retentions{Cluster: retention}
}
