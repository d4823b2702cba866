package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// C's disk is frozen, so a ballot that needs every acceptor never ends. While t1 waits for a vote that is lost, B is slow
// over one answer, as it is after a restart.
func TestOneSlowAnswerDoesNotProlongTheWaitForAFrozenDisk(t *testing.T) {
	withControl(t, "B answered at once", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.process("C").stalled = true
		r.holds = append(r.holds, filter{from: []string{"port"}, kinds: []string{"Vote", "DirectVote"}})
		r.delay("B C", "Ask") // or B would lose patience with A, and hide the wait
		r.submit("A")
		r.run(1500 * time.Millisecond)

		r.process("B").stalled = !isControl
		other := protocol.Submit{Nonce: protocol.Nonce{1}, Ops: []protocol.Op{{Service: "vessel"}}}
		other.ID = protocol.Mint(r.process("A").acceptor().Status().Notice.Epoch, other.Nonce, other.Ops)
		r.call(other)
		r.run(900 * time.Millisecond)
		r.process("B").stalled = false
		if r.run(2600 * time.Millisecond); !r.saw("port applies t1") || !r.saw("vessel applies t1") {
			t.Errorf("a majority and both services can talk, and locks have lasted five seconds: %q", r.lines)
		}
	})
}
