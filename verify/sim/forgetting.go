package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// The worst that one bad disk can do is to decide with F members, forget, and be asked again when
// only the other F are to be had. Chance alone seldom arranges that, so these faults do.

// sides splits the members other than the victim into two halves. In an even group one is left over, and belongs to both quorums.
func (w *world) sides(g *group) (first, second []*process) {
	for _, a := range shuffled(w.dice, g.members) {
		if a != g.victim {
			first = append(first, a.process)
		}
	}
	half := len(first) / 2
	return first[:half], first[len(first)-half:]
}

// handOver lets the victim work with one side for a while, and then with the other.
func (w *world) handOver() fault {
	g := pick(w.dice, w.groups...)
	victim, before, begun := g.victim, g.victim.disk.clone(), len(w.transactions)
	absent, knowing := w.sides(g)
	first, second := w.between(30*ms, time.Second), w.between(500*ms, 10*time.Second)
	w.inflict(w.cut("isolate", absent, w.processes), first)
	w.burst(4)
	w.after(first, func() {
		rollBack := func(a *acceptor) { a.restore(before) }
		w.inflict(fault{name: "kill", processes: knowing, kill: true}, second)
		w.inflict(victim.suffer(pick(w.dice, (*acceptor).wipe, rollBack, rollBack)), ms)
		w.inflict(w.powerLoss(w.subset(pick(w.dice, 0, 0.5, 1))), ms)
		w.askAgain(w.transactions[begun:], second)
	})
	return fault{name: "hand-over"}
}

func (w *world) askAgain(transactions []*transaction, within time.Duration) {
	for _, t := range transactions {
		w.after(w.between(20*ms, within), func() { w.meddle(t) })
	}
}

// blackout lies in wait until somebody has heard an answer that rests on the victim's disk. The
// victim then dies and forgets it, and a moment later everything else loses power. The members that
// knew stay away for longer than P4 allows.
func (w *world) blackout() fault {
	g := pick(w.dice, w.groups...)
	victim, before, begun := g.victim, g.victim.disk.clone(), len(w.transactions)
	absent, knowing := w.sides(g)
	mend := w.inflict(w.cut("isolate", absent, w.processes), w.between(time.Second, 4*time.Second))
	w.burst(4)
	w.ambush(victim, func() {
		w.count(blackouts)
		rollBack := func(a *acceptor) { a.restore(before) }
		moment, darkness := w.between(us, 4*(w.link.Delay+w.syncTime)), w.between(ms, time.Second)
		w.inflict(victim.suffer(pick(w.dice, (*acceptor).damageLastBatch, (*acceptor).damageLastBatch, rollBack, rollBack, (*acceptor).wipe)), moment+darkness)
		w.after(moment, func() {
			w.inflict(w.powerLoss(w.subset(pick(w.dice, 1, 1, 0.7))), darkness)
			w.inflict(fault{name: "kill", processes: knowing, kill: true}, darkness+w.between(settleTime, 2*settleTime))
			mend()
			w.after(darkness, func() { w.askAgain(w.transactions[begun:], 2*time.Second) })
		})
	})
	return fault{name: "blackout"}
}

// splitBrain keeps both sides alive, each with some of the participants and clients, and moves the
// victim from one to the other. What it promised the first side is then in use while the second decides.
func (w *world) splitBrain() fault {
	g := pick(w.dice, w.groups...)
	victim, before, begun := g.victim, g.victim.disk.clone(), len(w.transactions)
	absent, knowing := w.sides(g)
	lasts := w.between(500*ms, 8*time.Second)
	w.inflict(w.cut("partition", absent, knowing), lasts)
	mend := w.inflict(w.cut("partial cut", absent, []*process{victim.process}), lasts)
	w.burst(4)
	w.askAgain(w.transactions[max(0, begun-4):], 200*ms)
	w.ambush(victim, func() {
		w.inflict(victim.suffer(func(a *acceptor) { a.restore(before) }), ms)
		others := slices.DeleteFunc(w.subset(pick(w.dice, 0, 0.5, 1)), func(p *process) bool { return p.listens })
		w.inflict(w.cut("partial cut", knowing, append(others, victim.process)), w.between(20*ms, lasts))
		w.inflict(w.cut("partial cut", w.somebody(), w.processes), w.between(20*ms, lasts))
		mend()
		w.askAgain(w.transactions[begun:], 500*ms)
	})
	return fault{name: "split brain"}
}

// ambush acts once somebody has heard from an acceptor a message of a kind that is drawn now.
func (w *world) ambush(a *acceptor, act func()) {
	kind := reflect.TypeOf(pick[protocol.Message](w.dice, protocol.Phase1b{}, protocol.Phase2b{}, protocol.Phase2b{}, protocol.Decision{}, protocol.Decision{}))
	skip, until := pick(w.dice, 0, 0, 1, 4), w.now+2*time.Second
	a.onHeard = func(m protocol.Message) {
		if _, ok := m.(protocol.RunAccepted); ok {
			m = protocol.Phase2b{}
		}
		if reflect.TypeOf(m) != kind || w.now > until {
			return
		}
		if skip--; skip < 0 {
			a.onHeard = nil
			w.after(0, act)
		}
	}
}
