package stream

import (
	"context"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// OpFor takes a service as the agent's callers name it: a key for [keelwright.By] may follow, as in "billing#acme".
func OpFor(address string, payload []byte) keelwright.Op {
	service, key, _ := strings.Cut(address, "#")
	return keelwright.Op{Service: service, By: key, Payload: payload}
}

// The agent's store is a shard as its records are.

// InitSlots implements [shard.Store].
func (s *store) InitSlots(ctx context.Context, record []byte) error {
	return s.WorkStore.(shard.Store).InitSlots(ctx, record)
}

// ReadSlots implements [shard.Store].
func (s *store) ReadSlots(ctx context.Context) ([][]byte, error) {
	return s.WorkStore.(shard.Store).ReadSlots(ctx)
}

// Slots implements [shard.Work].
func (w *work) Slots() shard.Tx { return w.Work.(shard.Work).Slots() }
