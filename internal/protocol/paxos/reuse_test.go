package paxos_test

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// A leader that is resumed from a snapshot can propose a second list in the same ballot, or a second value in a
// transaction's open one. The first was chosen, and
// then F acceptors forgot it and took the second.
func TestASecondValueInOneBallotChangesNothing(t *testing.T) {
	id, closing := protocol.ID{Digest: protocol.Digest{1}}, ballot(paxos.ClosingStride)
	with, without := protocol.List{Committed: []protocol.Digest{id.Digest}}, protocol.List{}
	for _, lists := range [][2]protocol.List{{with, without}, {without, with}} {
		sound, resumed := paxos.NewInstances(nil), paxos.NewInstances(nil)
		sound.AcceptList(closing, lists[0])
		resumed.AcceptList(closing, lists[1])
		if sound.JudgeList(closing, lists[1]) != paxos.Refuse || paxos.Fingerprint(lists[0]) == paxos.Fingerprint(lists[1]) {
			t.Error("an acceptance of the first list passes for one of the second")
		}
		requireChosen(t, id, lists[0].Outcome(id.Digest), &sound, &resumed)
	}
	for _, values := range [][2]protocol.Proposal{{commit(1), abort(1)}, {abort(1), commit(1)}} {
		sound, resumed := paxos.NewInstances(nil), paxos.NewInstances(nil)
		sound.Accept(id.Digest, values[0])
		resumed.Accept(id.Digest, values[1])
		requireChosen(t, id, values[0].Votes.Outcome(), &sound, &resumed)
	}
}

// requireChosen runs phase 1 among every set of members, of whom F are in the second state.
func requireChosen(t *testing.T, id protocol.ID, chosen protocol.Outcome, sound, resumed *paxos.Instances) {
	t.Helper()
	for _, size := range []int{3, 5} {
		for heard := range protocol.Members(1 << size) {
			var promises []paxos.ClosingPromise
			var p paxos.Proposer
			p.SetServices([]string{"port"})
			p.BeginPhase1(ballot(paxos.ClosingStride + 1))
			for i := range protocol.Member(size) {
				in := sound
				if int(i) < size/2 {
					in = resumed
				}
				if heard.Has(i) {
					promises = append(promises, paxos.ClosingPromise{From: i, Close1b: in.Close1b(id.Epoch)})
					p.OnPhase1b(i, protocol.Phase1b{Promised: p.Ballot(), Accepted: in.Accepted(id.Digest)})
				}
			}
			if _, ok := p.Repeatable(); ok && sound.ClosingBegun() {
				t.Fatal("a value that is only in one of the lists may be repeated")
			}
			p.OnReport(0, "", protocol.Report{State: protocol.PartHeld, Register: p.Inquiry()})
			got, _ := p.Conclude(quorum.Answers{Size: size, Intact: heard.Count()}, false)
			wide := heard.Count() == size
			if got != chosen && (wide || got != protocol.Undecided) || wide && paxos.SafeList(promises, size, false).Outcome(id.Digest) != chosen {
				t.Errorf("%v was chosen, and members %b of %d find another value", chosen, heard, size)
			}
		}
	}
}

// Two bare quorums could each choose one of two values, and nothing in a later phase 1 would show which was told.
func TestTheParticipantsStandInOnlyInABallotThatHasOneValue(t *testing.T) {
	for round := range uint32(2 * paxos.ClosingStride) {
		var p paxos.Proposer
		p.SetServices([]string{"port"})
		p.BeginPhase1(ballot(round + 1))
		either := p.MayPropose(protocol.Committed) && p.MayPropose(protocol.Aborted)
		p.BeginPhase2(commit(round + 1))
		p.OnReport(0, "", protocol.Report{State: protocol.PartHeld, Register: p.Inquiry()})
		if got, _ := p.Conclude(quorum.Answers{Size: 3, Intact: 2}, false); (got == protocol.Undecided) != either {
			t.Fatalf("ballot %d may have either value: %v, and a bare quorum finds it %v", round+1, either, got)
		}
	}
}
