// Safety: a mistake in this file can give a wrong answer.

package host

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/shard"
)

// A slot that leaves a restored store goes without the keys that the store has lost. So the first page of each move has
// the [shard.Restores] that its source knows of, and the target keeps them in floors, which it passes on in turn.
// Those are durable before that page commits, and so before the slots open.

// knownShards names the floor that bounds the numbers of the shards whose restores a store has been told of.
const knownShards = "the shards whose restores are known"

func restoreFloor(n int) string { return fmt.Sprint("the latest restore of shard ", n) }

// inheritance is what a process has read of those floors. Another replica may have taken a move's page, so it reads
// them again whenever it meets a slot in a new generation. Slots from different sources can share a generation.
type inheritance struct {
	mu       sync.Mutex
	restores shard.Restores
	met      [shard.Slots + 1]uint64
}

// An OpenSlot is one that some work has passed the fence of. It is zero in a service that is not a shard.
type OpenSlot struct {
	slot       shard.Slot
	generation uint64
}

// WasEmptied reports whether a repair has ever opened the slot without its rows and keys.
func (o OpenSlot) WasEmptied() bool { return shard.WasEmptied(o.generation) }

// FenceKey is [Shard.Fence] for the slot of an idempotency key.
func (s *Shard) FenceKey(ctx context.Context, work api.Work, first api.ClaimKey) (OpenSlot, error) {
	if s == nil {
		return OpenSlot{}, nil
	}
	slot := shard.OfHash(first)
	r, err := s.share(ctx, work, slot)
	return OpenSlot{slot, r.Generation}, err
}

// Inherited returns the restores that a slot may have been through before it came here.
func (s *Shard) Inherited(ctx context.Context, open OpenSlot) (shard.Restores, error) {
	if s == nil || open.generation == s.initial.Initial().Generation { // it has never moved
		return nil, nil
	}
	in := &s.inherited
	in.mu.Lock()
	known, met := in.restores, in.met[open.slot]
	in.mu.Unlock()
	if met == open.generation {
		return known, nil
	}
	restores, err := s.readRestores(ctx, known)
	if err != nil {
		return nil, err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for n, at := range restores {
		in.restores = in.restores.With(n, at)
	}
	in.met[open.slot] = open.generation
	return in.restores, nil
}

// readRestores searches only for the floors that have risen above some known ones. If there are none, it asks the store once.
func (s *Shard) readRestores(ctx context.Context, known shard.Restores) (shard.Restores, error) {
	restores := slices.Clone(known)
	for n := 0; ; n++ {
		if n == len(restores) {
			if more, err := s.server.HasMark(ctx, identity.NamedMark(knownShards, uint32(n+1))); !more {
				return restores, err
			}
			restores = append(restores, 0)
		}
		risen, err := s.server.HasMark(ctx, identity.NamedMark(restoreFloor(n), restores[n]+1))
		if risen {
			restores[n], err = s.server.ReadFloor(ctx, restoreFloor(n))
		}
		if err != nil {
			return nil, err
		}
	}
}

// bequeath returns the restores that this shard has been told of, and its own.
func (s *Shard) bequeath(ctx context.Context) (shard.Restores, error) {
	s.inherited.mu.Lock()
	known := s.inherited.restores
	s.inherited.mu.Unlock()
	restores, err := s.readRestores(ctx, known)
	if err != nil {
		return nil, err
	}
	own, err := s.server.RestoredAt(ctx, s.name)
	if err != nil {
		return nil, err
	}
	return s.stillDoubted(ctx, restores.With(int(s.initial.Shard), own))
}

// stillDoubted leaves out the restores whose doubts are over, since a slot's new owner begins to count each anew.
func (s *Shard) stillDoubted(ctx context.Context, restores shard.Restores) (shard.Restores, error) {
	var left shard.Restores
	for n, at := range restores {
		if over, err := s.server.IsOver(ctx, shard.Name(shard.Service(s.name), n), at); err != nil {
			return nil, err
		} else if !over {
			left = left.With(n, at)
		}
	}
	return left, nil
}

func (s *Shard) inherit(ctx context.Context, restores shard.Restores) error {
	if len(restores) == 0 {
		return nil
	}
	floors := []protocol.Epoch{identity.NamedMark(knownShards, uint32(len(restores)))}
	for n, at := range restores {
		if at > 0 {
			floors = append(floors, identity.NamedMark(restoreFloor(n), at))
		}
	}
	return s.server.Raise(ctx, floors...)
}
