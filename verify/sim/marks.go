package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	coreparticipant "github.com/keelwright/keelwright/internal/protocol/participant"
)

// Wherever stores claim their names they also keep marks. A store that has lost nothing may never be turned away, and one
// that has lost a commit may not be served without an operator's word. In some runs the rival is a copy of the first store.
// It is started beside that a few times, with data of different ages, and the last copy then goes on asking amid the
// faults, also while its original is away.

const (
	copiesTurnedAway = "rival.CopiesTurnedAway"
	lackedAMark      = "rival.LackedAMark"
	lackedACommit    = "rival.LackedACommit"
	failovers        = "rival.Failovers"
)

// Look and the two methods after it implement [coreparticipant.Marker].
func (p *participant) Look(look coreparticipant.Look) {
	s, ok := p.store, !p.w.chance(p.w.storeErrors)
	var missing coreparticipant.Sight
	var through int
	p.job(0, func() {
		for i := 0; look.Held && i < len(s.held); i++ {
			missing.Held = append(missing.Held, s.held[i].Part)
		}
		if missing.LacksOwn = s.floors[look.Own.Series] < look.Own.Number; !missing.LacksOwn && (ok || p.w.chance(0.5)) {
			s.forget(look.Raise)
		}
		through = s.synced + len(s.unsynced)
	}, func() {
		p.awaitDisk(func() {
			p.job(0, func() {
				s.syncThrough(through)
				missing.Marks, missing.Parts = lackedMarks(s.floors, look.Marks), slices.DeleteFunc(slices.Clone(look.Parts), s.hasOrDiscarded)
			}, func() { p.machine.Looked(p.clock(), missing, ok) })
		})
	})
}

func (p *process) Random() uint64 { return p.w.rand.Uint64() }

func (p *participant) Lacking(what coreparticipant.Lack, generation uint64) {
	s, lostPart := p.store, what.Part != protocol.Part{}
	if lostPart {
		p.w.count(lackedACommit)
	} else {
		p.w.count(lackedAMark)
	}
	p.turnAway(fmt.Sprintf("for lack of %+v", what), generation, s.wentBack && p.word <= s.wentBackIn)
}

func (s *store) has(part protocol.Part) bool {
	return s.holds(part) || s.fence[part] || s.belowFloor(part)
}

// abortOf is the part by whose veto the SDK notes an abort.
func abortOf(id protocol.ID) protocol.Part { return protocol.Part{ID: id} }

func (s *store) hasOrDiscarded(part protocol.Part) bool {
	return s.has(part) || s.notes[abortOf(part.ID)].vetoed
}

func lackedMarks(floors map[protocol.SeriesID]uint32, marks []protocol.Epoch) []protocol.Epoch {
	return slices.DeleteFunc(slices.Clone(marks), func(mark protocol.Epoch) bool { return floors[mark.Series] >= mark.Number })
}

// outcomeWait is how long a newcomer waits to hear whether a part that its store lacks has committed.
const outcomeWait = 2 * time.Second

// checkServed follows each turn of a process whose store claims its names.
func (p *participant) checkServed() {
	s := p.store
	hasWord := func(r *participant) bool { return r.word > s.wentBackIn } // which speaks for the whole store
	if s.lostACommit && p.machine.HasEveryKey() && !slices.ContainsFunc(s.replicas, hasWord) {
		p.w.violate("one commit for each key", "%s has lost a commit, and would call its key free without an operator's word", p.name)
	}
	if s.lostACommit && p.machine.MayBegin() && !slices.ContainsFunc(s.replicas, hasWord) {
		p.w.violate("one name has one store", "%s has lost a commit, and takes new work without an operator's word", p.name)
	}
	p.checkLostKeys()
	p.checkNamed()
	if p.spoke || !p.machine.SpeaksForItsServices() {
		return
	}
	if s.lostACommit && !slices.ContainsFunc(s.replicas, hasWord) && p.w.now < p.born+outcomeWait/2 && !p.mayBeAdmittedEarly() {
		p.w.violate("one name has one store", "%s has lost a commit, and is served without an operator's word", p.name)
	}
	p.spoke, s.servedIn = true, max(s.servedIn, p.word+1)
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

func (r *rival) Look(look coreparticipant.Look) {
	for _, mark := range look.Raise {
		r.floors[mark.Series] = max(r.floors[mark.Series], mark.Number)
	}
	r.later(ms, func() {
		r.machine.Looked(r.clock(), coreparticipant.Sight{Marks: lackedMarks(r.floors, look.Marks)}, true)
	})
}

func (r *rival) Lacking(coreparticipant.Lack, uint64) {
	r.w.count(copiesTurnedAway)
	r.restartSoon()
}
