package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// From [FirstRestoreSeed] on, every acceptor's disk stays whole, and one store is emptied or goes back to an old copy
// instead. That may cost it the parts that the copy lacks, and must cost nobody else anything: no outcome changes, and
// every other store applies its part. Nor may it discard a committed part that the copy holds. In these runs
// even a hostile service cannot give a transaction two outcomes.

// FirstRestoreSeed is the first seed whose run restores a store. It has no steps.
const FirstRestoreSeed = 2_000_000_000

const (
	storesRestored  = "restore.Restored"
	storesEmptied   = "restore.Emptied"
	commitsLost     = "restore.CommitsLost"
	partsInDoubt    = "restore.PartsInDoubt"
	commitsDisputed = "restore.CommitsDisputed"
)

func (p *plan) withRestores() {
	p.restores, p.manyWipes, p.storeCount = true, false, max(p.storeCount, 2)
}

// A backup is a copy of a store's data.
type backup struct {
	held    []hold
	fence   map[protocol.Part]bool
	notes   map[protocol.Part]note
	floors  map[protocol.SeriesID]uint32
	applied map[protocol.Part]int
}

func (s *store) backUp() backup { return backup{s.held, s.fence, s.notes, s.floors, s.applied}.clone() }

func (b backup) clone() backup {
	return backup{slices.Clone(b.held), maps.Clone(b.fence), maps.Clone(b.notes), maps.Clone(b.floors), maps.Clone(b.applied)}
}

// takeBackups begins with the empty store.
func (w *world) takeBackups() {
	w.after(w.between(20*ms, 3*time.Second), w.takeBackups)
	w.backups = append(w.backups, w.stores[0].backUp())
}

// restoreFault is a restore at any moment, or one that follows a decision while the acceptors are at their weakest.
func (w *world) restoreFault() fault {
	if w.thinRecords && w.chance(0.4) {
		return w.thinTheRecord()
	}
	if w.claims && !w.uncounted && w.chance(0.4) {
		return w.lagAndFailOver()
	}
	if w.chance(0.5) {
		return w.restore(pick(w.dice, 0, len(w.backups)-1, w.rand.IntN(len(w.backups))))
	}
	g, begun := pick(w.dice, w.groups...), len(w.transactions)
	members := shuffled(w.dice, g.members)
	w.backups = append(w.backups, w.stores[0].backUp())
	before := len(w.backups) - 1
	w.burst(4)
	w.ambush(members[0], func() {
		for i, a := range members[:g.majority()] {
			away := w.between(time.Second, 2*settleTime)
			if i == 0 {
				away = ms
			}
			w.inflict(fault{name: "kill", processes: []*process{a.process}, kill: true}, away)
		}
		for _, s := range w.stores[1:] {
			w.inflict(w.powerLoss(s.processes), w.between(ms, time.Second))
		}
		w.inflict(w.restore(pick(w.dice, 0, before)), w.between(ms, time.Second))
		w.askAgain(w.transactions[begun:], 2*time.Second)
	})
	return fault{name: "warning"}
}

// restoreLongAfter lets all state drain but the restored store's fence, which keeps what it had of series that have
// ended. It then restores the copy that holds the most parts, whose outcomes are gone.
func (w *world) restoreLongAfter() {
	w.demandDraining()
	most := 0
	for i, b := range w.backups {
		if len(b.held) > len(w.backups[most].held) {
			most = i
		}
	}
	w.spare(false)
	w.inflict(w.restore(most), ms)
	w.healEverything()
	w.runFor(settleTime + time.Second)
	w.checkStores()
}

// restore stops the first store's replicas, and puts a backup in its place.
func (w *world) restore(which int) fault {
	s := w.stores[0]
	return fault{name: "restore", processes: s.processes, kill: true, then: func() {
		if slices.ContainsFunc(s.processes, (*process).up) {
			return // they are spared
		}
		w.logf("FAULT %v is restored from backup %d", s.services, which)
		if w.count(storesRestored); which == 0 {
			w.count(storesEmptied)
		}
		s.goBackTo(w.backups[which].clone())
		s.power++
	}}
}

func (s *store) goBackTo(b backup) {
	w := s.w
	s.wentBack, s.wentBackIn, s.lostACommit = true, s.word, false
	for part, n := range s.applied {
		isHeld := func(h hold) bool { return h.Part == part }
		if n > b.applied[part] && part.ID.Epoch.Number >= b.floors[part.ID.Epoch.Series] && !slices.ContainsFunc(b.held, isHeld) {
			s.lostACommit = s.lostACommit || s.servedIn > s.word
		}
		w.counters[commitsLost] += uint64(max(0, n-b.applied[part]))
	}
	s.noteLostKeys(b)
	for i := range b.held {
		b.held[i].since = w.now
	}
	s.held, s.fence, s.notes, s.floors, s.applied, s.unsynced = b.held, b.fence, b.notes, b.floors, b.applied, nil
	s.restoredAfter = len(w.transactions)
}

// lagAndFailOver has the first store's standby stall, and promotes it a moment later, while the replicas run.
func (w *world) lagAndFailOver() fault {
	s := w.stores[0]
	standby, restores := s.backUp(), w.counters[storesRestored]
	w.burst(4)
	w.after(w.between(ms, 1500*ms), func() {
		if !w.chaos || restores != w.counters[storesRestored] || slices.ContainsFunc(s.processes, func(p *process) bool { return p.spared }) {
			return
		}
		s.failOverTo(standby)
	})
	return fault{name: "warning"}
}

func (s *store) failOverTo(standby backup) {
	s.w.logf("FAULT %v fails over to a standby that lags", s.services)
	s.w.count(storesRestored)
	s.synced += len(s.unsynced) // for the syncs that are under way
	s.goBackTo(standby)
	for _, p := range s.replicas {
		if p.up() {
			p.machine.FailedOver()
		}
	}
}

// mayHaveLost reports whether a store has been restored since a transaction was known.
func (s *store) mayHaveLost(t *transaction) bool { return t.number < s.restoredAfter }

// mayBeRestored reports whether a transaction has a part in the store that this run restores.
func (w *world) mayBeRestored(t *transaction) bool {
	return w.restores && slices.ContainsFunc(t.Ops, func(op protocol.Op) bool { return w.storeOf(op.Service) == w.stores[0] })
}

// mayMislead reports whether one of a transaction's services may say what is not so.
func (w *world) mayMislead(t *transaction) bool {
	return t.exposed || slices.ContainsFunc(t.Ops, func(op protocol.Op) bool { return w.storeOf(op.Service).mayHaveLost(t) })
}

// mayLack reports whether a store may be without its part of a transaction that has committed.
func (w *world) mayLack(s *store, t *transaction) bool {
	return s.mayHaveLost(t) || t.exposed && (!w.restores || slices.Contains(s.services, w.stolen))
}

// onInDoubt hears that a store holds a part whose outcome is gone, which may happen only if its word was broken. An
// operator who knows the outcome then forces it, as the store's log asks.
func (w *world) onInDoubt(s *store, part protocol.Part) {
	t := w.byID[part.ID]
	if !s.mayHaveLost(t) && !slices.Contains(s.services, w.stolen) {
		const stuck = "%s has kept its word, and needs an operator to release %v"
		if c := w.closing(part.ID.Epoch); len(c.doubtful) == 0 || t.preparedAt < c.savedAt+w.retention {
			w.violate("P4", stuck, part.Service, part.ID)
		}
		w.violateAs(preparedAfterItsList, t, stuck, part.Service, part.ID)
	}
	w.count(partsInDoubt)
	var force func()
	force = func() {
		if !s.holds(part) {
			return
		}
		w.after(100*ms, force)
		for _, a := range w.acceptors {
			a.do(func() {
				if a.boot.Acceptor.Inspect(t.ID).Outcome == protocol.Expired {
					a.boot.Acceptor.Force(a.clock(), t.ID, listed(w.closing(t.ID.Epoch).list, t) == protocol.Committed, func(err error) { must(err) })
				}
			})
		}
	}
	force()
}
