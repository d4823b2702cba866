package sim

import (
	"maps"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	coreparticipant "github.com/keelwright/keelwright/internal/protocol/participant"
)

// Wherever stores claim their names they also keep marks. No replica may be taken for a copy, and no restored store
// for a fork. In some runs the rival is a copy of the first store. It is started beside that a few times, with data of
// different ages, and the last copy then goes on asking amid the faults, also while its original is away.

const (
	copiesTurnedAway = "rival.CopiesTurnedAway"
	takenForRestored = "rival.TakenForRestored"
)

// Mark and the two methods after it implement [coreparticipant.Marker].
func (p *participant) Mark(raise, seek []protocol.Epoch) {
	s, ok := p.store, !p.w.chance(p.w.storeErrors)
	var reached []bool
	var through int
	p.job(0, func() {
		if ok || p.w.chance(0.5) {
			s.forget(raise)
		}
		through = s.synced + len(s.unsynced)
	}, func() {
		p.awaitDisk(func() {
			p.job(0, func() {
				s.syncThrough(through)
				reached = haveReached(s.floors, seek)
			}, func() { p.machine.Marked(p.clock(), reached, ok) })
		})
	})
}

func (p *process) Random() uint64 { return p.w.rand.Uint64() }

func (p *participant) Found(f coreparticipant.Finding, _ uint64) {
	p.w.logf("%s makes finding %d", p.name, f)
	switch {
	case f == coreparticipant.Copy:
		p.turnAway("as a copy")
	case p.robbed():
	case f == coreparticipant.Forked, p.store.restoredAfter == 0 && !p.w.restores:
		p.w.violate("one name has one store", "%s has the only data of %v, and makes finding %d", p.name, p.store.services, f)
	case f == coreparticipant.Restored:
		p.w.count(takenForRestored)
	}
}

func haveReached(floors map[protocol.SeriesID]uint32, seek []protocol.Epoch) (reached []bool) {
	for _, floor := range seek {
		reached = append(reached, floors[floor.Series] >= floor.Number)
	}
	return reached
}

// startCopies returns once the last has been turned away.
func (w *world) startCopies() {
	for n := 1 + w.rand.IntN(3); n > 0; n-- {
		w.rival.floors = maps.Clone(w.stores[0].floors)
		w.runFor(pick(w.dice, 0, w.between(ms, 3*time.Second)))
		before, since := w.counters[copiesTurnedAway], w.now
		w.rival.switchedOff = false
		for w.enforce(); w.counters[copiesTurnedAway] == before; w.runFor(ms) {
			if w.now > since+settleTime {
				w.violate("one name has one store", "a copy has not been turned away since %v", since)
			}
		}
		w.rival.switchedOff = true
		w.enforce()
	}
}

func (r *rival) Mark(raise, seek []protocol.Epoch) {
	for _, floor := range raise {
		r.floors[floor.Series] = max(r.floors[floor.Series], floor.Number)
	}
	r.later(ms, func() { r.machine.Marked(r.clock(), haveReached(r.floors, seek), true) })
}

func (r *rival) Found(f coreparticipant.Finding, _ uint64) {
	if f == coreparticipant.Copy {
		r.w.count(copiesTurnedAway)
		r.restartSoon()
	}
}
