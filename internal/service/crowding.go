package service

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A store may hold far less open work than [steps.Rooms] allow, as a SQL store does with its connections. Each keyed call
// that it turns away then asks whether the key has committed, and that question needs the same room. So the more was
// refused, the less would be left for tries.

// crowding lets one such question at a time wait for a store that is full. It is safe for concurrent use.
type crowding struct {
	full    atomic.Bool  // from when the store has no room, until it begins work that nothing else waits behind
	waiting atomic.Int32 // for it to begin, of those that found it full
	asked   atomic.Bool  // a question has the place
}

// begin begins some work, and learns from that whether the store is full.
func (c *crowding) begin(ctx context.Context, store api.WorkStore, service string, info api.WorkInfo) (_ api.Work, err error) {
	if c.full.Load() {
		c.waiting.Add(1)
		defer func() {
			if c.waiting.Add(-1) == 0 && err == nil {
				c.full.Store(false)
			}
		}()
	}
	work, err := store.Begin(ctx, service, info)
	if errors.Is(err, api.ErrNoRoom) {
		c.full.Store(true)
	}
	return work, err
}

// admitQuestion reports whether there is room for a question about a key. If so, it must call leave when it ends.
func (h *Host) admitQuestion(key steps.Key, r steps.Request) (leave func(), ok bool) {
	place := new(steps.Place)
	switch c := &h.crowding; {
	case r.Slot != shard.None:
	case !h.rooms.Take(place, key, true):
		return nil, false
	case r.Kind != steps.Check || !c.full.Load():
	case c.asked.Swap(true):
		place.Leave(false)
		return nil, false
	default:
		return func() { c.asked.Store(false); place.Leave(false) }, true
	}
	return func() { place.Leave(false) }, true
}
