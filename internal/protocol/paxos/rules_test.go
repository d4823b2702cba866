package paxos_test

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

func ballot(round uint32) protocol.Ballot {
	return protocol.Ballot{Round: round, Owner: protocol.Incarnation(min(round, 1))}
}

func commit(round uint32) protocol.Proposal {
	return protocol.Proposal{Ballot: ballot(round), Votes: protocol.Votes{Services: []string{"yard"}}}
}

func abort(round uint32) protocol.Proposal {
	return protocol.Proposal{Ballot: ballot(round), Votes: protocol.Votes{Aborted: 1}}
}

func TestWhatAnAcceptorAccepts(t *testing.T) {
	tx, other := protocol.Digest{1}, protocol.Digest{2}
	for name, c := range map[string]struct {
		before   func(*paxos.Instances)
		proposal protocol.Proposal
		want     paxos.Verdict
	}{
		"ballot 0 needs no promise":     {func(*paxos.Instances) {}, commit(0), paxos.Accept},
		"the same again":                {func(in *paxos.Instances) { in.Accept(tx, commit(0)) }, commit(0), paxos.Repeat},
		"a second value in ballot 0":    {func(in *paxos.Instances) { in.Accept(tx, commit(0)) }, abort(0), paxos.Refuse},
		"another in a higher ballot":    {func(in *paxos.Instances) { in.Accept(tx, commit(0)) }, abort(1), paxos.Accept},
		"below a promise":               {func(in *paxos.Instances) { in.Promise(tx, ballot(2)) }, abort(1), paxos.Refuse},
		"at a promise":                  {func(in *paxos.Instances) { in.Promise(tx, ballot(2)) }, abort(2), paxos.Accept},
		"below an acceptance":           {func(in *paxos.Instances) { in.Accept(tx, abort(2)) }, abort(1), paxos.Refuse},
		"below another's promise":       {func(in *paxos.Instances) { in.Promise(other, ballot(2)) }, commit(0), paxos.Accept},
		"below a promise for the epoch": {func(in *paxos.Instances) { in.PromiseClosing(ballot(256)) }, commit(0), paxos.Refuse},
		"above an accepted list":        {func(in *paxos.Instances) { in.AcceptList(ballot(256), protocol.List{}) }, abort(257), paxos.Accept},
	} {
		in := paxos.NewInstances(nil)
		c.before(&in)
		if got := in.Judge(tx, c.proposal); got != c.want {
			t.Errorf("%s: the verdict is %d, want %d", name, got, c.want)
		}
	}
}

// One incarnation leads both kinds of ballot, so a round that both used could carry two values.
func TestATransactionAndAClosingNeverShareARound(t *testing.T) {
	in, tx := paxos.NewInstances(nil), protocol.Digest{1}
	for i := range 3 * paxos.ClosingStride {
		b := in.NextBallot(tx, protocol.Ballot{}, 1, []protocol.Outcome{protocol.Committed, protocol.Undecided, protocol.Aborted}[i%3])
		if !in.MayPromise(tx, b) || b.Round%paxos.ClosingStride == 0 {
			t.Fatalf("after %v, a transaction takes ballot %v", in.Promised(tx), b)
		}
		in.Promise(tx, b)
		if closing := in.NextClosingBallot(protocol.Ballot{}, 1); !b.Less(closing) || closing.Round%paxos.ClosingStride != 0 {
			t.Fatalf("after %v, a closing takes ballot %v", b, closing)
		}
	}
}
