// Package admin is an acceptor's API for operators, and its client.
//
// It is JSON over HTTPS, on the TCP port that has the number of the acceptor's UDP port, and it
// answers only a certificate with the admin role:
//
//	GET /v1/status             a [Status]
//	GET /v1/pending/{age}      what has been [Pending] for at least an age, such as 100ms
//	GET /v1/recent             the [Recent] transactions; its query is a [Filter]
//	GET /v1/epochs/{service}   the [Epochs]
//	GET /v1/commits/{service}/{series}/{from}  a service's [Commits]
//	GET /v1/tx/{id}            a [Transaction]
//	POST /v1/tx/{id}/give-up   stops waiting for its votes
//	POST /v1/tx/{id}/force/{o} tells the services that an undecidable one "committed" or "aborted"
//	GET /v1/groups             the [Groups]
//	POST /v1/groups            merges in [Groups], and answers with the result once that is on disk
//	GET /v1/trust              the [Trust]
//	POST /v1/trust             takes a signed trust list, and answers with the [Trust] once that is on disk
//
// A spare has one path of its own; see spares.go.
package admin

import (
	"context"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Source is the acceptor behind the API. Its methods are called concurrently.
type Source interface {
	Status(ctx context.Context) (Status, error)
	Transaction(ctx context.Context, id [protocol.IDBytes]byte) (Transaction, error)
	Pending(ctx context.Context, atLeast time.Duration) (Pending, error)
	Recent(Filter) Recent
	Epochs(ctx context.Context, service string) (Epochs, error)
	Commits(service string, from protocol.Epoch) (Commits, error)
	GiveUp(ctx context.Context, id [protocol.IDBytes]byte) error
	Force(ctx context.Context, id [protocol.IDBytes]byte, commit bool) error
	Layout(ctx context.Context) (protocol.Layout, error)
	Amend(ctx context.Context, change protocol.Layout) (protocol.Layout, error)
	// Trust returns once the keyring's list is on disk.
	Trust(ctx context.Context) (Trust, error)
}

// Status is one acceptor's view of itself and of the cluster. Its counters start with its incarnation.
type Status struct {
	Acceptor    uint16 `json:"acceptor"`
	Version     string `json:"version"` // as `keelwright version` prints it
	Commit      string `json:"commit,omitempty"`
	Incarnation string `json:"boot"`
	Serving     bool   `json:"serving"` // it can decide, and takes new transactions if its group is active
	// Disk is "ok", "waiting for its peers", "lost earlier state", "lost recent writes", or the failure.
	Disk     string    `json:"disk"`
	Epoch    string    `json:"epoch"` // where its clients mint ids now
	Peers    []Peer    `json:"peers"`
	Services []Service `json:"services"`
	// GoneStores are the names of stores whose service has been revoked, or has never connected to this acceptor.
	GoneStores []string `json:"gone_stores,omitempty"`

	// Groups are those that it knows of. The API has a path of its own for them.
	Groups Groups `json:"-"`

	Seats   *Seats   `json:"seats,omitempty"` // of an even group
	Standby *Standby `json:"-"`               // set, with nothing else but its group, by a machine that has no seat

	// OverTCP counts the sessions that are on TCP, by the holder of their credential.
	OverTCP map[string]int `json:"over_tcp,omitempty"`

	Clients      int `json:"clients"`
	InFlight     int `json:"in_flight"`
	OpenEpochs   int `json:"open_epochs"`
	MissingLists int `json:"missing_lists"` // lists that it has yet to copy or see closed; at least 1 until its peers have said what it lacks

	// SpareBytes is the free space beyond its reserve, if that is known. Below zero, the disk is low on space.
	SpareBytes *int64 `json:"spare_bytes,omitempty"`

	// CatchingUp says that it is copying lists or closing epochs from before a restart, and needs nobody else for that.
	CatchingUp bool `json:"catching_up"`
	// Recovering says that lists are missing because its disk is known to have lost writes, and not only for a restart.
	Recovering bool `json:"recovering"`
	// LostEpochs can never close, because a majority of their disks were lost.
	LostEpochs int `json:"lost_epochs,omitempty"`
	// EpochsBeforeRestart are still open, and older than some member's last start. They count as missing.
	EpochsBeforeRestart int `json:"epochs_before_restart"`

	// AnyGroupSize says that it takes groups of other sizes than its own. Earlier releases do not say so.
	AnyGroupSize bool `json:"any_group_size"`

	// Its settings, which a new acceptor copies.
	Retention    time.Duration `json:"retention_ns"`
	VoteDeadline time.Duration `json:"vote_deadline_ns"`

	// What is left to do while its group is retiring.
	InDoubtInLostEpochs int `json:"in_doubt_in_lost_epochs,omitempty"`
	EpochsToClose       int `json:"epochs_to_close,omitempty"`
	ListsToHandOver     int `json:"lists_to_hand_over,omitempty"`

	// Unconfirmed are the acceptors that its group answers for, and that may not know that they have retired.
	Unconfirmed []protocol.AcceptorID `json:"unconfirmed_retirements,omitempty"`

	Committed uint64 `json:"committed"`
	Aborted   uint64 `json:"aborted"`
	Refused   uint64 `json:"refused"`
	Ballots   uint64 `json:"ballots"` // begun above ballot 0

	// AcceptedDirectly counts the outcomes that it accepted on the four-hop path, which only long links turn on.
	AcceptedDirectly uint64 `json:"accepted_directly,omitempty"`

	Aborts   map[string]uint64 `json:"aborts,omitempty"` // by cause
	Refusals map[string]uint64 `json:"refusals,omitempty"`
	Oldest   time.Duration     `json:"oldest_ns"` // the age of the oldest transaction in flight
	Wait     Histogram         `json:"wait"`      // from admitting a transaction until its outcome is saved
	Sync     Histogram         `json:"sync"`
	Link     Link              `json:"link"`
	Busy     Busy              `json:"busy"`

	// FailedTries is as a [Service]'s, for the tries that name none.
	FailedTries   map[string]uint64 `json:"failed_tries,omitempty"`
	GivenUp       GivenUp           `json:"given_up,omitzero"`
	CannotConnect []Rejected        `json:"cannot_connect,omitempty"`

	Rejected  Rejections `json:"rejected"`
	Offenders []Offender `json:"offenders,omitempty"` // the worst few
}

// GivenUp counts the work that clients have ended with no commit, after all its tries. Each tells one acceptor.
type GivenUp struct {
	Declined uint64 `json:"declined"`
	Failed   uint64 `json:"failed"` // or its outcome was unknown
}

// The values of [Status.Disk] for a disk that works.
const (
	DiskOK      = "ok"
	DiskJoining = "waiting for its peers"
	DiskOld     = "lost recent writes"
	DiskLost    = "lost earlier state" // it knows that it has lost writes
)

// Rejected is a peer that was turned away in the last minute. Its name is the one that it claimed.
type Rejected struct {
	Holder string `json:"holder"`
	Reason string `json:"reason"`
}

// A Peer is another acceptor.
type Peer struct {
	ID        uint16        `json:"id"`
	Reachable bool          `json:"reachable"`
	RTT       time.Duration `json:"rtt_ns"`
}

// A Service is what one acceptor knows of a service.
type Service struct {
	Name      string `json:"name"`
	Connected bool   `json:"connected"`
	Slow      bool   `json:"slow,omitempty"` // it is asked before the others in a transaction
	InFlight  int    `json:"in_flight,omitempty"`
	Limit     int    `json:"limit,omitempty"`

	Latency     time.Duration `json:"latency_ns,omitempty"`   // expected of its next vote
	Votes       uint64        `json:"votes,omitempty"`        // prepared
	VoteSeconds float64       `json:"vote_seconds,omitempty"` // how long those took, in all
	Aborts      uint64        `json:"aborts,omitempty"`       // that it caused
	Refusals    uint64        `json:"refusals,omitempty"`
	KeptLists   int           `json:"kept_lists,omitempty"` // past retention, because it has not settled them

	Revoked         bool          `json:"revoked,omitempty"`     // as a holder, so it will not return
	Absence         string        `json:"absence,omitempty"`     // why it is not connected
	StoreError      string        `json:"store_error,omitempty"` // why a replica's store does not answer, or takes no work
	Restored        bool          `json:"restored,omitempty"`    // and its store may still lack commits
	OldestUnapplied time.Duration `json:"oldest_unapplied_ns,omitempty"`
	// FailedTries counts, by cause, the tries that it failed before any coordinator took them up. Each client tells one
	// acceptor, and these count from the process's start.
	FailedTries map[string]uint64 `json:"failed_tries,omitempty"`
}

// Transaction is what one acceptor knows of a transaction. While the epoch is open only the
// coordinator knows the outcome, and an acceptor that knows nothing is no sign of an abort.
type Transaction struct {
	// Outcome is "committed", "aborted" or "expired", or empty if this acceptor does not know.
	Outcome string `json:"outcome,omitempty"`
	// Epoch is "open", "closing", "closed", "expired" or "unknown".
	Epoch string `json:"epoch"`
	// Promised and Accepted are ballots, or empty if there is none.
	Promised     string    `json:"promised,omitempty"`
	Accepted     string    `json:"accepted,omitempty"`
	Votes        []Vote    `json:"votes,omitempty"`
	Coordinating bool      `json:"coordinating"`
	Progress     *Progress `json:"progress,omitempty"` // while coordinating
	// Undecidable means that a majority of the disks that could have saved its outcome are lost, that its
	// abort is only presumed, or that it has expired.
	Undecidable bool `json:"undecidable,omitempty"`
	// Forced is the outcome that an operator has had this acceptor tell the services, if any.
	Forced string `json:"forced,omitempty"`
	// Cause, Service and Reason explain an abort.
	Cause   string `json:"cause,omitempty"`
	Service string `json:"service,omitempty"`
	Reason  string `json:"reason,omitempty"`
}

// A Vote is one service's instance of Paxos.
type Vote struct {
	Service string `json:"service"`
	Vote    string `json:"vote"` // "prepared", "aborted" or "waiting"
}
