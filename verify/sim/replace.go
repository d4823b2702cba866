package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// In some runs the youngest group's victim is given a new machine, with an empty disk at another
// address. The old one comes back and plays the same member, until it hears that it must not, and a
// supervisor keeps starting it again. Its key is not revoked here, so only the layout keeps it out.

// replacesEvery picks those runs by their seed.
const replacesEvery = 8

func (w *world) planReplacement() {
	old := w.groups[len(w.groups)-1].victim
	spare := &acceptor{group: old.group, member: old.member, disk: disk{archive: newMemArchive()}, replaces: old, generation: 1}
	spare.process = w.addProcess(spare, pki.RoleAcceptor, old.name, nil)
	spare.certificate.URIs[0].RawQuery = "generation=1"
	spare.name, spare.switchedOff = old.name+"-replacement", true
	spare.newLog(false)
	w.after(w.quietStart()+w.between(100*ms, w.chaosTime), func() { w.replace(old, spare) })
}

func (w *world) replace(old, spare *acceptor) {
	g := old.group
	if old != g.victim || w.healing || g.switchedOff {
		return
	}
	w.logf("FAULT %s is replaced", old.name)
	w.count(machinesReplaced)
	g.members[old.member], w.acceptors[slices.Index(w.acceptors, old)], g.victim = spare, spare, spare
	spare.boots, spare.snapshots, spare.switchedOff = slices.Clone(old.boots), []disk{spare.disk.clone()}, false
	old.markBad()
	spare.markBad()
	spare.markLost()
	w.inflict(fault{name: "kill", processes: []*process{old.process}, kill: true}, w.between(ms, 3*time.Second))

	// As the real operator does, this one repeats the news only until the new machine serves.
	var tell func()
	tell = func() {
		if spare.up() && spare.boot.Acceptor.Serving() {
			return
		}
		w.after(operatorInterval, tell)
		a := pick(w.dice, w.acceptors...)
		a.do(func() { must(a.boot.Acceptor.Amend(a.clock(), spare.profile(), func(protocol.Layout) {})) })
	}
	w.after(w.between(ms, time.Second), tell)
}

// founder is the machine that the member began on, which is the one that profiles list.
func (a *acceptor) founder() *acceptor {
	if a.replaces != nil {
		return a.replaces.founder()
	}
	return a
}

func (a *acceptor) replaced() bool { return a.group.members[a.member] != a }

// profile is the layout that a machine starts with.
func (a *acceptor) profile() protocol.Layout {
	if len(a.seatedIn.Groups) > 0 {
		return a.seatedIn
	}
	own := a.group.founding()
	if a.replaces != nil {
		own.Hosts[a.member] = protocol.Host{Address: a.address.String(), Generation: 1}
	}
	return protocol.Layout{Groups: []protocol.Group{own}}
}

// stopIfSuperseded does as the server does, which syncs its log as it closes it. A supervisor may start it again.
func (a *acceptor) stopIfSuperseded() {
	if !a.boot.Acceptor.Superseded() {
		return
	}
	if !a.replaced() {
		a.w.violate("only a replaced machine stops", "%s takes itself to be superseded", a.name)
	}
	a.w.count(oldMachinesTurnedAway)
	a.later(0, func() {
		if a.useDisk(func() error { _, err := a.boot.Log.Sync(); return err }); a.up() {
			a.end()
			a.startAgainIn(a.w.between(diskRetryInterval, 10*time.Second))
		}
	})
}
