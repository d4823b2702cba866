package protocol

import "time"

// Clients and services tell the acceptors what only they can see, so that an operator can ask in one place. No role of
// the protocol reads any of it, and it may be lost. journal/saying-why.md has the design.

// TelemetryWanted is an acceptor's request for [Telemetry].
type TelemetryWanted struct{}

func (TelemetryWanted) message() {}
func (Telemetry) message()       {}

// One [Telemetry] has at most so many of each, which keeps it within [MaxBodyBytes].
const (
	MaxTriesTold     = 8
	MaxFailuresTold  = 256
	MaxUnappliedTold = 50
)

// Telemetry is one report.
type Telemetry struct {
	// From a client, since its last report. It may leave tries out, but counts every one that no coordinator took up.
	Tries    []Try
	Failures []Failures
	// And how many pieces of work have ended with no commit, after all their tries. Failed includes unknown outcomes.
	Declined, Failed uint64

	// From a service, in place of its last report.
	Unapplied      []Unapplied // the oldest
	UnappliedTotal uint32
	StoreError     string   // if the store could not say what it holds, or takes no new work
	Restored       []string // the services whose store has been restored, and whose books are not whole yet
}

// A Try is one attempt at a transaction, as its client or its coordinator saw it.
type Try struct {
	ID      ID      // zero if no coordinator took it up
	Outcome Outcome // Undecided if the client stopped waiting
	Why     Why
	Key     []byte
	Client  string // the name of the client that told of it, or empty if the coordinator did
	Retries uint8  // how many tries came before it

	Took     time.Duration // from the start of the first of those
	Stages   [TryStages]time.Duration
	Services []string
	Times    []time.Duration // for each service, that of its calls if a client tells, and otherwise of its vote
}

// A TryStage is a part of a try's time. What they leave over was spent in the client's own code.
type TryStage uint8

// The stages, in order.
const (
	EarlierTries TryStage = iota // with the pauses between them
	Queued                       // in the client, for room or for its turn at a row
	Calling                      // with at least one call of a service unanswered
	Deciding                     // from the submission to the outcome
	Concluding                   // asking services for results, or whether they have applied their parts
	TryStages
)

// Failures counts the tries that failed in one way.
type Failures struct {
	Service string
	Cause   Cause
	Count   uint64
}

// Unapplied is a part that keeps its locks although its transaction is decided.
type Unapplied struct {
	Part
	Outcome Outcome       // Expired if it waits for an operator
	Age     time.Duration // since this replica took it up
	Error   string        // the store's last, or empty if that has not answered
}
