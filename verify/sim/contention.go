package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A transaction is in doubt for a few milliseconds, and faults that come at random meet it once at
// most. But to get a wrong answer out of a quorum rule takes several ballots, each with other
// parties. So in a contentious run, transactions are kept in doubt while the quorums keep changing.

// holdsBack reports whether a message is to reach its machine late. A link does not keep order, so
// any one message may be late while those behind it arrive. Its receiver cannot talk meanwhile.
func (p *process) holdsBack(m protocol.Message) (delay time.Duration, held bool) {
	w := p.w
	if delay, held = p.delaysTheRecord(m); held {
		return delay, true
	}
	if !w.contentious || !w.chaos || p.spared {
		return 0, false
	}
	kind := reflect.TypeOf(m)
	share, drawn := w.heldShares[kind]
	if !drawn {
		switch m.(type) {
		case protocol.Decision:
			share = pick(w.dice, 0.3, 0.6, 0.9)
		case protocol.Hello, protocol.Catalog, protocol.Notice, protocol.Extend, protocol.Extended, protocol.Submit:
			share = pick(w.dice, 0, 0, 0.05) // or there would soon be nothing to decide
		default:
			share = pick(w.dice, 0, 0.1, 0.3, 0.5)
		}
		w.heldShares[kind] = share
	}
	if share == 0 || !w.chance(share) {
		return 0, false
	}
	delay = w.between(w.longest/20, 3*w.longest)
	p.heldUntil = max(p.heldUntil, w.now+delay)
	w.count(messagesHeldBack)
	return delay, true
}

// shiftQuorums leaves the victim with one side of its group or the other, by turns. It often forgets
// as it goes, and some participant often cannot be reached.
func (w *world) shiftQuorums(g *group, round int) {
	if !w.chaos || w.round != round || w.healing {
		return
	}
	victim, before := g.victim, g.victim.disk.clone()
	absent, present := w.sides(g)
	lasts := w.between(w.longest/4, w.longest)
	switch w.rand.IntN(6) {
	case 0: // everybody is there
	case 1:
		w.inflict(w.cut("isolate", []*process{victim.process}, w.processes), lasts)
	case 2:
		w.inflict(w.cut("isolate", absent, w.processes), lasts)
	default:
		w.inflict(w.cut("partition", absent, append(present, victim.process)), lasts)
	}
	if w.chance(0.4) {
		w.inflict(w.cut("partial cut", pick(w.dice, w.stores...).processes, w.subset(pick(w.dice, 0.5, 1))), lasts)
	}
	w.burst(w.rand.IntN(4))
	w.askAgain(slices.Clone(w.transactions[max(0, len(w.transactions)-pick(w.dice, 0, 4, 16)):]), lasts)
	w.after(lasts, func() {
		rollBack := func(a *acceptor) { a.restore(before) }
		if w.chance(0.5) {
			w.inflict(victim.suffer(pick(w.dice, rollBack, rollBack, rollBack, (*acceptor).rollBack, (*acceptor).wipe)), ms)
		}
		if w.chance(0.2) {
			w.inflict(w.powerLoss(w.somebody()), ms)
		}
		w.shiftQuorums(g, round)
	})
}
