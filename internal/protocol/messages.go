package protocol

import "time"

// A Message is something that one machine tells another, or that an acceptor writes in its log.
// Its slices are never changed once it is sent.
type Message interface{ message() }

// Between clients or participants and acceptors.
type (
	// Submit asks an acceptor to coordinate a transaction.
	Submit struct {
		ID      ID
		Nonce   Nonce
		Ops     []Op
		Retries uint8         // earlier transactions that tried the same work
		Age     time.Duration // how long the client has waited; it counts against the vote deadline
		Again   bool          // another copy may be under way, so this one must not be refused
		Span    *Span
	}

	// Refusal answers a Submit, and promises that this copy of it had no effect.
	Refusal struct {
		ID         ID
		Why        Why
		RetryAfter time.Duration
	}

	// Prepare asks a participant for its vote.
	Prepare struct {
		ID      ID
		Op      Op
		Retries uint8
		Span    *Span
	}

	// Vote answers a Prepare. "Prepared" is the participant's proposal in ballot 0. A "no" is
	// no proposal, because a restart or a second replica could contradict it: it only asks the
	// coordinator to abort in a higher ballot.
	Vote struct {
		ID       ID
		Service  string
		Prepared bool
		Cause    Cause
		Reason   string
	}

	// Ask requests a Decision, and the recovery of the transaction if nobody is driving it.
	Ask struct{ ID ID }

	// Decision reports a saved outcome. It is a fact, so one acceptor's word is enough.
	Decision struct {
		ID      ID
		Outcome Outcome
		Why     Why
	}

	// Notice says whether an acceptor can decide now, and in which epoch to mint new ids.
	Notice struct {
		Version uint64 // the link does not keep order
		Serving bool
		Epoch   Epoch // zero if its group takes no new transactions
	}

	// Floors tells a participant that each series is closed below the given epoch.
	Floors struct{ Below []Epoch }

	// Settled is a participant's word that its store durably holds nothing below these epochs.
	Settled struct{ Below []Epoch }

	// Leaving asks for no new transactions on this session.
	Leaving struct{}

	// Ping gives the link something to have acknowledged, so that it notices a dead peer.
	Ping struct{}

	// Witness reports how far acceptors' logs are known to have been synced.
	Witness struct{ Positions []Position }
)

func (m *Submit) payloadBytes() (n int) {
	for _, op := range m.Ops {
		n += len(op.Payload)
	}
	return n
}

// A Span is a client's W3C trace context, or nil. It is only passed on to the participants: the id
// does not cover it, and nobody saves it.
type Span struct {
	TraceID [16]byte
	SpanID  [8]byte
	Flags   uint8
	State   string
}

// Between acceptors: Paxos for one transaction.
type (
	// Phase1a asks for a promise to accept nothing below Ballot. Ballot 0 promises nothing, and
	// so serves to ask how things stand.
	Phase1a struct {
		ID     ID
		Ballot Ballot
	}

	// Phase1b is an acceptor's state. It answers a Phase1a, and a Phase2a that came too late.
	Phase1b struct {
		ID       ID
		Promised Ballot
		Accepted *Proposal
		Sealed   bool // the epoch is being closed, which outranks every ballot here
		Driving  bool // the sender is coordinating the transaction, and expects to finish
	}

	// Phase2a proposes values.
	Phase2a struct {
		ID ID
		Proposal
	}

	// Phase2b says that the proposal in Ballot is on the sender's disk.
	Phase2b struct {
		ID     ID
		Ballot Ballot
	}
)

// A Proposal is the values put forward in one ballot.
type Proposal struct {
	Ballot Ballot
	Votes  Votes
}

// Between acceptors: Paxos for a whole epoch.
type (
	// Close1a seals an epoch against every per-transaction ballot, and every lower closing one.
	Close1a struct {
		Epoch  Epoch
		Ballot Ballot
	}

	// Close1b answers a Close1a, and a Close2a that came too late. With no list accepted, it
	// carries what was accepted for each transaction.
	Close1b struct {
		Epoch     Epoch
		Promised  Ballot
		Accepted  Ballot // zero if none
		List      List   // the accepted list; or else the transactions accepted in ballot 0
		Contested []Contested
	}

	// Close2a proposes a list.
	Close2a struct {
		Epoch  Epoch
		Ballot Ballot
		List   List
	}

	// Close2b says that the list proposed in Ballot is on the sender's disk.
	Close2b struct {
		Epoch  Epoch
		Ballot Ballot
	}

	// Fetch asks for a Closed.
	Fetch struct{ Epoch Epoch }

	// Closed carries a chosen list. It is a fact.
	Closed struct {
		Epoch Epoch
		List  List
	}
)

// A List says of an epoch: these transactions committed, and all others aborted.
type List struct {
	Committed []Digest // sorted, once proposed
	Services  []string // at least every service that has a part in one of them
}

// Contested is a transaction's value that was accepted in a ballot above 0.
type Contested struct {
	Digest  Digest
	Ballot  Ballot
	Outcome Outcome
}

// Between acceptors: who is there, and which epochs exist.
type (
	// Standing introduces a boot, and says what its disk is worth.
	Standing struct {
		Version uint64
		Boot    Boot
		Lineage []Boot // earlier boots, none of whose writes are known to be lost
		Vouched bool   // witnesses have had their time to contradict the lineage
		Stalled bool   // the disk has stopped answering
	}

	// Series is what an acceptor knows of a series. Every field but Missing only ever grows.
	Series struct {
		ID      SeriesID
		Seats   []Boot // for each member, its latest boot known to the opener
		Reach   uint32 // no epoch from here on exists yet
		Current uint32 // ids are no longer minted below this epoch
		Expired uint32 // clients are no longer told outcomes below this epoch
		Closed  Ranges // epochs for which the sender has stopped being an acceptor
		Dropped Ranges // those whose list nobody needs any more
		Missing Ranges // those whose list the sender has lost
	}

	// Extend asks an acceptor to save a series and its reach.
	Extend struct{ Series Series }

	// Extended answers an Extend.
	Extended struct {
		Series SeriesID
		Reach  uint32
	}
)

// Only in the log, beside the Phase1a, Phase2a, Close1a, Close2a, Closed and Witness messages
// that the acceptor acted on.
type (
	// DiskRecord is the history of the disk that it is written on.
	DiskRecord struct {
		Boots  []Position    // the lineage with where each boot's log ended, then the current boot
		Lost   []Boot        // boots already known to have lost writes
		Uptime time.Duration // the sum over all boots: the only clock that outlives one
	}

	// SeriesRecord is a series with what its keeper needs to prune it.
	SeriesRecord struct {
		Series    Series
		StoppedAt []Mark
		ClosedAt  []Mark
		Settled   []ServiceFloor
	}
)

// A ServiceFloor says that a service holds nothing below an epoch number.
type ServiceFloor struct {
	Service string
	Below   uint32
}

func (Submit) message()       {}
func (Refusal) message()      {}
func (Prepare) message()      {}
func (Vote) message()         {}
func (Ask) message()          {}
func (Decision) message()     {}
func (Notice) message()       {}
func (Floors) message()       {}
func (Settled) message()      {}
func (Leaving) message()      {}
func (Ping) message()         {}
func (Witness) message()      {}
func (Phase1a) message()      {}
func (Phase1b) message()      {}
func (Phase2a) message()      {}
func (Phase2b) message()      {}
func (Close1a) message()      {}
func (Close1b) message()      {}
func (Close2a) message()      {}
func (Close2b) message()      {}
func (Fetch) message()        {}
func (Closed) message()       {}
func (Standing) message()     {}
func (Series) message()       {}
func (Extend) message()       {}
func (Extended) message()     {}
func (DiskRecord) message()   {}
func (SeriesRecord) message() {}
