package protocol

// WhyGivenUp explains an abort that an operator has asked for.
var WhyGivenUp = Why{Cause: Timeout, Reason: "an operator gave up waiting"}

// Public returns as much of the explanation as an acceptor may save, or show to an operator. A decline's reason is meant
// to be read. That of any other failure is the text of some error, which may quote a payload, and so is only for the client.
func (w Why) Public() Why {
	ownWords := w.Cause.General() == Invalid || w.Cause == Abandoned ||
		w.Reason == WhyGivenUp.Reason || w.Reason == WhyPaused("").Reason
	if w.Cause != Declined && !ownWords {
		w.Reason = ""
	}
	return w
}

// StoreIsDown is the reason, with the cause [Unreachable], for refusing the work of a service whose process runs on.
const StoreIsDown = "its store does not answer"
