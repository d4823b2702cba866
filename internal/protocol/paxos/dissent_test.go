package paxos_test

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// Only one of the two acceptors in reach has the commit. A restored store can make a false veto, but no false commit.
func TestAnAppliedPartOutweighsAVeto(t *testing.T) {
	var p paxos.Proposer
	p.SetServices([]string{"port", "vessel"})
	p.BeginPhase1(ballot(2))
	p.OnPhase1b(0, protocol.Phase1b{Promised: p.Ballot(), Accepted: new(commit(0))})
	p.OnReport(0, "", protocol.Report{Service: "port", State: protocol.PartCommitted})
	p.OnReport(1, "", protocol.Report{Service: "vessel", State: protocol.PartVetoed})
	if got, _ := p.Conclude(quorum.Answers{Size: 3, Intact: 2}, false); got != protocol.Committed {
		t.Errorf("a bare majority finds it %v", got)
	}
}
