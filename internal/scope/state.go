package scope

import (
	"context"

	"github.com/keelwright/keelwright/internal/shard"
)

// A state is all that a context says about transactions. It is one value, so that one search of the context finds it,
// and it never changes: each function that derives a context gives that a copy.
type state struct {
	scope    *Scope     // nil unless the context has joined
	place    place      // what it may do otherwise
	slot     shard.Slot // that its calls are for
	client   string     // for which code is running that is outside the scope
	boundary any        // of its request, if that carries a ticket
}

type stateKey struct{}

// A stateContext saves the second allocation of [context.WithValue].
type stateContext struct {
	context.Context
	state state
}

func (c *stateContext) Value(key any) any {
	if IsKey(key) {
		return &c.state
	}
	return c.Context.Value(key)
}

// IsKey is for a context that makes its scope on demand. It reports whether that is what Value is asked for.
func IsKey(key any) bool { return key == stateKey{} }

func stateOf(ctx context.Context) state {
	if s, ok := ctx.Value(stateKey{}).(*state); ok {
		return *s
	}
	return state{}
}

// derive returns a context whose state is a changed copy of another's.
func derive(ctx context.Context, change func(*state)) context.Context {
	derived := &stateContext{ctx, stateOf(ctx)}
	change(&derived.state)
	return derived
}

// From returns the context's scope, or nil if it is not in a transaction.
func From(ctx context.Context) *Scope { return stateOf(ctx).scope }

// Attach returns a context that is in the scope.
func (s *Scope) Attach(ctx context.Context) context.Context {
	return derive(ctx, func(st *state) { st.scope = s })
}

// WithSlot returns a context whose calls are for a slot.
func WithSlot(ctx context.Context, slot shard.Slot) context.Context {
	return derive(ctx, func(st *state) { st.slot = slot })
}

// SlotOf returns the slot of a context's calls, or [shard.None].
func SlotOf(ctx context.Context) shard.Slot { return stateOf(ctx).slot }

// WithClientName names the client for which code is running that is outside its transaction's scope.
func WithClientName(ctx context.Context, name string) context.Context {
	return derive(ctx, func(st *state) { st.client = name })
}

// ClientName is described at the root package's.
func ClientName(ctx context.Context) string {
	st := stateOf(ctx)
	if st.scope != nil {
		return st.scope.info.Client
	}
	return st.client
}

// BoundaryOf returns what [MarkBoundary] was given, or nil.
func BoundaryOf(ctx context.Context) any { return stateOf(ctx).boundary }
