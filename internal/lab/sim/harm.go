package sim

import (
	"time"
)

// The design outvotes one bad disk, so one member of each group is the victim, and its disk may
// be wiped, damaged or rolled back any number of times. With more bad disks the design promises
// only not to guess, and only if they are known to be bad: that is plan.manyWipes.

type harm struct {
	victim    *acceptor
	snapshots []snapshot
}

type snapshot struct {
	fs      *memFS
	archive *memArchive
}

func (w *world) takeSnapshots() {
	if !w.chaos {
		return
	}
	w.after(w.between(50*ms, 2*time.Second), w.takeSnapshots)
	for _, g := range w.groups {
		g.snapshots = append(g.snapshots, snapshot{g.victim.fs.clone(), g.victim.archive.clone()})
	}
}

func (w *world) badDisk() fault {
	g := pick(w.dice, w.groups...)
	a, harm := g.victim, pick(w.dice, (*acceptor).wipe, (*acceptor).damage, (*acceptor).rollBack, (*acceptor).rollBack, (*acceptor).loseArchive)
	if w.manyWipes {
		a, harm = pick(w.dice, g.members...), (*acceptor).wipe
	}
	return a.suffer(harm)
}

func (a *acceptor) suffer(harm func(*acceptor)) fault {
	return fault{name: "bad disk", processes: []*process{a.process}, kill: true, then: func() {
		// Once a majority has been chosen, a fresh loss would change which ones are owed progress.
		if !a.w.healing {
			a.soundFrom = len(a.boots)
			harm(a)
		}
	}}
}

// handOver is the worst that one bad disk can do, and chance alone seldom arranges it. The victim
// decides with F members, forgets, and is then asked again with only the other F to be had.
func (w *world) handOver() fault {
	g := pick(w.dice, w.groups...)
	var others []*process
	for _, a := range shuffled(w.dice, g.members) {
		if a != g.victim {
			others = append(others, a.process)
		}
	}
	before, begun := snapshot{g.victim.fs.clone(), g.victim.archive.clone()}, len(w.transactions)
	first, second := w.between(30*ms, time.Second), w.between(500*ms, 4*time.Second)
	w.inflict(w.cut("isolate", others[:len(others)/2], w.processes), first)
	w.burst(4)
	w.after(first, func() {
		harm := pick(w.dice, (*acceptor).wipe, func(a *acceptor) { a.restore(before) }, func(a *acceptor) { a.restore(before) })
		if w.manyWipes {
			harm = (*acceptor).wipe
		}
		w.inflict(fault{name: "kill", processes: others[len(others)/2:], kill: true}, second)
		w.inflict(g.victim.suffer(harm), ms)
		w.inflict(w.powerLoss(w.subset(pick(w.dice, 0, 0.5, 1))), ms)
		for _, t := range w.transactions[begun:] {
			w.after(w.between(20*ms, second), func() { w.meddle(t) })
		}
	})
	return fault{name: "hand-over"}
}

func (a *acceptor) wipe() {
	a.w.logf("FAULT %s is wiped", a.name)
	a.w.count(disksWiped)
	a.archive = newMemArchive()
	a.newLog(false)
}

func (a *acceptor) loseArchive() {
	a.w.logf("FAULT %s loses its archive", a.name)
	a.w.count(archivesLost)
	a.archive = newMemArchive()
}

// damage flips a bit or removes a file. In a log's last batch that passes for a torn write, and
// so makes an old disk.
func (a *acceptor) damage() {
	w, names := a.w, a.fs.names()
	a.fs = a.fs.clone()
	if len(names) == 0 {
		return
	}
	name := pick(w.dice, names...)
	w.logf("FAULT %s has %s damaged", a.name, name)
	if data := a.fs.files[name].data; len(data) > 0 && w.chance(0.9) {
		data[w.rand.IntN(len(data))] ^= 1 << w.rand.IntN(8)
	} else {
		delete(a.fs.files, name)
	}
}

func (a *acceptor) rollBack() {
	all := a.group.snapshots
	a.restore(pick(a.w.dice, all[len(all)-1], pick(a.w.dice, all...)))
}

func (a *acceptor) restore(old snapshot) {
	a.w.logf("FAULT %s is rolled back", a.name)
	a.w.count(disksRolledBack)
	a.fs, a.archive = old.fs.clone(), old.archive.clone()
	a.fs.watcher = a // the copy may be of the machine that this one replaced
}
