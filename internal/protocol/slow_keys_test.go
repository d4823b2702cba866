package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// submitBehindASlowVessel begins t2 once vessel is known to be slow. The replicas say which services have open work for it.
func submitBehindASlowVessel(t *testing.T, replicas ...protocol.Replica) *rig {
	r := startRig(t, rigSetup{})
	r.delay("vessel", "Prepare")
	r.submit("A")
	r.run(50 * time.Millisecond)
	m := protocol.Submit{Ops: []protocol.Op{{Service: "port", Payload: []byte("2")}, {Service: "vessel"}}, Replicas: replicas}
	m.ID = m.Roster().ID(r.process("A").acceptor().Status().Notice.Epoch)
	r.submits["t2"], r.names[m.ID] = m, "t2"
	r.call(m)
	return r
}

func TestAKeysServiceLocksNoRowForASlowOneUntilItsLeaseWouldEnd(t *testing.T) {
	t.Parallel()
	r := submitBehindASlowVessel(t, 1, 0)
	if r.run(2100 * time.Millisecond); r.saw("port takes locks for t2") {
		t.Error("port holds its rows while vessel thinks")
	}
	if r.run(flow.Lease - 2300*time.Millisecond); !r.saw("port takes locks for t2") {
		t.Error("port has not been asked, and is about to lose the key")
	}
}

func TestStepsArePreparedAtOnceBesideASlowService(t *testing.T) {
	t.Parallel()
	r := submitBehindASlowVessel(t, 1, 1)
	r.run(0)
	r.require("port takes locks for t2")
}
