package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// C is away, and the vessel's database goes down. Its first transaction is lost to that, and port takes locks for it.
// It must take none for the second.
func TestNobodyLocksBesideAStoreThatCouldNotVeto(t *testing.T) {
	withControl(t, "the database is back for the second", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.down("C")
		r.run(2 * time.Second)
		vessel := r.process("vessel").store
		vessel.down = true
		r.submit("A")
		r.run(10 * time.Millisecond)
		r.require("port takes locks for t1", "vessel fails to prepare t1")

		vessel.down = !isControl
		t2 := r.submits["t1"]
		t2.Nonce[0]++
		t2.ID = protocol.Mint(t2.ID.Epoch, t2.Nonce, t2.Ops)
		r.names[t2.ID] = "t2"
		r.call(t2)
		r.run(time.Second)
		if isControl {
			r.require("client is told t2 committed")
		} else if r.saw("port takes locks for t2") || !r.saw("client is told t2 aborted (vessel failed)") {
			t.Errorf("t2 should abort with no lock taken: %q", r.lines)
		}
	})
}
