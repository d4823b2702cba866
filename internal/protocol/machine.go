package protocol

import (
	"math"
	"time"
)

// Time is monotonic time since any origin. No wall clock is involved anywhere.
type Time = time.Duration

// Never is the time of something that is not scheduled.
const Never Time = math.MaxInt64

// A Peer names one session with another process. It is never 0, and is not used again for 250
// million sessions.
type Peer uint32

// A Role is what a peer's credential allows it to be.
type Role uint8

// The roles.
const (
	RoleAcceptor Role = iota + 1
	RoleParticipant
	RoleClient
)

// An Identity is who a peer has proved to be.
type Identity struct {
	Role     Role
	Version  Version  // that the session's handshake agreed on, or 0 for the latest; see [Identity.Speaks]
	Member   Member   // of an acceptor
	Services []string // those that a participant serves, or that a client may address (none: all)

	// A client's or participant's credential. Sessions that agree in both share one account.
	Holder string // its role and name
	Key    string // by which it can be revoked: its key, and then any term

	LookupsOnly bool // an operator, who may pause a service but send it no work

	Group      GroupID // of an acceptor
	Generation uint64  // of an acceptor's machine; see [Host]
}

// A Machine is a [client.Client], a [participant.Participant] or an [acceptor.Acceptor], as the network sees it.
type Machine interface {
	Connected(now Time, p Peer, who Identity)
	Disconnected(now Time, p Peer)
	// Suspected says that p has stopped acknowledging what it is sent, or has begun again.
	Suspected(now Time, p Peer, suspect bool)
	Receive(now Time, from Peer, m Message)
	// Tick is called after every batch of other calls, and again at the time that it returns.
	Tick(now Time) (next Time)
}

// A Network carries a machine's messages. None of its methods calls back into the machine.
type Network interface {
	Send(to Peer, m Message)
	RoundTrip(Peer) time.Duration
	// Distance is the round trip when nothing is queued.
	Distance(Peer) time.Duration
	// Behind is how long the oldest message for a peer has been waiting in queues.
	Behind(now Time, p Peer) time.Duration
}

// A [Message] is garbage once it has been used. These optional interfaces spare that for the messages of
// every part. Each method does what Receive or Send would. journal/a-shorter-path.md has the gain.
type (
	// A PartReceiver is a [Machine].
	PartReceiver interface {
		ReceivePrepare(now Time, from Peer, m Prepare)
		ReceiveDecision(now Time, from Peer, m Decision)
	}
	// A VoteSender is a [Network].
	VoteSender interface{ SendVote(to Peer, m Vote) }

	// A VoteReceiver is a [Machine].
	VoteReceiver interface {
		ReceiveVote(now Time, from Peer, m Vote)
	}
	// A PrepareSender is a [Network].
	PrepareSender interface{ SendPrepare(to Peer, m Prepare) }
)

// Assert stops the process rather than let it go on from a state that should be impossible.
func Assert(holds bool, invariant string) {
	if !holds {
		panic("protocol: invariant broken: " + invariant)
	}
}
