package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An acceptor revises its notice only at the end of a turn. A transaction that arrives earlier in
// the turn in which the majority is lost is not stale: another acceptor can commit it.
func TestASubmitInTheTurnThatLosesTheMajorityIsPassedOn(t *testing.T) {
	for name, isolate := range map[string]func(w *world, l *link){
		"hung up": (*world).disconnect,
		"fell silent": func(w *world, l *link) {
			w.process("A").machine.Suspected(w.now-time.Second, l.peer, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(3)
			a := w.process("A")
			m := protocol.Submit{Ops: []protocol.Op{{Service: "port"}, {Service: "vessel"}}}
			m.ID = protocol.Mint(a.acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
			w.names[m.ID] = "t1"

			w.holds = []filter{{kinds: []string{"Submit"}}}
			w.call(m)
			w.run(0)
			for _, l := range slices.Clone(a.links) {
				if l.other(a).who.Role == protocol.RoleAcceptor {
					isolate(w, l)
				}
			}
			w.queue, w.held, w.holds = w.held, nil, nil
			w.run(100 * time.Millisecond)

			if !slices.Contains(w.lines, "client is told t1 committed") {
				t.Errorf("the transaction did not commit: %q", w.lines)
			}
		})
	}
}
