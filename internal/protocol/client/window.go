// Progress: a mistake in this file can only cost time.

package client

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
)

// Even a refusal costs an acceptor something, so under overload a client sheds its own work. It
// keeps a window of transactions in flight, which narrows each time that an acceptor is too busy
// and widens with each outcome. What does not fit waits in line, so that a stall costs time and
// not transactions; once the line has been standing for a while, newcomers are refused at once.

type window struct {
	eighths   int // of a transaction
	bypassing int // eighths of transactions that went round the window; see bypassWindow
	inFlight  int
	bytes     int
	line      []*request
}

// A place is where an request stands with the window. A lookup is always outside.
type place uint8

const (
	outside place = iota
	queued
	inside
)

const (
	minWindow, maxWindow = 4, 4096
	maxWindowBytes       = 8 << 20
	maxBypassing         = 512
	standingLine         = 50 * time.Millisecond

	// Only what cannot be refused waits for as long as staleLine. The newest then go first, or each
	// would be sent just as its caller gave up.
	staleLine = time.Second

	maxTimeInLine = 200 * time.Millisecond

	// After longestInLine it is sent whatever the window says, to have its answer within five seconds.
	longestInLine = 2 * time.Second
)

// MaxSubmissions is the most that a client holds, in its window and in line.
const MaxSubmissions = 2 * maxWindow

// Overloaded is a client's own refusal of what it has no room for.
var Overloaded = Result{Why: protocol.Why{Cause: protocol.Busy}, RetryAfter: flow.RetryAfterPause}

// In a steady overload, one transaction is turned away for every eight decided.
func (w *window) narrow() { w.eighths = max(min(w.eighths, 8*w.inFlight)-8, 8*minWindow) }
func (w *window) widen()  { w.eighths = min(w.eighths+1, 8*maxWindow) }

func (w *window) vacate(e *request) {
	if e.place == inside {
		w.inFlight--
		w.bytes -= e.submit.PayloadBytes()
	}
	e.place = outside
}

// enqueue puts a transaction in line, which is how even the first gets into the window.
func (c *Client) enqueue(e *request) {
	w := &c.window
	w.vacate(e)
	c.MoveTo(&e.Route, routing.Nobody)
	e.Tried = 0
	standing := len(w.line) >= MaxSubmissions || len(w.line) > 0 && c.Now-w.line[0].began >= standingLine
	if e.refusable() && (standing || c.Now-e.began >= maxTimeInLine) {
		c.finish(e, Overloaded)
		return
	}
	e.place, e.refusal = queued, Overloaded
	w.line = append(w.line, e)
	c.schedule.Set(e, max(e.began+maxTimeInLine, c.Now))
}

// admitQueued sends as many from the head of the line as the window has room for.
func (c *Client) admitQueued() {
	w := &c.window
	for len(w.line) > 0 {
		e := w.line[0]
		if e.place != queued {
			w.line[0], w.line = nil, w.line[1:]
			continue
		}
		if w.inFlight >= w.eighths/8 || w.bytes >= maxWindowBytes {
			return
		}
		if c.Now-e.began >= staleLine {
			e = w.newest()
		}
		heldBack := c.holdsBack(e)
		if heldBack && !e.refusable() {
			return
		}
		if e == w.line[0] {
			w.line[0], w.line = nil, w.line[1:]
		} else {
			w.line = slices.Delete(w.line, len(w.line)-1, len(w.line))
		}
		if heldBack {
			c.finish(e, Overloaded)
			continue
		}
		c.letIn(e)
	}
}

func (c *Client) letIn(e *request) {
	e.place, e.refusal.Why = inside, protocol.Why{Cause: protocol.NoQuorum}
	c.window.inFlight++
	c.window.bytes += e.submit.PayloadBytes()
	c.dispatch(e)
}

// bypassWindow lets in a transaction that has waited too long, unless too many others have been let in like
// that and not answered. Those include any whose callers gave up, since the acceptors carry on with them.
func (c *Client) bypassWindow(e *request) {
	w := &c.window
	if w.bypassing >= 8*maxBypassing || w.bytes >= maxWindowBytes {
		c.schedule.Set(e, c.Now+flow.RetryInterval)
		return
	}
	w.bypassing += 8
	e.unconditional, e.bypassed = true, true
	c.letIn(e)
}

// repay follows each outcome. Any outcome repays a little, so that what was given up on is not owed for ever.
func (w *window) repay(e *request) {
	eighths := 1
	if e.bypassed {
		eighths = 8
	}
	w.bypassing = max(w.bypassing-eighths, 0)
}

// newest makes the last in line one that is still waiting, and returns it. There must be one.
func (w *window) newest() *request {
	for w.line[len(w.line)-1].place != queued {
		w.line = slices.Delete(w.line, len(w.line)-1, len(w.line))
	}
	return w.line[len(w.line)-1]
}

// holdsBack reports whether a transaction would only join a queue on the way to its coordinator.
// There it could no longer be refused, and its wait would count against no deadline.
func (c *Client) holdsBack(e *request) bool {
	return c.window.inFlight >= flow.LeastWhenCongested && c.Congested(c.Next(e.submit.ID.Epoch.Series, 0))
}
