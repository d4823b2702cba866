package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// From [FirstRecordSeed] on, a store goes back while the acceptors' record of it is at its thinnest. Disks are emptied or go back,
// layouts and handovers come late, and a seat may return to a disk that has had it before. The groups are even, since in
// an odd one a store and a disk that both go back can change an outcome.

// FirstRecordSeed is the first seed whose run has all of that.
const FirstRecordSeed = 9 * FirstEvenSeed

const (
	seatsRegained  = "record.SeatsRegained"
	layoutsDelayed = "record.LayoutsDelayed"
	recordsAwaited = "record.RecordsAwaited"
	recordsThinned = "record.RecordsThinned"
)

func (p *plan) withThinRecords(d dice) {
	p.withRestores()
	p.thinRecords, p.claims, p.hostileService, p.hostileClient, p.drains = true, true, false, false, false
	if d.chance(0.4) {
		p.withSpares(d)
	} else {
		p.size, p.groupCount, p.retirements = pick(d, 4, 6, 6), pick(d, 1, 2), 0
	}
}

// delaysTheRecord holds back some of what a check rests on.
func (p *process) delaysTheRecord(m protocol.Message) (delay time.Duration, held bool) {
	w := p.w
	switch m.(type) {
	case protocol.Layout, protocol.Entrust:
		if held = w.thinRecords && w.chaos && !p.spared && w.chance(0.3); held {
			delay = w.between(20*ms, time.Second)
			p.heldUntil = max(p.heldUntil, w.now+delay)
			w.count(layoutsDelayed)
		}
	}
	return delay, held
}

// thinTheRecord lets a bare majority commit. The victims among them are then emptied, the others of it go away, and the
// store goes back to before those commits.
func (w *world) thinTheRecord() fault {
	g := pick(w.dice, w.groups...)
	others := slices.DeleteFunc(shuffled(w.dice, g.members), (*acceptor).isVictim)
	kill := func(some []*acceptor, lasts time.Duration) {
		for _, a := range some {
			w.inflict(fault{name: "kill", processes: []*process{a.process}, kill: true}, lasts)
		}
	}
	spare, absence, round := len(g.members)-g.majority(), w.between(500*ms, 2*time.Second), w.round
	kill(others[:spare], absence)
	w.backups = append(w.backups, w.stores[0].backUp())
	before := len(w.backups) - 1
	w.after(absence-ms, func() {
		if !w.chaos || w.round != round {
			return
		}
		w.count(recordsThinned)
		kill(others[spare:], w.between(time.Second, settleTime))
		for _, a := range g.members {
			if a.isVictim() {
				w.inflict(a.suffer((*acceptor).wipe), ms)
			}
		}
		w.inflict(w.restore(before), w.between(ms, 500*ms))
	})
	return fault{name: "warning"}
}

// regainSeat gives a spare the disk that an earlier holder of its seat has left behind, as if it were that machine.
func (w *world) regainSeat(spare *acceptor) {
	earlier := spare.replaces.replaces
	if !w.thinRecords || earlier == nil || !w.chance(0.7) {
		return
	}
	w.logf("FAULT %s has the disk of %s", spare.name, earlier.name)
	w.count(seatsRegained)
	earlier.switchedOff = true
	earlier.end()
	spare.disk = earlier.disk.clone()
	spare.fs.watcher = spare
	spare.snapshots = []disk{spare.disk.clone()}
}

// awaitsTheRecord reports whether a process says that it waits, and some group has healed no majority that has the record.
func (p *participant) awaitsTheRecord() bool {
	if !p.w.claims || p.machine.Awaits() == "" {
		return false
	}
	return slices.ContainsFunc(p.w.groups, func(g *group) bool {
		whole := 0
		for _, a := range g.members {
			everHarmed := a.soundFrom > 0 || a.replaces != nil || p.w.emptyVolumes
			if a.spared && a.up() && !(everHarmed && a.boot.Acceptor.Status().Partial) {
				whole++
			}
		}
		return !g.switchedOff && whole < g.majority()
	})
}

// everyStoreAwaitsTheRecord is like [world.everyStoreAwaitsItsName]. Work for such a store is refused, so nothing need abort.
func (w *world) everyStoreAwaitsTheRecord() bool {
	for _, s := range w.stores {
		for _, p := range s.replicas {
			if p.spared && !p.awaitsTheRecord() {
				return false
			}
		}
	}
	return true
}

// mayBeAdmittedEarly reports whether the acceptors that admit a process need not know of its loss: a disk has been harmed,
// or a ballot has needed it before another group has answered.
func (p *participant) mayBeAdmittedEarly() bool {
	return p.w.hadBadDisk || p.askedIn == p.life && len(p.w.groups) > 1
}
