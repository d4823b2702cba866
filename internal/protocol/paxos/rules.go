package paxos

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// These are the acceptor's two rules, first for one transaction and then for a whole epoch. The
// caller records what they allow, and answers only once that record is on disk.

// A Verdict is an acceptor's answer to a proposal.
type Verdict uint8

// The verdicts.
const (
	Refuse Verdict = iota // it would break a promise
	Accept                // it is to be recorded
	Repeat                // it has been recorded already
)

// MayPromise reports whether a ballot is above all that was promised for a transaction.
func (in *Instances) MayPromise(d protocol.Digest, b protocol.Ballot) bool {
	return in.Promised(d).Less(b)
}

// Judge says whether a proposal for a transaction may be accepted.
func (in *Instances) Judge(d protocol.Digest, p protocol.Proposal) Verdict {
	switch accepted := in.acceptedIn(d, p.Ballot); {
	case p.Ballot.Less(in.Promised(d)):
		return Refuse
	case accepted == protocol.Undecided:
		return Accept
	case accepted != p.Votes.Outcome():
		// Ballot 0 can have a second value, but only once the transaction has aborted in a higher one:
		// a participant that has discarded its part may then veto it. For other ballots see reuse.go.
		return Refuse
	}
	return Repeat
}

// MayAcceptRun reports whether the verdict on a commit of each of some transactions in ballot 0 is sure to be Accept, with room
// for them all. That is so if nothing has happened to them, or to their epoch.
func (in *Instances) MayAcceptRun(run []protocol.Digest) bool {
	hasRoom := in.Weight()+len(run)*protocol.MaxServices/servicesPerWeight < MaxWeight
	return hasRoom && !in.ClosingBegun() && !slices.ContainsFunc(run, in.Knows)
}

// MayPromiseClosing reports whether a ballot is above all that was promised for any transaction.
func (in *Instances) MayPromiseClosing(b protocol.Ballot) bool { return in.promisedForAny().Less(b) }

// JudgeList says whether the list that is proposed in a closing ballot may be accepted.
func (in *Instances) JudgeList(b protocol.Ballot, list protocol.List) Verdict {
	switch {
	case b.Less(in.promisedForAny()):
		return Refuse
	case b != in.closingAccepted:
		return Accept
	case !slices.Equal(list.Committed, in.list.Committed):
		return Refuse // see reuse.go
	}
	return Repeat
}

// PromiseClosing records a promise for every transaction of the epoch.
func (in *Instances) PromiseClosing(b protocol.Ballot) {
	protocol.Assert(!b.Less(in.closingPromised), "a promise never falls")
	in.closingPromised = b
}

// AcceptList records a list that [Instances.JudgeList] has allowed.
func (in *Instances) AcceptList(b protocol.Ballot, list protocol.List) {
	protocol.Assert(!b.Less(in.promisedForAny()), "no list is accepted below a promise")
	in.closingPromised, in.closingAccepted, in.list = b, b, list
}

// ClosingStride is the distance between closing rounds, which puts the first of them above the
// few that any transaction has used.
const ClosingStride = 256

// HasRoundsLeft reports whether there are ballots above seen, and above all that were promised in the epoch.
// Only a faulty acceptor can use them up.
func (in *Instances) HasRoundsLeft(seen protocol.Ballot) bool {
	return protocol.Higher(seen, in.promisedForAny()).Round < 1<<32-ClosingStride
}

// NextBallot returns a ballot for a transaction that is for the given value, or open if that is Undecided; see reuse.go.
// It is above seen and all that we have promised, and is none that a closing could use.
func (in *Instances) NextBallot(d protocol.Digest, seen protocol.Ballot, owner protocol.Incarnation, value protocol.Outcome) protocol.Ballot {
	protocol.Assert(value != protocol.Expired, "only a commit or an abort is proposed")
	above := protocol.Higher(seen, in.Promised(d))
	b := protocol.Ballot{Round: above.Round + 1, Owner: owner}
	for isClosing(b) || valueOf(b) != value {
		b.Round++
	}
	protocol.Assert(above.Round < b.Round, "rounds do not wrap around")
	return b
}

// NextClosingBallot is [Instances.NextBallot] for the whole epoch.
func (in *Instances) NextClosingBallot(seen protocol.Ballot, owner protocol.Incarnation) protocol.Ballot {
	above := protocol.Higher(seen, in.promisedForAny())
	b := protocol.Ballot{Round: (above.Round/ClosingStride + 1) * ClosingStride, Owner: owner}
	protocol.Assert(above.Round < b.Round, "closing rounds do not wrap around")
	return b
}
