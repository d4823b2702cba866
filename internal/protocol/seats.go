package protocol

import "slices"

// An even group gives the seat of a member that has gone to a spare. The result is a [Host] of the next generation, as
// after an operator's replacement. The low half of a generation orders the machines that are named at once. An operator's
// is drawn at random and has its top bit set. The group's is the [Holder], so a layout of any version says who has the seat.

// A Holder tells apart the machines that a group may give a seat to. It follows from a machine's credential.
type Holder uint32

// MaxHolder keeps a holder below the low half of an operator's generation.
const MaxHolder Holder = 1<<28 - 1

// Holder is the machine that the group itself has given the seat to, if it has.
func (h Host) Holder() (_ Holder, given bool) {
	return Holder(h.Generation), h.Generation>>32 > 0 && Holder(h.Generation) <= MaxHolder
}

// Given reports whether the group has given the seat, and not an operator.
func (h Host) Given() bool {
	_, given := h.Holder()
	return given
}

// SeatOf finds the seat that the group has given to a machine.
func (g Group) SeatOf(machine Holder) (Member, bool) {
	i := slices.IndexFunc(g.Hosts, func(h Host) bool { return h.Given() && Holder(h.Generation) == machine })
	return Member(i), i >= 0
}

// A Spare is a machine that waits for a seat.
type Spare struct {
	Holder        Holder
	Name          string // of its credential, for operators
	Address, Zone string
}

// A SeatChange names the next machine in one seat.
type SeatChange struct {
	Seat Member
	Host Host
}

// Give returns the change that puts a spare in a seat.
func (g Group) Give(seat Member, to Spare) SeatChange {
	return SeatChange{seat, Host{to.Address, to.Zone, (g.Hosts[seat].Generation>>32+1)<<32 | uint64(to.Holder)}}
}

// With returns the group after a change.
func (g Group) With(c SeatChange) Group {
	g.Hosts = slices.Clone(g.Hosts)
	g.Hosts[c.Seat] = c.Host
	return g
}

// The members choose each change by Paxos. Its turn is the group's number of replacements before it.
type (
	// SeatBallot asks for a promise, or that a change be accepted.
	SeatBallot struct {
		Turn      uint16
		Ballot    Ballot
		Change    SeatChange // in phase 1, the one that its leader wants
		Accept    bool       // it is phase 2
		Finishing bool       // its leader has accepted that change, so it may have been chosen
	}

	// SeatVote answers both phases, and is also the log's record of them.
	SeatVote struct {
		Turn               uint16
		Promised, Accepted Ballot
		Change             SeatChange // that was accepted
	}
)

func (SeatBallot) message() {}
func (SeatVote) message()   {}
