//go:build linux

package main

import (
	"log"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// A store is one service's database. Its parts never conflict.
type store struct {
	id     protocol.StoreID
	name   string
	weight float64 // its share of the bookings, and those of the stores before it
	floors map[protocol.SeriesID]uint32
	held   map[protocol.ID]hold
	fence  map[protocol.ID]bool // the parts that have ended, and whether each has committed
}

type hold struct {
	protocol.Record
	since time.Duration
}

func (w *world) addStore(name string) {
	n := len(w.stores)
	s := &store{id: protocol.StoreID(n + 1), name: name, weight: math.Pow(float64(n+1), -serviceSkew)}
	if w.uniform {
		s.weight = 1
	}
	if s.floors, s.held, s.fence = map[protocol.SeriesID]uint32{}, map[protocol.ID]hold{}, map[protocol.ID]bool{}; n > 0 {
		s.weight += w.stores[n-1].weight
	}
	w.stores = append(w.stores, s)
}

func (s *store) raise(floors []protocol.Epoch) {
	for _, f := range floors {
		s.floors[f.Series] = max(s.floors[f.Series], f.Number)
	}
}

func (s *store) has(id protocol.ID) bool {
	_, held := s.held[id]
	_, ended := s.fence[id]
	return held || ended || id.Epoch.Number < s.floors[id.Epoch.Series]
}

// A replica is one process of a service.
type replica struct {
	*process
	*participant.Participant
	store *store
}

func (w *world) addReplica(s *store) {
	r := &replica{process: w.addProcess(pki.RoleService, s.name, "services="+s.name), store: s}
	n := node.New(r.transport())
	n.IsService = true
	r.Participant = participant.New(w.acceptors, n, r, nil)
	r.Services = []string{s.name}
	r.RequireClaim(func(b protocol.Binding, _ bool) { log.Panicf("%s has a rival: %+v", s.name, b) })
	r.RequireMarks(r)
	r.CountsFailovers()
	if w.groups > 1 {
		r.ImaginedHomes = []protocol.GroupID{protocol.GroupID(int(s.id) % w.groups), protocol.GroupID((int(s.id) + 1) % w.groups)}
	}
	r.begin(n, r.Participant)
	r.Claim(s.id, 0)
	w.hosts = append(w.hosts, r)
}

// Prepare and the methods after it implement [participant.Store].
func (r *replica) Prepare(part protocol.Part, _ []byte, roster protocol.Roster, _ uint64, _ *protocol.Span, _ string) {
	if !r.store.has(part.ID) {
		r.store.held[part.ID] = hold{protocol.Record{State: protocol.PartHeld, Roster: roster}, r.w.now}
	}
	var no *protocol.Why
	if _, held := r.store.held[part.ID]; !held {
		no = &protocol.Why{Cause: protocol.Stale}
	}
	r.later(0, func() { r.Prepared(r.clock(), part, no) })
}

func (r *replica) Finish(part protocol.Part, outcome protocol.Outcome) {
	if h, held := r.store.held[part.ID]; held {
		r.w.tally.longestLock = max(r.w.tally.longestLock, r.w.now-h.since)
		r.store.fence[part.ID] = outcome == protocol.Committed
		delete(r.store.held, part.ID)
	}
	r.later(0, func() { r.Finished(r.clock(), part, true) })
}

func (r *replica) Recover(part protocol.Part, raise protocol.Register) {
	s := r.store
	h, held := s.held[part.ID]
	switch {
	case held:
		h.Register = h.Register.Max(raise)
		s.held[part.ID] = h
	case s.fence[part.ID]:
		h.State = protocol.PartCommitted
	case part.ID.Epoch.Number < s.floors[part.ID.Epoch.Series]:
		h.State = protocol.PartForgotten
	default:
		h.State, s.fence[part.ID] = protocol.PartVetoed, false
	}
	r.later(0, func() { r.Recovered(r.clock(), part, h.Record, true) })
}

func (r *replica) Confirm(part protocol.Part) {
	r.later(0, func() { r.Confirmed(r.clock(), part, r.store.fence[part.ID], true) })
}

func (r *replica) Interrupt(protocol.Part) {}

func (r *replica) Sync() { r.later(syncTime, func() { r.Synced(r.clock()) }) }

func (r *replica) Review(floors []protocol.Epoch) {
	r.store.raise(floors)
	var held []protocol.Part
	for _, id := range slices.SortedFunc(maps.Keys(r.store.held), func(a, b protocol.ID) int { return a.Digest.Compare(b.Digest) }) {
		held = append(held, protocol.Part{ID: id, Service: r.store.name})
	}
	r.later(0, func() { r.Reviewed(r.clock(), held, true) })
}

// Look and the methods after it implement [participant.Marker].
func (r *replica) Look(look participant.Look) {
	s := r.store
	s.raise(look.Raise)
	r.later(syncTime, func() {
		r.Looked(r.clock(), participant.Sight{
			Marks: slices.DeleteFunc(slices.Clone(look.Marks), func(mark protocol.Epoch) bool { return s.floors[mark.Series] >= mark.Number }),
			Parts: slices.DeleteFunc(slices.Clone(look.Parts), func(part protocol.Part) bool { return s.has(part.ID) }),
		}, true)
	})
}

func (r *replica) Random() uint64 { return r.w.rand.Uint64() }

func (r *replica) Lacking(what participant.Lack, _ uint64) {
	log.Panicf("%s has lost nothing, and is turned away for lack of %+v", r.store.name, what)
}
