package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// A closer must propose an accepted list unchanged. That matters only if some member holds votes
// that the list leaves out, and answers a second closer before it has heard that the first was
// done. The first is done one sync after its list is accepted, so chance alone all but never
// arranges it.

// interruptClosing cuts a member and the clients off from the other members, so that it accepts
// votes which they abort. When a list is accepted, most likely that epoch's, its closer dies and
// any of the cut that is left ends.
func (w *world) interruptClosing() fault {
	g := pick(w.dice, w.groups...)
	members := shuffled(w.dice, g.members)
	absent, apart := members[0], []*process{members[0].process}
	for _, c := range w.clients {
		apart = append(apart, c.process)
	}
	var others []*process
	for _, a := range members[1:] {
		others = append(others, a.process)
	}
	w.burst(8)
	mend := w.inflict(w.cut("partition", apart, others), w.between(w.longest/8, w.longest))
	g.onListAccepted = func(a *acceptor, m protocol.Close2a) {
		closer := slices.IndexFunc(members, func(a *acceptor) bool {
			return slices.Contains(a.boots, m.Ballot.Owner) || a.group.even() && a.member == paxos.Closer(m.Ballot)
		})
		if closer < 0 || members[closer] == a || !w.leavesOutVotes(m, absent) && w.chance(0.9) {
			return
		}
		g.onListAccepted = nil
		w.count(closingsInterrupted)
		w.after(0, func() {
			w.inflict(fault{name: "kill", processes: []*process{members[closer].process}, kill: true}, w.between(time.Second, 5*time.Second))
			mend()
		})
	}
	return fault{name: "interrupted closing"}
}

// leavesOutVotes reports whether a list lacks a transaction that a member accepted in ballot 0.
func (w *world) leavesOutVotes(m protocol.Close2a, holder *acceptor) bool {
	return slices.ContainsFunc(w.closing(m.Epoch).transactions, func(t *transaction) bool {
		first := t.ballots[protocol.Ballot{}]
		return first != nil && first.disks&(1<<holder.member) != 0 && listed(m.List.Committed, t) == protocol.Aborted
	})
}
