package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// The promises hold with F bad disks at a time in a group. So F members are the victims, and their
// disks may be wiped, damaged or rolled back any number of times, until they have caught up and
// others take their turn (catchup.go). With more bad disks the design promises only not to guess,
// and only if they are known to be bad: that is plan.manyWipes.

// A disk is all that an acceptor keeps from one boot to the next.
type disk struct {
	fs      *memFS
	archive *memArchive
	records []record // only ever appended to
}

func (d disk) clone() disk { return disk{d.fs.clone(), d.archive.clone(), slices.Clip(d.records)} }

func (w *world) chooseVictims(g *group, first *acceptor) {
	g.victim, g.fellowVictims = first, nil
	for len(g.fellowVictims) < (len(g.members)-1)/2-1 {
		if a := pick(w.dice, g.members...); !a.isVictim() {
			g.fellowVictims = append(g.fellowVictims, a)
		}
	}
}

func (a *acceptor) isVictim() bool {
	return a == a.group.victim || slices.Contains(a.group.fellowVictims, a)
}

func (g *group) hasBadDisk() bool {
	return slices.ContainsFunc(g.members, func(a *acceptor) bool { return a.bad })
}

func (w *world) takeSnapshots() {
	w.after(w.between(50*ms, 4*time.Second), w.takeSnapshots)
	for _, a := range w.acceptors {
		if w.chaos && (a.isVictim() || w.chance(0.2)) {
			a.snapshots = append(a.snapshots, a.disk.clone())
		}
	}
}

func (w *world) badDisk() fault {
	g := pick(w.dice, w.groups...)
	if w.manyWipes {
		g.victim = pick(w.dice, g.members...)
	}
	return g.victim.suffer(pick(w.dice, (*acceptor).wipe, (*acceptor).wipe, (*acceptor).damage, (*acceptor).damageLastBatch,
		(*acceptor).rollBack, (*acceptor).rollBack, (*acceptor).loseArchive))
}

// suffer kills an acceptor and harms its disk, unless its turn has passed since the fault was drawn.
// The other victims often lose their disks at the same moment.
func (a *acceptor) suffer(harm func(*acceptor)) fault {
	if a.w.resumes {
		harm = (*acceptor).resumeFromSnapshot
	}
	return fault{name: "bad disk", processes: []*process{a.process}, kill: true, then: func() {
		if a.spared || !a.isVictim() || a.w.restores && !a.w.thinRecords || !a.w.mayHarm(a) {
			return
		}
		if a.markBad(); a.w.manyWipes || a.group.even() && a != a.group.victim {
			a.wipe()
		} else {
			harm(a)
		}
		for _, fellow := range a.group.fellowVictims {
			if w := a.w; a == a.group.victim && fellow != a && w.chance(0.5) {
				w.inflict(fellow.suffer(pick(w.dice, (*acceptor).wipe, (*acceptor).damage, (*acceptor).rollBack, (*acceptor).rollBack)), w.between(ms, time.Second))
			}
		}
	}}
}

func (a *acceptor) markBad() {
	a.bad, a.soundFrom, a.w.hadBadDisk = true, len(a.boots), true
	a.reaches, a.promises = map[protocol.SeriesID][]mark{}, newPromises()
	a.group.apartAt = a.w.now
}

func (a *acceptor) markLost() { a.wholeFrom, a.lostAt = len(a.boots), a.w.now }

func (a *acceptor) wipe() {
	a.markLost()
	a.w.logf("FAULT %s is wiped", a.name)
	a.w.count(disksWiped)
	a.archive = newMemArchive()
	a.newLog(false)
}

func (a *acceptor) loseArchive() {
	a.markLost()
	a.w.logf("FAULT %s loses its archive", a.name)
	a.w.count(archivesLost)
	a.archive, a.records = newMemArchive(), nil
}

// damage flips a bit or removes a file.
func (a *acceptor) damage() {
	a.markLost()
	w, names := a.w, a.fs.names()
	a.fs, a.records = a.fs.clone(), nil
	if len(names) == 0 {
		return
	}
	name := pick(w.dice, names...)
	w.logf("FAULT %s has %s damaged", a.name, name)
	if data := a.fs.files[name].data; len(data) > 0 && w.chance(0.9) {
		w.flipBit(data)
	} else {
		delete(a.fs.files, name)
	}
}

// damageLastBatch passes for a torn write, and so makes a disk that is silently a moment old.
func (a *acceptor) damageLastBatch() {
	a.fs.losePower(a.w.dice) // or a later batch, written and not synced, would give the damage away
	if batch := a.fs.lastBatch(); len(batch) > 0 {
		a.w.logf("FAULT %s has its last batch damaged", a.name)
		a.w.count(lastBatchesDamaged)
		a.w.flipBit(batch[:batchHeaderBytes+len(recordsOf(batch))])
		a.records = slices.Clip(a.records[:min(a.beforeLastBatch, len(a.records))])
	}
}

func (d dice) flipBit(data []byte) { data[d.rand.IntN(len(data))] ^= 1 << d.rand.IntN(8) }

func (a *acceptor) rollBack() {
	all := a.snapshots
	a.restore(pick(a.w.dice, all[len(all)-1], pick(a.w.dice, all...)))
}

func (a *acceptor) restore(old disk) {
	a.w.logf("FAULT %s is rolled back", a.name)
	a.w.count(disksRolledBack)
	a.disk = old.clone()
}
