package protocol

// Retraction comes from a process that has been told of an abort, and whose store has yet to discard the part.
// The acceptors may have lost that abort since.
type Retraction struct{ Part }

func (Retraction) message() {}
