package protocol

// A PartState is what a store knows of a part.
type PartState uint8

// The states. All but the first are final.
const (
	PartHeld      PartState = iota + 1
	PartCommitted           // applied
	PartVetoed              // not held, and it never will be
	PartForgotten           // not held, and below the store's floor
)

// A Register is the highest ballot that a participant has promised, and the highest proposal that
// it has been sent. A store should ignore a proposal below the promise, which is as if its message had been lost. To record one
// changes no outcome: it was safe in its own ballot, and the coordinator does not count it. But after a replacement it can keep a lock.
type Register struct {
	Promised, Accepted Ballot
	Outcome            Outcome // proposed in Accepted
}

// Max returns the higher promise and the higher proposal of two registers.
func (r Register) Max(other Register) Register {
	if r.Promised = Higher(r.Promised, other.Promised); r.Accepted.Less(other.Accepted) {
		r.Accepted, r.Outcome = other.Accepted, other.Outcome
	}
	return r
}

// A Record is the result of [participant.Store.Recover].
type Record struct {
	State    PartState
	Roster   Roster   // of a held part
	Register Register // likewise
}
