// Safety: a mistake in this file can give a wrong answer.

// Package host is a service's side of package shard: the fence around its slots, and its part in a move.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
)

// A Server is what a shard needs of the participant that serves its store.
type Server interface {
	Guard(func() error) error // turns a panic in the store into an error
	Held(context.Context) ([]protocol.Part, error)
	HasMark(context.Context, protocol.Epoch) (bool, error)
	ReadFloor(ctx context.Context, name string) (uint32, error)
	RestoredAt(ctx context.Context, service string) (uint32, error)    // in Unix seconds, or 0
	IsOver(ctx context.Context, store string, at uint32) (bool, error) // no key that such a restore has lost would still be kept
	Raise(context.Context, ...protocol.Epoch) error                    // marks, durably
	Vouch() error                                                      // fails if the store may lack what a failover has lost
	Wake()                                                             // takes a turn
	Stopped() <-chan struct{}
	Wait() error // says why it has stopped
}

// A heldWork is the holder of one of the store's works.
type heldWork = steps.Holder[api.Work]

// A Shard is what a participant has if it is a shard, and is otherwise nil. See package shard for the rules.
type Shard struct {
	name    string
	server  Server // set by Serve, as are the next two
	running context.Context
	logger  *slog.Logger

	store   shard.Store
	initial shard.Self    // with the tenure in which it became a shard
	tenure  atomic.Uint64 // one more than its store's generation now; 0 until the acceptors have said
	joins   atomic.Uint32 // how many clusters its store has been in before this one
	told    chan struct{} // closed once they have
	uses    sync.Map      // from *heldWork to *slotUse

	risen chan struct{} // wakes KeepSlots when the tenure changes, or a table needs a guard
	kept  atomic.Bool   // once a round of that has let it be ready

	isNew bool // see GuardIfNew

	inDoubt atomic.Bool // some slot was, in its last

	stamp    atomic.Uint32 // see losses.go
	wasWhole atomic.Bool   // if its store had no slots when it started

	inherited   inheritance
	unfenced    unfencedParts
	guarding    lockingChange
	cannotGuard atomic.Pointer[api.Declined] // what the last attempt said, if it was that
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

// NewShard takes the generation in which the store became a shard.
func NewShard(store shard.Store, name string, since uint64) *Shard {
	return &Shard{
		name: name, store: store, initial: shard.NewSelf(name, since+1),
		told: make(chan struct{}), risen: make(chan struct{}, 1),
	}
}

// Since returns the generation in which the store became a shard.
func (s *Shard) Since() uint64 { return s.initial.Tenure - 1 }

// IsFirst reports whether this is a service's first shard.
func (s *Shard) IsFirst() bool { return s != nil && s.initial.Shard == 0 }

// InDoubt reports whether some slot was in doubt when the shard last read its records.
func (s *Shard) InDoubt() bool { return s != nil && s.inDoubt.Load() }

// Ready readies the store before it is claimed. It has been in so many clusters before this one, and may be moving in now.
func (s *Shard) Ready(ctx context.Context, joins uint32, movingIn bool) error {
	s.joins.Store(joins)
	if records, err := s.store.ReadSlots(ctx); err == nil && len(records) == 0 {
		s.wasWhole.Store(true)
	}
	if err := s.store.InitSlots(ctx, s.name, s.initial.Initial().Encode()); err != nil {
		return fmt.Errorf("setting up its slots: %w", err)
	}
	_, err := s.table(ctx)
	if err == nil {
		err = s.renewStamp(ctx)
	}
	if err == nil && movingIn { // this cluster cannot know whether the store has gone back, and counts its generations afresh
		err = s.rewrite(ctx, func(r shard.Record) (shard.Phase, bool) { return shard.Doubted, r.Phase.Owned() })
	}
	return err
}

// NoteGeneration takes the generation in which the acceptors have admitted the store.
func (s *Shard) NoteGeneration(generation uint64) {
	if s.tenure.Load() == generation+1 {
		return
	}
	if s.tenure.Swap(generation+1) == 0 {
		close(s.told)
	}
	s.wakeKeeper()
}

func (s *Shard) wakeKeeper() {
	select {
	case s.risen <- struct{}{}:
	default:
	}
}

// Table returns what the shard tells a client of its slots.
func (s *Shard) Table(ctx context.Context) (*shard.Table, error) {
	if s.tenure.Load() == 0 {
		return nil, errors.New("its store is still being checked")
	}
	return s.table(ctx)
}

// Serve lets a store fence what its program does outside transactions, in a participant that runs until its context ends.
func (s *Shard) Serve(running context.Context, server Server, logger *slog.Logger) {
	if s == nil {
		return
	}
	s.running, s.server, s.logger = running, server, logger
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
	direct.ServeSlots(shard.Server{Service: shard.Service(s.name), Doubts: s.doubts, Await: await, AwaitRead: func() error {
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

// UndoSplit comes after the participant has stopped. If it was never admitted, its store need not become a shard.
func (s *Shard) UndoSplit(ctx context.Context) error {
	if s == nil || !s.wasWhole.Load() || s.tenure.Load() != 0 {
		return nil
	} else if direct, ok := s.store.(shard.DirectStore); ok { // any other may have replicas that were
		return direct.ForgetSlots(context.WithoutCancel(ctx), s.initial.Initial().Encode())
	}
	return nil
}

// NoteBegun comes before each use of some work, and so before its first fence.
func (s *Shard) NoteBegun(w *heldWork) {
	if s != nil {
		w.Tenure.CompareAndSwap(0, s.tenure.Load())
	}
}

var errStarting = fmt.Errorf("%w: the shard is still starting", api.ErrConflict)

func (s *Shard) self() shard.Self {
	self := s.initial
	self.Tenure = s.tenure.Load()
	self.Restores = s.joins.Load() + uint32(max(self.Tenure, s.initial.Tenure)-s.initial.Tenure)
	return self
}

func (s *Shard) decode(b []byte) (shard.Record, error) {
	r, err := shard.DecodeRecord(b)
	if err == nil && r.Holder != s.initial.Holder {
		err = fmt.Errorf("%w: it belongs to another shard, and each needs a store of its own", api.ErrWrongStore)
	}
	r.Tenure = cmp.Or(r.Tenure, s.initial.Tenure) // the first records are written before the acceptors have accepted the setting
	return r, err
}

func (s *Shard) doubts(record []byte) bool {
	r, err := s.decode(record)
	return err == nil && s.self().Doubts(r)
}

func (s *Shard) table(ctx context.Context) (*shard.Table, error) {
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

// Fence lets work use a slot, or says why not. A service that is not a shard has every key.
func (s *Shard) Fence(ctx context.Context, work api.Work, slot shard.Slot) error {
	if s == nil {
		return nil
	}
	_, err := s.share(ctx, work, slot)
	return err
}

// IsGiving reports whether a slot that [Shard.Fence] has refused is leaving this store, or has left it since its last restore.
func (s *Shard) IsGiving(ctx context.Context, work api.Work, slot shard.Slot) bool {
	r, err := s.share(ctx, work, slot)
	if _, read := err.(*shard.Redirect); !read {
		return true
	}
	return r.Phase.Owned() || r.Gave && r.Tenure == s.self().Tenure
}

func (s *Shard) share(ctx context.Context, work api.Work, slot shard.Slot) (r shard.Record, err error) {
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
func (s *Shard) FenceCall(ctx context.Context, w *heldWork, work api.Work, slot shard.Slot) (intact bool, err error) {
	if s == nil {
		return true, nil
	}
	use := s.useOf(w)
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

// Refence comes just before work is prepared. Joined calls may overlap, so the lock that one took may have gone
// with another's savepoint. Every move leaves its name in the record, so one that is unchanged has been open throughout.
func (s *Shard) Refence(ctx context.Context, w *heldWork, work func() (api.Work, error)) error {
	if s == nil {
		return nil
	}
	if began := w.Tenure.Load(); began != 0 && began != s.tenure.Load() { // it passed the fence before this process heard of a restore
		return api.ErrWorkEnded
	}
	if err := s.checkGuarded(ctx, work); err != nil {
		return err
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

func (s *Shard) useOf(w *heldWork) *slotUse {
	use, had := s.uses.LoadOrStore(w, new(slotUse))
	if !had {
		context.AfterFunc(w.Context(), func() { s.uses.Delete(w) })
	}
	return use.(*slotUse)
}

// CheckAtRest fails if the store may have rows that another shard has too. It returns how many shards the store knows to have had slots.
func (s *Shard) CheckAtRest(ctx context.Context) (shards int, _ error) {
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
