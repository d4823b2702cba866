package protocol

// A Finding is something that an acceptor keeps about a transaction beside its ballots, because an operator may
// have to act on it. It is no decision. It is a record of the log, too.
type Finding struct {
	ID   ID
	Kind FindingKind

	// Who disputes the abort, and with the key of which credential. A told abort's Key stands for the credential that asked.
	Service, Key string

	By AcceptorID // who has agreed, retired, or told any abort of an epoch
}

// A FindingKind says what was found.
type FindingKind uint8

// The kinds.
const (
	AbortDisputed FindingKind = iota + 1 // a service says that it has applied what is presumed to have aborted
	AbortTold                            // somebody may have been told of that abort, so it stands
	AnyAbortTold                         // the same may be so of any in the epoch, and the id has no digest; only builds up to 28b0bb78 make these
	ForcedCommit                         // an operator has had the participants told so
	ForcedAbort
	CommitAgreed  // an operator wants a presumed abort committed, and one acceptor will no longer tell that abort
	MemberRetired // one acceptor knows that its group has retired, and tells no more presumed aborts; there is no id
)

type (
	// Findings is the next few of the sender's findings, for its own group or its successor.
	Findings struct {
		All  []Finding
		UpTo uint64 // how far the sender has got, in its own numbering
		Last bool   // it has no more
	}

	// FindingsSaved answers a Findings once those are on disk.
	FindingsSaved struct{ UpTo uint64 }
)

type (
	// Question asks a participant whether it has applied a part. It may have had none in that transaction.
	Question struct{ Part }

	// Testimony answers a Question. Only "applied" shows anything. It is also said of a commit that has yet to be applied.
	Testimony struct {
		Part
		Applied bool
	}
)

func (Question) message()      {}
func (Testimony) message()     {}
func (Finding) message()       {}
func (Findings) message()      {}
func (FindingsSaved) message() {}
