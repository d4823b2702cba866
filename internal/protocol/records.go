package protocol

import "time"

// Founding is the first record in the log of a member that the cluster was created with. A log
// that starts without it belongs to a member that has lost its disk.
func Founding() Message { return DiskRecord{Incarnations: []Position{{}}, Informed: true} }

// Partial is as in [Hello].
func (r DiskRecord) Partial() bool { return r.Informed == r.RecordDiffers }

// Only in the log, beside the Phase1a, Phase2a, Close1a, Close2a, Closed and Decision messages
// that the acceptor acted on.
type (
	// DiskRecord is the history of the disk that it is written on.
	DiskRecord struct {
		Incarnations []Position       // the lineage with where each incarnation's log ended, then the current incarnation
		Earlier      IncarnationRange // as in Hello
		Seen         []Position       // likewise
		Informed     bool             // likewise
		Founding     uint16           // likewise
		Uptime       time.Duration    // the sum over all incarnations: the only clock that outlives one

		// As a rule a disk has the stores' record just if it is informed, and an earlier release knows of no exception.
		RecordDiffers bool
	}

	// SeriesRecord is a series with what its keeper needs to prune it.
	SeriesRecord struct {
		Series    Series
		StoppedAt []Mark
		ClosedAt  []Mark
		Settled   []ServiceFloor
		Spilled   Ranges // open epochs whose state is in the archive
		Doubtful  Ranges // epochs whose lists are so
	}

	// EpochRecord is all of an acceptor's state for an open epoch. It replaces the epoch's earlier records.
	EpochRecord struct {
		Epoch              Epoch
		Spilled            bool // from here on the state is in the archive
		Promised, Accepted Ballot
		List               List
		Services           []string
		Transactions       []TransactionRecord
	}
)

// A TransactionRecord is one transaction in an [EpochRecord].
type TransactionRecord struct {
	Digest  Digest
	Roster  []uint32 // positions in the epoch's Services, if a commit was ever accepted
	Outcome Outcome
	Contest *Contest
}

// A Contest is the rest of an acceptor's state for a transaction that did not simply commit.
type Contest struct {
	Promised Ballot
	Accepted *Proposal // nil if nothing was accepted but a commit in ballot 0
	Why      Why       // of the outcome
}

// A ServiceFloor says that a service holds nothing below an epoch number.
type ServiceFloor struct {
	Service string
	Below   uint32
	Key     string // of the credential that said so
}

// A Position says that an incarnation's log was durable up to an index.
type Position struct {
	Incarnation Incarnation
	Index       uint64
}

// An IncarnationRange is the incarnations from First up to Last, which may wrap around. The zero value is empty.
type IncarnationRange struct{ First, Last Incarnation }

// Has reports whether an incarnation is in the range.
func (r IncarnationRange) Has(b Incarnation) bool {
	return r.First != 0 && b != 0 && b-r.First <= r.Last-r.First
}
