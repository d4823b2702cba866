// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/host"
	"github.com/keelwright/keelwright/internal/steps"
)

// neverSharded is that setting for a service whose second shard was started by mistake.
const neverSharded = "never"

// newSharding returns nil for a service that is not a shard.
func newSharding(cfg *ParticipantConfig, names []string) (*host.Shard, error) {
	since, err := givenOrSet(cfg.ShardedSince, shard.Variable)
	if os.Getenv(shard.Variable) == neverSharded {
		err = nil
	}
	if err != nil || since == 0 && !slices.ContainsFunc(names, func(name string) bool { return shard.Service(name) != name }) {
		return nil, err
	}
	switch {
	case len(names) != 1:
		return nil, fmt.Errorf("%w: a shard's credential must name one service, and this one names %d", api.ErrInvalid, len(names))
	case cfg.Shards == nil || cfg.Work == nil:
		return nil, fmt.Errorf("%w: this kind of store cannot be a shard: use package embedded, postgres or mysql", api.ErrInvalid)
	}
	return host.NewShard(cfg.Shards, names[0], since), nil
}

// shardedMask tells a shard's store from the same store before it was one. So the acceptors turn away every process
// that would write to it without a fence, whatever its release, and a service without shards need check nothing.
const shardedMask = protocol.ShardedMask

// claimAs readies the store, and returns the identity under which to claim it.
func (p *Participant) claimAs(ctx context.Context, id uint64) (protocol.StoreID, error) {
	if p.sharding == nil {
		return protocol.StoreID(id), p.checkWhole(ctx)
	}
	err := p.sharding.Ready(ctx, p.tenure.Marks()[0].Number-1, p.isMovingIn())
	return protocol.StoreID(id ^ shardedMask), err
}

// isMovingIn reports whether the store is another cluster's until this process writes its first mark.
func (p *Participant) isMovingIn() bool { return p.tenure.Joined > 0 && !p.tenure.IsOurs() }

// checkWhole keeps what is only a part of a service from being served as the whole. The acceptors would turn it
// away too, but a generation overrules them, and a new cluster has no record of the split.
func (p *Participant) checkWhole(ctx context.Context) error {
	if p.cfg.Shards == nil {
		return nil
	}
	records, err := p.cfg.Shards.ReadSlots(ctx)
	p.spareNeighbours(records)
	var r shard.Record
	var hadAny, lacksAny bool // a start under a later shard's name leaves records, but gives it no slot
	for _, b := range records {
		r, _ = shard.DecodeRecord(b)
		hadAny, lacksAny = hadAny || r.Generation > 0, lacksAny || r.Phase != shard.Open
	}
	isHolder := func(service string) bool { _, is := r.HolderIn(service); return is } // and not another service in the same store
	if hadAny && lacksAny && slices.ContainsFunc(p.profile.Identity.Services, isHolder) {
		return fmt.Errorf("%w: it is a shard, and has only some of the slots: start it with the name and the %s that it had", api.ErrWrongStore, shard.Variable)
	}
	return err
}

func (p *Participant) onSplit(secondShard string) {
	p.stopForWrongStore(fmt.Errorf("%[1]w: %[2]q exists, so this store cannot be the whole service: start it with the %[3]s that the first shard had. "+
		"If no slot has ever been moved, set %[3]s=%[4]s instead", api.ErrWrongStore, secondShard, shard.Variable, neverSharded))
}

// adviceOnShards explains a rival that is this very store, on the other side of becoming a shard. Otherwise it returns "".
func (p *Participant) adviceOnShards(b protocol.Binding) string {
	switch {
	case p.sharding == nil && uint64(b.Store) == p.storeID.Load()^shardedMask:
		return fmt.Sprintf("%q has shards: start this process with the same %s as its other replicas", b.Service, shard.Variable)
	case p.sharding != nil && uint64(b.Store) == p.storeID.Load():
		return fmt.Sprintf("%q has no shards yet. To make this store the first, and stop every replica that is not told so, start it with %s=%d", b.Service, shard.Variable, b.Generation+1)
	}
	return ""
}

// IsShard reports whether the participant is one.
func (h *Host) IsShard() bool { return h.p.sharding != nil }

// noteTenure is called in a turn, before any work of that turn can begin.
func (p *Participant) noteTenure() {
	if p.sharding == nil {
		return
	}
	if generation, admitted := p.machine.Generation(); admitted {
		p.sharding.NoteGeneration(generation)
	}
}

// tellTable answers a question about the slots. A service that is not a shard finds nothing.
func (h *Host) tellTable(question string) (reply steps.Reply, err error) {
	if h.p.sharding == nil {
		return reply, nil
	}
	ctx, cancel := context.WithTimeout(h.p.ctx, steps.Lease)
	defer cancel()
	err = h.p.guard(func() error {
		t, err := h.p.sharding.Table(ctx)
		if err == nil {
			t.Linked = question == shard.WithLinks
			reply = steps.Reply{Found: true, Value: t.Encode()}
		}
		return err
	})
	if why := h.p.failovers.awaits.Load(); err != nil && why != nil {
		err = fmt.Errorf("%w: %s", err, string(*why))
	}
	return reply, err
}

// keepSlots runs until its context ends.
func (p *Participant) keepSlots(ctx context.Context) {
	if p.sharding == nil {
		p.watchForNeighbour(ctx)
	} else {
		p.sharding.KeepSlots(ctx)
	}
}

// splitMark tells a store's other services that it is a shard, at less cost than a reading of its slots.
var splitMark = identity.NamedMark("a shard", 1)

// neighbourInterval is how often a service looks whether another has made their store a shard.
const neighbourInterval = 5 * time.Second

// watchForNeighbour runs until that has happened, or its context ends.
func (p *Participant) watchForNeighbour(ctx context.Context) {
	for _, shared := p.cfg.Shards.(shard.SharedStore); shared; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(neighbourInterval):
		}
		_ = p.guard(func() error { // a store that fails is reported by the reviews
			if split, err := p.hasMark(ctx, splitMark); !split {
				return err
			}
			records, err := p.cfg.Shards.ReadSlots(ctx)
			p.spareNeighbours(records)
			shared = len(records) == 0
			return err
		})
	}
}

// spareNeighbours keeps our services from being shut out with the replicas of the one whose slots these are.
func (p *Participant) spareNeighbours(records [][]byte) {
	store, shared := p.cfg.Shards.(shard.SharedStore)
	if !shared || len(records) == 0 {
		return
	}
	r, err := shard.DecodeRecord(records[0])
	for _, service := range p.profile.Identity.Services {
		if _, isHolder := r.HolderIn(service); err == nil && !isHolder {
			store.SpareNeighbour(service)
		}
	}
}

// A shardService is a participant as its shard sees it.
type shardService struct{ *Participant }

func (s shardService) Guard(f func() error) error { return s.guard(f) }
func (s shardService) Vouch() error               { return s.failovers.vouch() }
func (s shardService) Wake()                      { s.runner.Turn(nil) }
func (s shardService) Stopped() <-chan struct{}   { return s.done }

func (s shardService) Held(ctx context.Context) ([]protocol.Part, error) { return s.held(ctx) }

func (s shardService) HasMark(ctx context.Context, mark protocol.Epoch) (bool, error) {
	return s.hasMark(ctx, mark)
}

func (s shardService) Raise(ctx context.Context, marks ...protocol.Epoch) error {
	return s.raise(ctx, marks...)
}

func (s shardService) ReadFloor(ctx context.Context, name string) (uint32, error) {
	return s.readFloor(ctx, name, "")
}

func (s shardService) RestoredAt(ctx context.Context, service string) (uint32, error) {
	r, err := s.restoreOf(ctx, service)
	return r.At, err
}

func (s shardService) IsOver(ctx context.Context, store string, at uint32) (bool, error) {
	return s.isOver(ctx, store, at)
}
