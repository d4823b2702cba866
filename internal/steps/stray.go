package steps

import (
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Stray is a call over HTTP or gRPC that was sent, and brought back neither receipts nor a refusal. A server without
// Keelwright may have run it, and no abort undoes that. So its try is not repeated, and its client is told.
// The zero value stands for no such call.
type Stray struct {
	Service  string
	Answered bool // by a server. Otherwise it more likely met a crash or a timeout
	Success  bool // that answer's. Otherwise it may only have been turned away
}

// A stray call reaches the client as the start of a failure's reason.
const (
	successMark    = "succeeded with no receipt: "
	answeredMark   = "answered with no receipt: "
	unansweredMark = "no answer: "
)

// NoteStray keeps the first stray call, unless a later one is more likely to have been run.
func (t *Tally) NoteStray(s Stray) {
	if t.Stray == (Stray{}) || s.Answered && !t.Stray.Answered || s.Success && !t.Stray.Success {
		t.Stray = s
	}
}

// PassOn has a handler's reply tell of the call, and give its client no cause to try again.
func (s Stray) PassOn(r *Reply) {
	if s == (Stray{}) {
		return
	}
	r.Fatal, r.Conflict = true, false
	if strayOf(r.Failure) == s {
		return
	}
	mark := unansweredMark
	if s.Success {
		mark = successMark
	} else if s.Answered {
		mark = answeredMark
	}
	r.Failure = &protocol.Why{Cause: protocol.Failed, Service: s.Service, Reason: mark + r.Failure.Reason}
}

func strayOf(why *protocol.Why) Stray {
	if why == nil || why.Cause != protocol.Failed {
		return Stray{}
	}
	success := strings.HasPrefix(why.Reason, successMark)
	if answered := success || strings.HasPrefix(why.Reason, answeredMark); answered || strings.HasPrefix(why.Reason, unansweredMark) {
		return Stray{why.Service, answered, success}
	}
	return Stray{}
}
