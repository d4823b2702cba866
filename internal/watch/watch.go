// Package watch is what an application sees of its own transactions: OpenTelemetry spans, and the events that package
// kwprom counts. While nobody watches, it costs a look in the context and an atomic read. See journal/watching.md.
package watch

import (
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An Ending is how a transaction, a try, a call or a vote has ended.
type Ending struct {
	Outcome protocol.Outcome // Committed if it succeeded, and Undecided if its caller stopped waiting
	Why     protocol.Why     // unless it succeeded
}

// EndingOf takes a failure, or nil for success.
func EndingOf(why *protocol.Why) Ending {
	if why == nil {
		return Ending{Outcome: protocol.Committed}
	}
	return Ending{protocol.Aborted, *why}
}

// The values of [Ending.Result].
const (
	OK       = "ok"
	Declined = "declined"
	Failed   = "failed"
	Unknown  = "unknown"
)

// Result keeps a decline, which is the application's own answer, apart from every fault.
func (e Ending) Result() string {
	switch {
	case e.Outcome == protocol.Committed:
		return OK
	case e.Outcome == protocol.Undecided:
		return Unknown
	case e.Why.Cause == protocol.Declined:
		return Declined
	}
	return Failed
}

// Cause is as in the acceptors' metrics, and empty after success.
func (e Ending) Cause() string {
	if e.Outcome == protocol.Committed {
		return ""
	}
	return strings.ReplaceAll(e.Why.Cause.General().String(), " ", "_")
}

// A Client is told of a client's work, concurrently and on the commit path.
type Client interface {
	Tried(Ending)
	Ended(_ Ending, took time.Duration) // one call of Commit, Exec, Run, Go or Submit
}

// A Service is likewise told of a participant's.
type Service interface {
	Called(service string, _ Ending) // by a step or a joined call
	Voted(service string, _ Ending)
	Applied(service string, _ protocol.Outcome)
}

// A Replica is a participant at one moment.
type Replica struct {
	Ready    bool
	OpenWork int    // that has had a call, and has not been prepared or given up
	Stuck    int    // see the root package's Trace
	Lost     uint64 // likewise, since it started
}
