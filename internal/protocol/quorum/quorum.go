// Package quorum says when enough parties have answered one phase of a Paxos ballot.
//
// Paxos is safe if any two quorums share a party that remembers what it said. A group has 2F+1
// acceptors, and F of their disks may be empty, damaged or silently old, so two plain majorities
// are not enough: the members that they share may be the ones that forgot. Three kinds of
// quorum are:
//
//	wide          all 2F+1 acceptors
//	unrestarted   F+1 acceptors that have not restarted since the series opened, and one participant
//	bare          any F+1 acceptors, and all of the transaction's participants
//
// A series is the run of epochs that the transaction's id names. It records each acceptor's
// incarnation, a random number for one run of its process, from before the transaction began.
// membership.Tally.Add compares each answer with that, and paxos.Proposer.Conclude applies the rule.
//
// Each pair meets in a party that remembers:
//
//	              wide             unrestarted          bare
//	wide          every acceptor   F+1 acceptors        F+1 acceptors
//	unrestarted                    a running acceptor   a participant
//	bare                                                every participant
//
// Of F+1 acceptors at least one has a sound disk, and a running process forgets nothing. A participant's
// disk is relied on only if an acceptor's is bad; see paxos/dissent.go.
//
// Ballot 0 needs no participant's answer, so a healthy commit costs nothing extra. Its commit is
// proposed only once every participant holds its part, and those parts are the record of it that a
// bare quorum finds.
//
// The rule is the same in both phases, since a forgotten promise is as bad as a forgotten
// acceptance. Package verify/model checks it in every state of small groups.
package quorum

// Participants is how many of a transaction's participants have answered.
type Participants uint8

// The amounts. A participant whose part is final speaks for all, because its state alone shows
// that no other outcome is possible.
const (
	None Participants = iota
	Some
	All
)

// Answers is who has answered one phase of one ballot. Each acceptor is counted once.
type Answers struct {
	Size int // of the group: 2F+1

	Unrestarted int // acceptors that answered from the very incarnation that the series names
	Restarted   int // those that answered from another incarnation, and are not known to have lost anything
	Lost        int // those known to have lost writes since the series opened

	// UnknownSeries says that the series' incarnations are not known, so losses cannot be ruled out.
	UnknownSeries bool

	Participants Participants
}

// acceptors counts at most F of the lost ones, so that one more known loss makes a transaction wait
// and never makes it guess.
func (a Answers) acceptors() int { return a.Unrestarted + a.Restarted + min(a.Lost, a.Size/2) }

// Majority reports whether F+1 acceptors have answered, which is not yet a quorum.
func (a Answers) Majority() bool { return a.acceptors() > a.Size/2 }

// Wide reports whether the acceptors are a quorum without any participant. Closing an epoch needs
// this, since it decides transactions whose participants nobody knows.
func (a Answers) Wide() bool { return !a.UnknownSeries && a.acceptors() >= a.Size }

// InBallotZero reports whether the answers are a quorum in ballot 0.
func (a Answers) InBallotZero() bool { return a.Wide() || a.unrestarted() || a.bare() }

// InHigherBallot reports whether the answers are a quorum in a transaction's higher ballot.
func (a Answers) InHigherBallot() bool {
	return a.Wide() || a.unrestarted() && a.Participants >= Some || a.bare()
}

func (a Answers) unrestarted() bool { return a.Unrestarted > a.Size/2 }
func (a Answers) bare() bool        { return a.Majority() && a.Participants == All }
