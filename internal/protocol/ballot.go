package protocol

import (
	"fmt"
	"slices"
)

// An Incarnation is a number that an acceptor draws at random each time it starts; see package
// membership. Incarnation 0 stands for the formatting of a founding member's disk.
type Incarnation uint64

// A Ballot numbers one attempt to choose. The zero value is ballot 0, which carries the
// participants' final votes and needs no phase 1. Every other ballot belongs to one incarnation of one
// acceptor. Its round says what it may propose; see package paxos.
type Ballot struct {
	Round uint32
	Owner Incarnation
}

// Less orders ballots.
func (b Ballot) Less(other Ballot) bool {
	return b.Round < other.Round || b.Round == other.Round && b.Owner < other.Owner
}

// IsZero reports whether b is ballot 0.
func (b Ballot) IsZero() bool { return b == Ballot{} }

func (b Ballot) String() string {
	if b.IsZero() {
		return "0"
	}
	return fmt.Sprintf("%d.%x", b.Round, uint64(b.Owner))
}

// Higher returns the higher of two ballots.
func Higher(a, b Ballot) Ballot {
	if a.Less(b) {
		return b
	}
	return a
}

// Votes holds a value for each of a transaction's Paxos instances, one per participant. The
// instances share their ballots and travel together, so "the value accepted in the highest
// ballot" is found in the same reply for all of them.
type Votes struct {
	Services []string // empty if the proposer does not know the participants
	Aborted  uint64   // bit i is set if the value for Services[i] is aborted, not prepared
	Why      Why
}

// Outcome is what follows if these values are chosen.
func (v Votes) Outcome() Outcome {
	if v.Aborted == 0 {
		return Committed
	}
	return Aborted
}

// With returns the votes, changed if need be so that they give an outcome.
func (v Votes) With(o Outcome) Votes {
	switch o {
	case v.Outcome():
		return v
	case Committed:
		return Votes{Services: v.Services}
	}
	return Votes{Services: v.Services, Aborted: ^uint64(0)}
}

// An Outcome is what became of a transaction.
type Outcome uint8

// The outcomes.
const (
	Undecided Outcome = iota
	Committed
	Aborted
	Expired
)

func (o Outcome) String() string {
	return [...]string{"undecided", "committed", "aborted", "expired"}[o]
}

// Why explains a "no", an abort or a refusal. It informs people and retries, and only
// Presumed has a part in safety.
type Why struct {
	Cause   Cause
	Service string
	Reason  string

	// Presumed marks an abort that was chosen for want of a record, which a majority of the disks may have lost,
	// and with no veto to show for it. See package dispute. It never reaches a client. In a Decision for a
	// participant it marks an abort that a replaced machine may have contradicted; see acceptor/witnesses.go.
	Presumed bool
}

// A Cause is the kind of a [Why].
type Cause uint8

// The causes. The SDK publishes those before Invalid under the same numbers.
const (
	Abandoned Cause = iota
	Declined
	Conflict
	Failed
	Timeout
	Unreachable
	Busy
	NoQuorum
	Stale
	Contended
	Invalid

	// Clients act on these, and everybody else goes by their [Cause.General].
	Paused // an operator has paused the service
	NoKey  // the service has shards, and the caller gave no key

	LastCause = NoKey
)

// General returns the cause under which this one is counted and shown. It is at most Invalid.
func (c Cause) General() Cause {
	switch c {
	case Paused:
		return Busy
	case NoKey:
		return Invalid
	}
	return c
}

func (c Cause) String() string {
	return [...]string{"abandoned", "declined", "conflict", "failed", "timeout", "unreachable",
		"busy", "no quorum", "stale", "contended", "invalid"}[c.General()]
}

// Outcome is what a sorted list says of a transaction.
func (l List) Outcome(d Digest) Outcome {
	if _, found := slices.BinarySearchFunc(l.Committed, d, Digest.Compare); found {
		return Committed
	}
	return Aborted
}

// Why is all that a sorted list can say of why a transaction has its outcome.
func (l List) Why(d Digest) Why {
	if !l.Doubtful || l.Outcome(d) == Committed {
		return Why{}
	}
	_, saved := slices.BinarySearchFunc(l.Aborted, d, Digest.Compare)
	return Why{Presumed: !saved}
}
