package protocol_test

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An acceptor picks its next ballot above the last that it promised. While its disk hangs it comes
// to ignore every Phase1a, its own included, and the others can finish a ballot without it. If it
// had not promised that ballot, a later attempt could propose a second value in it.
func TestOwnBallotIsPromisedEvenWhileRequestsAreIgnored(t *testing.T) {
	w := newWorld(3)
	a := w.process("A")
	m := protocol.Submit{Ops: []protocol.Op{{Service: "port"}, {Service: "vessel"}}}
	m.ID = protocol.Mint(a.acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
	a.stalled, w.holds = true, []filter{{kinds: []string{"Vote", "Phase1b"}}}
	w.call(m)
	w.run(0)

	fromB := a.links[slices.IndexFunc(a.links, func(l *link) bool { return l.other(a).name == "B" })].peer
	other := protocol.ID{Epoch: m.ID.Epoch}
	ask := func(round uint32) {
		a.machine.Receive(w.now, fromB, protocol.Phase1a{ID: other, Ballot: protocol.Ballot{Round: round}})
	}
	for range 1 << 18 {
		ask(1) // each leaves an answer waiting for the disk
	}
	if ask(2); a.acceptor().Inspect(other).Promised.Round != 1 {
		t.Fatal("A does not ignore requests yet")
	}

	a.acceptor().GiveUp(w.now, m.ID)
	w.run(0)
	used := w.process("B").acceptor().Inspect(m.ID).Promised
	if own := a.acceptor().Inspect(m.ID).Promised; used.IsZero() || own != used {
		t.Errorf("A has used ballot %v, and promised %v", used, own)
	}
}
