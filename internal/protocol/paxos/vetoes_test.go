package paxos

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// The same random events go to two epochs, one of which is made to give every abort a Contest.
func TestAPackedVetoActsLikeAContest(t *testing.T) {
	whys := []protocol.Why{{}, {Cause: protocol.Declined, Service: "port", Reason: "no berth"}, {Cause: protocol.Timeout, Service: "vessel"}}
	rosters := [][]string{nil, {"port"}, {"port", "vessel"}}
	packedOnes := 0
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		packed, plain := NewInstances(nil), NewInstances(nil)
		for range 12 {
			d, why := protocol.Digest{byte(r.IntN(3))}, whys[r.IntN(len(whys))]
			p := protocol.Proposal{Votes: protocol.Votes{Services: rosters[r.IntN(len(rosters))], Aborted: r.Uint64() | 1, Why: why}}
			if r.IntN(4) == 0 {
				p.Ballot.Round++
			}
			if r.IntN(4) == 0 {
				p.Votes = protocol.Votes{Services: rosters[2]}
			}
			switch known, _ := plain.Outcome(d); r.IntN(4) {
			case 0:
				if outcome := p.Votes.Outcome(); known == protocol.Undecided || known == outcome {
					packed.Learn(d, outcome, why)
					plain.Learn(d, outcome, why)
				}
			case 1:
				if plain.MayPromise(d, p.Ballot) {
					packed.Promise(d, p.Ballot)
					plain.Promise(d, p.Ballot)
				}
			default:
				if plain.Judge(d, p) == Accept {
					if p.Votes.Outcome() == protocol.Aborted {
						plain.contest(d)
					}
					packed.Accept(d, p)
					plain.Accept(d, p)
				}
			}
			if packed.find(d).vetoed {
				packedOnes++
			}
			if got, want := observe(&packed, d, p), observe(&plain, d, p); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: packed, the epoch says\n%+v\nand otherwise\n%+v", seed, got, want)
			}
		}
	}
	if packedOnes == 0 {
		t.Error("no veto was packed")
	}
}

// observe returns all that an epoch says of itself and of one transaction.
func observe(in *Instances, d protocol.Digest, p protocol.Proposal) []any {
	outcome, why := in.Outcome(d)
	contests, bytes := in.ContestSizes()
	return []any{
		outcome, why, contests, bytes, in.Knows(d), in.Promised(d), in.Accepted(d), in.Judge(d, p),
		in.Close1b(protocol.Epoch{}), in.Record(protocol.Epoch{}),
	}
}
