package client

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// This file sends a client's [protocol.Telemetry]. A report leaves in a turn that is being taken anyway, so only
// a quiet client wakes for one.

// maxUntoldTries bounds what a client keeps while no acceptor has room for a report.
const maxUntoldTries = 1024

// untoldTries is what a client has yet to report.
type untoldTries struct {
	timed  atomic.Bool   // a timer will set due
	due    atomic.Bool   // the next turn reports
	noRoom atomic.Uint64 // an overloaded client refuses millions a second, so those take no lock

	declined, failed atomic.Uint64 // see [protocol.Telemetry]

	mu       sync.Mutex
	tries    []protocol.Try
	failures []protocol.Failures
}

// NoteTry has an acceptor told of a try, whose slices must not change afterwards.
func (c *Conn) NoteTry(t *protocol.Try) {
	u := &c.untold
	u.mu.Lock()
	if t.ID == (protocol.ID{}) {
		u.count(t.Why, 1)
	}
	if len(u.tries) < maxUntoldTries {
		u.tries = append(u.tries, *t)
	}
	if len(u.tries) == protocol.MaxTriesTold {
		u.due.Store(true)
	}
	u.mu.Unlock()
	c.tellSoon()
}

// NoteNoRoom counts a try that was refused for lack of room before it had done anything.
func (c *Conn) NoteNoRoom() {
	c.untold.noRoom.Add(1)
	c.tellSoon()
}

// NoteGivenUp counts a piece of work that has ended with no commit, after all its tries.
func (c *Conn) NoteGivenUp(declined bool) {
	if declined {
		c.untold.declined.Add(1)
	} else {
		c.untold.failed.Add(1)
	}
	c.tellSoon()
}

func (c *Conn) tellSoon() {
	if u := &c.untold; !u.timed.Load() && c.runner != nil && !u.timed.Swap(true) {
		time.AfterFunc(api.TelemetryInterval, func() {
			u.timed.Store(false)
			u.due.Store(true)
			c.runner.Wake()
		})
	}
}

// count keeps the last places for failures without a service, so that each cause always has one.
func (u *untoldTries) count(why protocol.Why, n uint64) {
	i := slices.IndexFunc(u.failures, func(f protocol.Failures) bool { return f.Cause == why.Cause && f.Service == why.Service })
	switch {
	case i >= 0:
		u.failures[i].Count += n
	case why.Service == "" || len(u.failures) < protocol.MaxFailuresTold/2 && pki.CheckServiceName(why.Service) == nil:
		u.failures = append(u.failures, protocol.Failures{Service: why.Service, Cause: why.Cause, Count: n})
	default:
		u.count(protocol.Why{Cause: why.Cause}, n)
	}
}

// tellTries is called in each turn.
func (c *Conn) tellTries(now protocol.Time) {
	u := &c.untold
	if !u.due.Load() {
		return
	}
	u.due.Store(false)
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.tries) == 0 && u.noRoom.Load()+u.declined.Load()+u.failed.Load() == 0 {
		return
	}
	to, ok := c.caller.Listener(now)
	if !ok {
		c.tellSoon()
		return
	}
	if n := u.noRoom.Swap(0); n > 0 {
		why := protocol.Why{Cause: protocol.Busy, Reason: fmt.Sprintf("the client or the cluster had no room for %d tries", n)}
		u.count(why, n)
		u.tries = append(u.tries, protocol.Try{Outcome: protocol.Aborted, Why: why})
	}
	report := protocol.Telemetry{Failures: u.failures, Declined: u.declined.Swap(0), Failed: u.failed.Swap(0)}
	for i := 0; i == 0 || i < len(u.tries); i += protocol.MaxTriesTold {
		report.Tries = u.tries[i:min(i+protocol.MaxTriesTold, len(u.tries))]
		c.machine.Net.Send(to, report)
		report = protocol.Telemetry{}
	}
	u.tries, u.failures = slices.Delete(u.tries, 0, len(u.tries)), nil
}
