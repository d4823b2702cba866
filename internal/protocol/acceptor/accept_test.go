package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// A coordinator is collecting votes, and its disk owes it a sync.
func TestOnlyAnAnswerThatCountsInNoBallotLeavesBeforeTheSync(t *testing.T) {
	ballot, services := protocol.Ballot{Round: 1, Owner: 1}, []string{"yard"}
	for name, c := range map[string]struct {
		accepted bool
		asked    protocol.Ballot
		early    bool
	}{
		"a probe that finds nothing":       {early: true},
		"a probe that finds an acceptance": {accepted: true},
		"a promise":                        {asked: ballot},
	} {
		b := newBench()
		id := protocol.ID{Epoch: b.othersEpoch()}
		b.underWay.begin(b.ledger.openEpoch(id.Epoch), id).SetServices(services)
		b.hear(1, 2, protocol.Phase2a{ID: protocol.ID{Epoch: id.Epoch, Digest: protocol.Digest{1}}, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: services}}})
		if c.accepted {
			b.hear(1, 2, protocol.Phase2a{ID: id, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: services}}})
		}
		b.hear(1, 1, protocol.Phase1a{ID: id, Ballot: c.asked})
		answer, early := took[protocol.Phase1b](b)
		if early != c.early {
			t.Errorf("%s: answered before the sync: %v", name, early)
		}
		var leader paxos.Proposer
		if leader.BeginPhase1(ballot); early && leader.OnPhase1b(0, answer) != paxos.Ignored {
			t.Errorf("%s: a ballot counts %+v", name, answer)
		}
		b.Synced(b.now, b.log.written)
		if _, late := took[protocol.Phase1b](b); late == c.early {
			t.Errorf("%s: answered after the sync: %v", name, late)
		}
	}
}
