package sim

import (
	"math/bits"
	"net/url"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// From [FirstSpareSeed] on, an even group has spares, and so little patience that most faults cost a member its seat.
// Nearly every suspicion is false: the old machine comes back, and plays its member until it hears that it must not.
// Two spares wait at a time, and each member hears only some of their offers. At the end a member dies for good.
//
// A seat that is given costs the open series a disk. So a disk is harmed only while the group could also spare that one.

// FirstSpareSeed is the first seed whose run has spares.
const FirstSpareSeed = 4 * FirstEvenSeed

const (
	seatsGiven    = "spares.SeatsGiven"
	seatsHealed   = "spares.SeatsHealed"
	seatsContend  = "spares.TurnsWithRivalChanges"
	spareHealTime = 5 * time.Second
)

// spares is the world's side of that.
type spares struct {
	waiting []*acceptor
	reserve int // so many of them keep out of it until the end

	accepted map[seatBallot]protocol.Members // the disks that have held each
	chosen   map[uint16]protocol.SeatChange  // by turn
	proposed map[uint16]protocol.SeatChange  // the first that any disk held
}

type seatBallot struct {
	turn   uint16
	ballot protocol.Ballot
}

func (p *plan) withSpares(d dice) {
	p.size, p.groupCount, p.retirements, p.manyWipes = pick(d, 4, 6, 6), 1, 0, false
	p.spareAfter, p.sparesOnly = d.between(200*ms, 2*time.Second), d.chance(0.5)
	if !p.contentious { // where it also bounds how long a message is held back, which healing does not end
		p.longest = max(p.longest, 3*p.spareAfter)
	}
}

func (w *world) addSpares() {
	w.spares = spares{reserve: 1, accepted: map[seatBallot]protocol.Members{}, chosen: map[uint16]protocol.SeatChange{}, proposed: map[uint16]protocol.SeatChange{}}
	for n := range w.size/2 + w.reserve { // so that each majority has a machine that the profiles list
		a := &acceptor{group: w.groups[0], disk: disk{archive: newMemArchive()}, credential: pki.Machine{Name: pki.SpareName(0, n)}}
		a.process = w.addProcess(a, pki.RoleAcceptor, a.credential.Name, nil)
		a.switchedOff = true
		a.newLog(false)
		w.waiting = append(w.waiting, a)
	}
	w.after(0, w.offerSpares)
}

func (w *world) offerSpares() {
	w.after(coreacceptor.OfferInterval, w.offerSpares)
	for _, spare := range w.waiting[:max(0, min(2, len(w.waiting)-w.reserve))] {
		offer := protocol.Spare{Holder: config.HolderOf(spare.credential), Name: spare.name, Address: spare.address.String()}
		for _, p := range w.processes {
			if a, ok := p.program.(*acceptor); ok && !w.links[spare.index][a.index].Cut && (w.healing || w.chance(0.7)) {
				a.later(w.between(us, 100*ms), func() { _ = a.boot.Acceptor.Offer(a.clock(), offer) })
			}
		}
	}
}

// onSeatVote follows the choice of changes on the disks.
func (w *world) onSeatVote(a *acceptor, v protocol.SeatVote) {
	if v.Accepted.IsZero() {
		return
	}
	if v.Change.Seat == a.member {
		w.violate("a majority of the others gives a seat", "%s has agreed to give away its own", a.name)
	}
	if first, ok := w.proposed[v.Turn]; !ok {
		w.proposed[v.Turn] = v.Change
	} else if first != v.Change {
		w.count(seatsContend)
	}
	key := seatBallot{v.Turn, v.Accepted}
	if w.accepted[key] |= 1 << a.member; bits.OnesCount16(uint16(w.accepted[key])) < a.group.majority() {
		return
	}
	if before, ok := w.chosen[v.Turn]; ok && before != v.Change {
		w.violate("one change in a turn", "turn %d has chosen %+v, and now %+v", v.Turn, before, v.Change)
	}
	w.chosen[v.Turn] = v.Change
}

// noteSeats starts the spare in any seat that a member has just heard to be given.
func (a *acceptor) noteSeats() {
	w, g := a.w, a.group
	if w.spareAfter == 0 || !a.up() {
		return
	}
	layout := a.boot.Acceptor.Layout()
	for seat, host := range layout.Groups[0].Hosts {
		if old := g.members[seat]; host.Generation > old.generation {
			change := protocol.SeatChange{Seat: old.member, Host: host}
			i := slices.IndexFunc(w.waiting, func(s *acceptor) bool { return s.address.String() == host.Address })
			if i < 0 || w.chosen[layout.Groups[0].Replacements()-1] != change {
				w.violate("a majority of the others gives a seat", "%s takes %+v to be chosen", a.name, change)
			}
			w.seat(w.waiting[i], old, layout)
			w.waiting = slices.Delete(w.waiting, i, i+1)
		}
	}
}

func (w *world) seat(spare, old *acceptor, layout protocol.Layout) {
	g := old.group
	w.logf("FAULT the seat of %s goes to %s", old.name, spare.name)
	w.count(seatsGiven)
	spare.member, spare.replaces, spare.seatedIn = old.member, old, layout
	spare.generation = layout.Groups[0].Hosts[old.member].Generation
	spare.certificate.URIs = []*url.URL{spare.credential.InSeat(uint16(old.member), spare.generation).URI("")}
	g.members[old.member], w.acceptors[slices.Index(w.acceptors, old)] = spare, spare
	if g.victim == old {
		g.victim = spare
	}
	if i := slices.Index(g.fellowVictims, old); i >= 0 {
		g.fellowVictims[i] = spare
	}
	spare.boots, spare.snapshots = slices.Clone(old.boots), []disk{spare.disk.clone()}
	w.regainSeat(spare)
	old.markBad()
	spare.markBad()
	spare.markLost()
	spare.spared, old.spared = old.spared, false
	w.after(0, func() {
		spare.switchedOff = false
		w.inflict(fault{name: "kill", processes: []*process{spare.process}, kill: true}, w.between(ms, coreacceptor.OfferInterval)) // until it hears
	})
}

// mayHarm reports whether the group can do without a disk, beside those that are bad and a seat that may be about to be given.
func (w *world) mayHarm(a *acceptor) bool {
	if w.spareAfter == 0 {
		return true
	}
	others := 0
	for turn := range w.proposed {
		if int(turn) >= int(w.counters[seatsGiven]) {
			others++
		}
	}
	for _, m := range a.group.members {
		if m != a && m.bad {
			others++
		}
	}
	return !w.sparesOnly && !a.replaced() && others < len(a.group.members)-a.group.majority()
}

// keepAGuide adds to a healed majority a machine that the profiles list and that knows the layout, if it has none.
// A spare's word on its own seat is never taken, so an emptied disk could not join it otherwise.
func (w *world) keepAGuide(leftOut []*process) []*process {
	g := w.groups[0]
	guides := slices.DeleteFunc(slices.Clone(g.members), func(a *acceptor) bool { return a.replaces != nil || a.bad })
	if len(guides) == 0 || slices.ContainsFunc(guides, func(a *acceptor) bool { return !slices.Contains(leftOut, a.process) }) {
		return leftOut
	}
	return slices.DeleteFunc(leftOut, func(p *process) bool { return p == guides[0].process })
}

// demandHealing has a member die for good. A spare must have its seat in time, and the group must then survive as many deaths as at first.
func (w *world) demandHealing() {
	g := w.groups[0]
	w.healEverything()
	w.runFor(spareHealTime) // for a change that was under way
	w.demandCatchingUp()
	dead := pick(w.dice, g.members...)
	w.logf("FAULT %s dies for good", dead.name)
	dead.switchedOff, w.reserve = true, 0
	w.enforce()
	for deadline := w.now + w.spareAfter + spareHealTime; !dead.replaced(); w.runFor(pollInterval) {
		if w.now > deadline {
			w.violate("a spare takes a dead member's seat", "%s has had none for %v", dead.name, w.spareAfter+spareHealTime)
		}
	}
	w.reserve = len(w.waiting)
	w.runFor(spareHealTime) // their last offers lapse
	w.demandCatchingUp()
	w.count(seatsHealed)
	others := slices.DeleteFunc(shuffled(w.dice, g.members), func(a *acceptor) bool { return a.member == dead.member })
	for _, a := range others[:len(g.members)-g.majority()] {
		a.switchedOff, a.spared = true, false
	}
	w.enforce()
	w.demandProgress()
	w.checkStores()
}
