package steps

import (
	"regexp"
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

// A stray call reaches the client as the start of a failure's reason, which services of every release pass on.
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
	return unmarkedStray(why.Reason)
}

// A handler of 9d016a19 marks no reason, but has these words for a stray call. They end with what came back.
var (
	noReceipt = regexp.MustCompile(`(?s)(\S+) sent no receipt(?: of its own)?, so the transaction will not commit(?:.*?so that it joins\): (?:status )?(.*))?`)
	lost      = regexp.MustCompile(`^(50[234]\b|rpc error: code = (Unav|Dead|Canc))`)
	failed    = regexp.MustCompile(`^([45]\d\d\b|rpc error: )`)
	succeeded = regexp.MustCompile(`^(\d\d\d\b|the call succeeded|a response with no|$)`)
)

func unmarkedStray(reason string) Stray {
	words := noReceipt.FindStringSubmatch(reason)
	if words == nil {
		return Stray{}
	}
	switch service, answer := words[1], words[2]; {
	case lost.MatchString(answer):
		return Stray{Service: service}
	case failed.MatchString(answer):
		return Stray{Service: service, Answered: true}
	default:
		cutTooSoon := len(reason) == protocol.MaxReasonBytes && len(answer) < len("the call succeeded")
		success := cutTooSoon || succeeded.MatchString(answer)
		return Stray{service, success, success}
	}
}
