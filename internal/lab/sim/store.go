package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A store is a model of the SDK's Store: locks, a fence and floors, behind a log.
type store struct {
	w        *world
	services []string
	replicas []*participant
	power    int // counts power losses

	held      []hold // never changed in place
	fence     map[protocol.Part]bool
	vetoes    map[protocol.Part]bool
	registers map[protocol.Part]protocol.Register
	floors    map[protocol.SeriesID]uint32
	applied   map[protocol.Part]int // the service's data, which nothing prunes

	unsynced []change
	synced   int // changes before those
}

// A hold is a prepared part and its lock.
type hold struct {
	protocol.Part
	key    byte
	roster protocol.Roster
	since  time.Duration
}

type change struct {
	prepared protocol.Part // if it was a prepare
	undo     func()
}

func (w *world) addStore() {
	s := &store{w: w, fence: map[protocol.Part]bool{}, floors: map[protocol.SeriesID]uint32{}, applied: map[protocol.Part]int{}}
	s.vetoes, s.registers = map[protocol.Part]bool{}, map[protocol.Part]protocol.Register{}
	for range pick(w.dice, 1, 2) {
		name := fmt.Sprint("s", len(w.services))
		s.services, w.services = append(s.services, name), append(w.services, name)
	}
	w.stores = append(w.stores, s)
	w.addParticipant(s)
	if w.replicas && w.chance(0.7) {
		w.addParticipant(s)
	}
}

func (s *store) holds(part protocol.Part) bool {
	return slices.ContainsFunc(s.held, func(h hold) bool { return h.Part == part })
}

func (s *store) belowFloor(part protocol.Part) bool {
	return part.ID.Epoch.Number < s.floors[part.ID.Epoch.Series]
}

func (s *store) prepare(part protocol.Part, key byte, roster protocol.Roster) (no *protocol.Why) {
	w, before := s.w, s.held
	switch {
	case s.holds(part):
		w.count(preparesRepeated)
		return nil
	case s.fence[part]:
		w.count(preparesFenced)
		return nil
	case s.belowFloor(part):
		w.count(preparesBelowFloor)
		return &protocol.Why{Cause: protocol.Stale}
	case s.vetoes[part]:
		return &protocol.Why{Cause: protocol.Abandoned}
	case slices.ContainsFunc(s.held, func(h hold) bool { return h.Service == part.Service && h.key == key }):
		return &protocol.Why{Cause: protocol.Conflict}
	case w.chance(w.declines):
		return &protocol.Why{Cause: protocol.Declined}
	}
	s.held = append(slices.Clip(s.held), hold{part, key, roster, w.now})
	s.unsynced = append(s.unsynced, change{part, func() { s.held = before }})
	return nil
}

func (s *store) recover(part protocol.Part, raise protocol.Register) protocol.Record {
	switch i := slices.IndexFunc(s.held, func(h hold) bool { return h.Part == part }); {
	case i >= 0:
		before := s.registers[part]
		s.registers[part] = before.Max(raise)
		s.unsynced = append(s.unsynced, change{undo: func() { s.registers[part] = before }})
		return protocol.Record{State: protocol.PartHeld, Roster: s.held[i].roster, Register: s.registers[part]}
	case s.fence[part]:
		return protocol.Record{State: protocol.PartCommitted}
	case s.belowFloor(part):
		return protocol.Record{State: protocol.PartForgotten}
	case !s.vetoes[part]:
		s.vetoes[part] = true
		s.unsynced = append(s.unsynced, change{undo: func() { delete(s.vetoes, part) }})
	}
	return protocol.Record{State: protocol.PartVetoed}
}

func (s *store) finish(part protocol.Part, outcome protocol.Outcome) {
	if !s.holds(part) {
		return
	}
	before, commits := s.held, outcome == protocol.Committed
	s.held = slices.DeleteFunc(slices.Clone(s.held), func(h hold) bool { return h.Part == part })
	if commits {
		s.fence[part] = true
		if s.applied[part]++; s.applied[part] > 1 {
			s.w.violate("applied once", "%s applied %v twice", part.Service, part.ID)
		}
	}
	s.unsynced = append(s.unsynced, change{undo: func() {
		if s.held = before; commits {
			s.w.count(commitsLostAndRedone)
			delete(s.fence, part)
			s.applied[part]--
		}
	}})
}

func (s *store) forget(floors []protocol.Epoch) {
	if len(floors) == 0 {
		return
	}
	oldFloors, oldFence := maps.Clone(s.floors), maps.Clone(s.fence)
	for _, floor := range floors {
		s.floors[floor.Series] = max(s.floors[floor.Series], floor.Number)
	}
	maps.DeleteFunc(s.fence, func(part protocol.Part, _ bool) bool { return s.belowFloor(part) })
	s.unsynced = append(s.unsynced, change{undo: func() { s.floors, s.fence = oldFloors, oldFence }})
}

// syncThrough makes the first n changes ever made durable.
func (s *store) syncThrough(n int) {
	if n > s.synced {
		s.unsynced, s.synced = s.unsynced[n-s.synced:], n
	}
}

// losePower keeps a prefix of the unsynced changes, as a store with a log does.
func (s *store) losePower() {
	kept := pick(s.w.dice, 0, s.w.rand.IntN(len(s.unsynced)+1))
	for _, c := range slices.Backward(s.unsynced[kept:]) {
		c.undo()
	}
	s.unsynced = nil
	s.power++
}
