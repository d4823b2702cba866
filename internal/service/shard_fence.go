// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
)

// neverSharded is that setting for a service whose second shard was started by mistake.
const neverSharded = "never"

// A sharding is what a participant has if it is a shard. See package shard for the rules.
type sharding struct {
	store   shard.Store
	initial shard.Self    // with the tenure in which it became a shard
	tenure  atomic.Uint64 // one more than its store's generation now; 0 until the acceptors have said
	joins   atomic.Uint32 // how many clusters its store has been in before this one
	told    chan struct{} // closed once they have
	uses    sync.Map      // from *openWork to *slotUse

	risen   chan struct{} // wakes keepSlots when the tenure changes
	kept    atomic.Bool   // once a round of that has let it be ready
	guarded atomic.Bool   // see AwaitGuard

	isNew bool // see guardIfNew

	inDoubt atomic.Bool // some slot was, in its last

	stamp    atomic.Uint32 // see shard_losses.go
	wasWhole atomic.Bool   // if its store had no slots when it started

	unfenced unfencedParts
	guarding lockingChange
}

// A slotUse is what a shard knows of one open work.
type slotUse struct {
	mu     sync.Mutex
	joined []sharedSlot // by joined calls
	page   []byte       // that a move is reading or writing
}

type sharedSlot struct {
	slot   shard.Slot
	record shard.Record
}

// newSharding returns nil for a service that is not a shard.
func newSharding(cfg *ParticipantConfig, names []string) (*sharding, error) {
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
	return &sharding{store: cfg.Shards, initial: shard.NewSelf(names[0], since+1), told: make(chan struct{}), risen: make(chan struct{}, 1)}, nil
}

// serveSlots lets a store fence what its program does outside transactions, in a participant that runs until its context ends.
func (s *sharding) serveSlots(running context.Context, names []string) {
	if s == nil {
		return
	}
	direct, ok := s.store.(shard.DirectStore)
	if !ok {
		return
	}
	await := func(ctx context.Context) error {
		select {
		case <-s.told:
		case <-running.Done():
		case <-ctx.Done():
		}
		if running.Err() != nil {
			return shard.ErrNotServed
		}
		return ctx.Err()
	}
	direct.ServeSlots(shard.Server{Service: shard.Service(names[0]), Doubts: s.doubts, Await: await, AwaitRead: func() error {
		if refusal := context.Cause(running); errors.Is(refusal, api.ErrWrongStore) {
			return refusal
		} else if s.tenure.Load() != 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), routes.MaxMoveWait)
		defer cancel()
		if err := await(ctx); ctx.Err() == nil {
			return err
		}
		return errStarting
	}})
}

// shardedMask tells a shard's store from the same store before it was one. So the acceptors turn away every process
// that would write to it without a fence, whatever its release, and a service without shards need check nothing.
const shardedMask = protocol.ShardedMask

// claimAs readies the store, and returns the identity under which to claim it.
func (p *Participant) claimAs(ctx context.Context, id uint64) (protocol.StoreID, error) {
	s := p.sharding
	if s == nil {
		return protocol.StoreID(id), p.checkWhole(ctx)
	}
	s.joins.Store(p.tenure.Marks()[0].Number - 1)
	if records, err := s.store.ReadSlots(ctx); err == nil && len(records) == 0 {
		s.wasWhole.Store(true)
	}
	if err := s.store.InitSlots(ctx, p.profile.Identity.Services[0], s.initial.Initial().Encode()); err != nil {
		return 0, fmt.Errorf("setting up its slots: %w", err)
	}
	_, err := s.table(ctx)
	if err == nil {
		err = p.renewStamp(ctx)
	}
	if err == nil && p.isMovingIn() { // this cluster cannot know whether the store has gone back, and counts its generations afresh
		err = s.rewrite(ctx, func(r shard.Record) (shard.Phase, bool) { return shard.Doubted, r.Phase.Owned() })
	}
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

// undoSplit comes after the participant has stopped. If it was never admitted, its store need not become a shard.
func (s *sharding) undoSplit(ctx context.Context) error {
	if s == nil || !s.wasWhole.Load() || s.tenure.Load() != 0 {
		return nil
	} else if direct, ok := s.store.(shard.DirectStore); ok { // any other may have replicas that were
		return direct.ForgetSlots(context.WithoutCancel(ctx), s.initial.Initial().Encode())
	}
	return nil
}

// noteTenure is called in a turn, before any work of that turn can begin.
func (p *Participant) noteTenure() {
	if p.sharding == nil {
		return
	}
	generation, admitted := p.machine.Generation()
	if s := p.sharding; admitted && s.tenure.Load() != generation+1 {
		if s.tenure.Swap(generation+1) == 0 {
			close(s.told)
		}
		select {
		case s.risen <- struct{}{}:
		default:
		}
	}
}

// noteBegun comes before each use of some work, and so before its first fence.
func (s *sharding) noteBegun(w *openWork) {
	if s != nil {
		w.Tenure.CompareAndSwap(0, s.tenure.Load())
	}
}

var errStarting = fmt.Errorf("%w: the shard is still starting", api.ErrConflict)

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

func (s *sharding) self() shard.Self {
	self := s.initial
	self.Tenure = s.tenure.Load()
	self.Restores = s.joins.Load() + uint32(max(self.Tenure, s.initial.Tenure)-s.initial.Tenure)
	return self
}

func (s *sharding) decode(b []byte) (shard.Record, error) {
	r, err := shard.DecodeRecord(b)
	if err == nil && r.Holder != s.initial.Holder {
		err = fmt.Errorf("%w: it belongs to another shard, and each needs a store of its own", api.ErrWrongStore)
	}
	r.Tenure = cmp.Or(r.Tenure, s.initial.Tenure) // the first records are written before the acceptors have accepted the setting
	return r, err
}

func (s *sharding) doubts(record []byte) bool {
	r, err := s.decode(record)
	return err == nil && s.self().Doubts(r)
}

func (s *sharding) table(ctx context.Context) (*shard.Table, error) {
	records, err := s.store.ReadSlots(ctx)
	if err != nil {
		return nil, err
	} else if len(records) != shard.Slots {
		return nil, fmt.Errorf("the store has records of %d slots, and should have %d", len(records), shard.Slots)
	}
	self := s.self()
	t := &shard.Table{Tenure: self.Tenure, Restores: self.Restores}
	for i, b := range records {
		r, err := s.decode(b)
		if err != nil {
			return nil, err
		}
		t.Entries[i+1] = self.Entry(r)
	}
	return t, nil
}

// fence lets work use a slot, or says why not. A service that is not a shard has every key.
func (s *sharding) fence(ctx context.Context, work api.Work, slot shard.Slot) error {
	if s == nil {
		return nil
	}
	_, err := s.share(ctx, work, slot)
	return err
}

func (s *sharding) share(ctx context.Context, work api.Work, slot shard.Slot) (r shard.Record, err error) {
	if !slot.Valid() {
		return r, shard.ErrNoKey
	} else if s.tenure.Load() == 0 {
		return r, errStarting
	}
	tx, err := slotsOf(work)
	if err != nil {
		return r, err
	}
	b, err := tx.Share(ctx, slot)
	if errors.Is(err, api.ErrConflict) && !errors.Is(err, api.ErrWorkEnded) { // only a move locks a slot's record
		return r, fmt.Errorf("%w (%w)", &shard.Redirect{Slot: slot, Owner: s.initial.Shard}, err)
	} else if err != nil {
		return r, err
	}
	if r, err = s.decode(b); err != nil {
		return r, err
	}
	return r, s.self().Admit(slot, r)
}

func slotsOf(work api.Work) (shard.Tx, error) {
	if w, ok := work.(shard.Work); ok {
		return w.Slots(), nil
	}
	return nil, errors.New("the store's work is wrapped in a type that hides its slots, so the service cannot be a shard")
}

// FenceCall is the fence for a call that has joined. If it fails, intact says whether the work can go on without the call.
func (h *Host) FenceCall(ctx context.Context, call *OpenCall, work api.Work, slot shard.Slot) (intact bool, err error) {
	s := h.p.sharding
	if s == nil {
		return true, nil
	}
	use := s.useOf(call.Work)
	use.mu.Lock()
	defer use.mu.Unlock()
	if slices.ContainsFunc(use.joined, func(x sharedSlot) bool { return x.slot == slot }) {
		return true, nil
	}
	r, err := s.share(ctx, work, slot)
	if err == nil {
		use.joined = append(use.joined, sharedSlot{slot, r})
	}
	_, redirected := err.(*shard.Redirect)
	return err == nil || redirected || err == shard.ErrNoKey || err == shard.ErrDoubt, err
}

// refence comes just before work is prepared. Joined calls may overlap, so the lock that one took may have gone
// with another's savepoint. Every move leaves its name in the record, so one that is unchanged has been open throughout.
func (s *sharding) refence(ctx context.Context, w *openWork, work func() (api.Work, error)) error {
	if s == nil {
		return nil
	}
	if began := w.Tenure.Load(); began != 0 && began != s.tenure.Load() { // it passed the fence before this process heard of a restore
		return api.ErrWorkEnded
	}
	use, has := s.uses.Load(w)
	if !has {
		return nil
	}
	open, err := work()
	if err != nil {
		return err
	}
	for _, x := range use.(*slotUse).joined { // no call is running, or the work would not be prepared
		if r, err := s.share(ctx, open, x.slot); err != nil {
			return err
		} else if r != x.record {
			return api.ErrWorkEnded
		}
	}
	return nil
}

func (s *sharding) useOf(w *openWork) *slotUse {
	use, had := s.uses.LoadOrStore(w, new(slotUse))
	if !had {
		context.AfterFunc(w.Context(), func() { s.uses.Delete(w) })
	}
	return use.(*slotUse)
}

// tellTable answers a question about the slots. A service that is not a shard finds nothing.
func (h *Host) tellTable() (reply steps.Reply, err error) {
	if h.p.sharding == nil {
		return reply, nil
	} else if h.p.sharding.tenure.Load() == 0 {
		return reply, errors.New("its store is still being checked")
	}
	ctx, cancel := context.WithTimeout(h.p.ctx, steps.Lease)
	defer cancel()
	err = h.p.guard(func() error {
		t, err := h.p.sharding.table(ctx)
		if err == nil {
			reply = steps.Reply{Found: true, Value: t.Encode()}
		}
		return err
	})
	return reply, err
}

// IsShard reports whether the participant is one.
func (h *Host) IsShard() bool { return h.p.sharding != nil }

// checkAtRest fails if the store may have rows that another shard has too. It returns how many shards the store knows to have had slots.
func (s *sharding) checkAtRest(ctx context.Context) (shards int, _ error) {
	if s == nil {
		return 1, nil
	} else if s.tenure.Load() == 0 {
		return 0, errStarting
	}
	t, err := s.table(ctx)
	if err != nil {
		return 0, err
	} else if t.Count(func(e shard.Entry) bool { return e.Doubt || e.Phase == shard.Receiving || e.Phase == shard.Leftover }) > 0 {
		return t.Shards(), shard.ErrMoving
	}
	return t.Shards(), nil
}
