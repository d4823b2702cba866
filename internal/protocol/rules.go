package protocol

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

// mayPromise reports whether a ballot is above all that was promised for a transaction.
func (in *instances) mayPromise(d Digest, b Ballot) bool { return in.promised(d).Less(b) }

// judge says whether a proposal for a transaction may be accepted.
func (in *instances) judge(d Digest, p Proposal) Verdict {
	switch accepted := in.acceptedIn(d, p.Ballot); {
	case p.Ballot.Less(in.promised(d)):
		return Refuse
	case accepted == Undecided:
		return Accept
	case accepted != p.Votes.Outcome():
		// Ballot 0 can have a second value, but only once the transaction has aborted in a higher one:
		// a participant that has discarded its part may then veto it.
		return Refuse
	}
	return Repeat
}

// mayPromiseClosing reports whether a ballot is above all that was promised for any transaction.
func (in *instances) mayPromiseClosing(b Ballot) bool { return in.promisedForAny().Less(b) }

// judgeList says whether the list that is proposed in a closing ballot may be accepted.
func (in *instances) judgeList(b Ballot) Verdict {
	switch {
	case b.Less(in.promisedForAny()):
		return Refuse
	case b == in.listed:
		return Repeat
	}
	return Accept
}

// promiseClosing records a promise for every transaction of the epoch.
func (in *instances) promiseClosing(b Ballot) {
	assert(!b.Less(in.seal), "a promise never falls")
	in.seal = b
}

// acceptList records a list that [instances.judgeList] has allowed.
func (in *instances) acceptList(b Ballot, list List) {
	assert(!b.Less(in.promisedForAny()), "no list is accepted below a promise")
	in.seal, in.listed, in.list = b, b, list
}

// closingStride is the distance between closing rounds, which puts the first of them above the
// few that any transaction has used.
const closingStride = 256

// nextBallot returns a ballot for a transaction that is above seen, and that its owner has never
// used, provided that the owner promises each of its ballots before it sends it. It is none that a
// closing could use.
func (in *instances) nextBallot(d Digest, seen Ballot, owner Boot) Ballot {
	above := higher(seen, in.promised(d))
	b := Ballot{above.Round + 1, owner}
	if b.Round%closingStride == 0 {
		b.Round++
	}
	assert(above.Round < b.Round, "rounds do not wrap around")
	return b
}

// nextClosingBallot is [instances.nextBallot] for the whole epoch.
func (in *instances) nextClosingBallot(seen Ballot, owner Boot) Ballot {
	above := higher(seen, in.promisedForAny())
	b := Ballot{(above.Round/closingStride + 1) * closingStride, owner}
	assert(above.Round < b.Round, "closing rounds do not wrap around")
	return b
}
