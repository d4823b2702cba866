package protocol

// retracted is the reason that tells a retraction from the ordinary "no" of a part that was abandoned.
const retracted = "aborted, and still held"

// Retraction is the vote of a process that has been told of an abort, and whose store has yet to discard the part.
// The acceptors may have lost that abort since. To an earlier release it is a late "no".
func Retraction(part Part) Vote {
	return Vote{ID: part.ID, Service: part.Service, Cause: Abandoned, Reason: retracted}
}

// IsRetraction reports whether v was made by [Retraction].
func (v Vote) IsRetraction() bool { return v.Cause == Abandoned && v.Reason == retracted }
