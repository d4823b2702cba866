package protocol

import (
	"slices"
	"time"
)

// A participant looks in its store twice a second. That finds what a crash or a dead replica
// left prepared. Now and then it also prunes the fence of closed epochs, and tells the acceptors
// which lists it no longer needs. The order is what makes that safe:
//
//  1. raise the floor, so that no commit is applied a second time once the fence is gone;
//  2. list what is held, and claim no epoch that has any of it, or anything under way;
//  3. sync, so that a power loss cannot bring back a part that the list did not show, even one
//     that another replica was committing: the SDK's Store must cover what a call has seen;
//  4. only then say Settled.

// settlement is that side of a participant.
type settlement struct {
	floors    floorSet // heard since the last review that raised any
	raising   floorSet // given to the running review
	reviewing bool
	reviewed  bool
	reviewDue Time
	settleDue Time
	strays    map[Part]bool // held at the last review, and unknown to us

	unsyncedClaim, syncingClaim []Epoch
}

const (
	reviewInterval = 500 * time.Millisecond
	settleInterval = 2 * time.Second
)

// MaxSettledSeries is how many series one [Settled] may name.
const MaxSettledSeries = 1 << 13

func (p *Participant) onFloors(m Floors) {
	for _, floor := range m.Below {
		p.floors.raise(floor)
	}
}

// A floorSet has at most one epoch of each series, and stands for all the epochs below those. A
// participant raises it to what the acceptors have closed, lowers it to what it still holds, and
// claims the rest as settled.
type floorSet []Epoch

// raise adds the epochs below a floor.
func (f *floorSet) raise(floor Epoch) {
	if i := f.index(floor.Series); i >= 0 {
		(*f)[i].Number = max((*f)[i].Number, floor.Number)
	} else {
		*f = append(*f, floor)
	}
}

// withhold takes out an epoch, and all that follow it in its series.
func (f floorSet) withhold(e Epoch) {
	if i := f.index(e.Series); i >= 0 {
		f[i].Number = min(f[i].Number, e.Number)
	}
}

func (f floorSet) index(s SeriesID) int {
	return slices.IndexFunc(f, func(e Epoch) bool { return e.Series == s })
}

// review starts a review if one is due, and returns when the next is.
func (p *Participant) review() Time {
	if !p.reviewing && p.now >= p.reviewDue {
		p.reviewing, p.raising = true, nil
		if p.now >= p.settleDue {
			p.raising, p.floors, p.settleDue = p.floors, nil, p.now+settleInterval
		}
		p.store.Review(p.raising)
	}
	if p.reviewing {
		return Never
	}
	return p.reviewDue
}

// Reviewed takes the result of [Store.Review].
func (p *Participant) Reviewed(now Time, held []Part, ok bool) {
	p.now, p.reviewing, p.reviewDue = now, false, now+reviewInterval
	if !ok {
		p.doubted = true
		return
	}
	claim, strays := slices.Clone(p.raising), map[Part]bool{}
	// A commit that is still running may be out of the list already, yet no sync covers it.
	for _, tx := range p.schedule.scheduled() {
		claim.withhold(tx.id.Epoch)
	}
	for _, part := range held {
		claim.withhold(part.ID.Epoch)
		switch {
		case p.find(part) != nil:
		case p.reviewed && !p.strays[part]:
			strays[part] = true // most likely it finished after the list was made, or is a replica's
		default:
			p.adopt(part)
		}
	}
	p.reviewed, p.strays = true, strays
	if len(claim) > 0 {
		p.unsyncedClaim = claim
	}
}

func (p *Participant) adopt(part Part) {
	s := p.add(part, waiting)
	if s.tx.outcome != Undecided {
		p.finish(s)
	} else if s.tx.at == nobody {
		p.askNext(s.tx)
	}
	p.fetchRoster(s.tx)
}

func (p *Participant) settleSynced() {
	if p.syncingClaim == nil {
		return
	}
	claims := map[GroupID][]Epoch{}
	for _, floor := range p.syncingClaim {
		g := p.answering(floor.Series)
		claims[g] = append(claims[g], floor)
	}
	for _, m := range p.online {
		for claim := range slices.Chunk(claims[m.Group()], MaxSettledSeries) {
			p.send(m, Settled{claim})
		}
	}
	p.syncingClaim = nil
}
