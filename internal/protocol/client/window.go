// Progress: a mistake in this file can only cost time.

package client

import (
	"slices"

	"github.com/keelwright/keelwright/internal/knob"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
)

// New transactions wait here and nowhere else. A client has a window of transactions in flight, and a
// [flow.Line] of those that do not fit. It has both for each group, or the slowest group would set the pace of all.
// journal/groups-and-the-wait-on-separate-machines.md has the measurements.

type window struct {
	group     protocol.GroupID
	offered   bool // the group takes new transactions
	flow.Line      // of *request, with those that have been sent back first
	bytes     int
	overdue   int // transactions that still wait for room, and would have been refused by now if they could be
	bypassing int // eighths of transactions that have bypassed the window; see bypassWindow

	waryUntil protocol.Time // see [Client.Backlogged]
}

func (c *Client) windowOf(g protocol.GroupID) *window {
	for _, w := range c.windows {
		if w.group == g {
			return w
		}
	}
	w := &window{group: g, Line: flow.Line{Limit: flow.NewLimit(flow.RestingPerClient)}}
	w.Max, c.windows = firstWindow, append(c.windows, w)
	return w
}

// A place is where a request stands with the window. A lookup is always outside.
type place uint8

const (
	outside place = iota
	queued
	inside
	sentBack // by an acceptor that had no room for it. It joins the line after a pause
)

// Overloaded is a client's own refusal of what it has no room for.
var Overloaded = Result{Why: protocol.Why{Cause: protocol.Busy}, RetryAfter: flow.RetryAfterPause}

func (w *window) vacate(e *request, to place) {
	switch e.place {
	case inside:
		w.exempt(e)
		e.exempt = false
		w.bytes -= e.submit.PayloadBytes()
	case queued:
		w.Waiting.Remove(e.inLine)
	}
	if e.place = to; e.overdue && to != sentBack {
		e.overdue, w.overdue = false, w.overdue-1
	}
}

// exempt stops counting a request that is in flight.
func (w *window) exempt(e *request) {
	if e.place == inside && !e.exempt {
		e.exempt = true
		w.Add(&w.InFlight, -1)
	}
}

// exemptIfStuck makes room in place of a transaction that has outlasted P4's five seconds. It waits for a service that
// is down, perhaps for hours, and enough of those would shut out all other work.
func (c *Client) exemptIfStuck(e *request) {
	if c.Now-e.letInAt >= flow.LockTime {
		e.window.exempt(e)
	}
}

func (w *window) first() *request { return w.Waiting.Front().Value.(*request) }

// Capacity is how many calls the client would hold if it took on all that it has room for. Its owner can
// refuse the rest without waiting for a turn, and under overload that is most calls.
func (c *Client) Capacity() int {
	room, shedding := 0, false
	for _, w := range c.windows {
		switch {
		case !w.offered && len(c.epochs) > 0:
		case !w.Shedding(c.Now):
			return MaxSubmissions
		default:
			room, shedding = room+max(w.Max-w.InFlight, 0)+w.Room(c.Now), true
		}
	}
	if !shedding {
		return MaxSubmissions
	}
	return min(len(c.pending)+room, MaxSubmissions)
}

// Backlogged reports whether transactions that cannot be refused have waited for room for as long as others may. Only
// the owner can keep their wait short, by beginning no more.
//
// Just after an overload has shown, a full window is enough. Otherwise a new line would form, and would bypass the
// window in its turn, each time with the acceptors further behind.
func (c *Client) Backlogged() bool {
	backlogged := func(w *window) bool { return w.overdue > 0 || c.Now < w.waryUntil && w.InFlight >= w.Max }
	return len(c.epochs) > 0 && slices.ContainsFunc(c.windows, backlogged)
}

// noteOverload follows a coordinator's having no room for such a transaction, or one's bypassing the window.
func (w *window) noteOverload(now protocol.Time) { w.waryUntil = now + flow.LockTime }

// enqueue sends a transaction if there is room, and otherwise puts it in line or refuses it.
func (c *Client) enqueue(e *request) {
	w, returning := e.window, e.place == sentBack
	c.MoveTo(&e.Route, routing.Nobody)
	if maxWait := w.Arrive(c.Now); !e.submit.HoldsLocks() {
		e.giveUpAt = min(e.giveUpAt, e.began+maxWait)
	}
	switch {
	case e.submit.HoldsLocks() && !returning && w.bytes < maxWindowBytes: // it waited before its first step
		c.letIn(e)
		return
	case (returning && e.refusable() || w.Waiting.Len() == 0) && c.hasRoom(e):
		c.letIn(e)
		return
	case returning:
		e.inLine = w.Waiting.PushFront(e)
	case e.refusable() && w.Room(c.Now) <= 0:
		c.shed(e)
		return
	default:
		e.inLine = w.Waiting.PushBack(e)
	}
	e.place, e.refusal = queued, Overloaded
	c.schedule.Set(e, max(e.giveUpAt, c.Now))
}

func (c *Client) shed(e *request) {
	knob.Count("shed", 1)
	if e.letInAt == 0 { // otherwise it spent its time elsewhere than in line
		e.window.Refused(c.Now, c.Now-e.began)
	}
	c.finish(e, Overloaded)
}

func (c *Client) hasRoom(e *request) bool {
	w := e.window
	return w.bytes < maxWindowBytes && w.Admits(c.Now, w.InFlight, c.PassOver(&e.Route, e.submit.ID.Epoch.Series))
}

// admitQueued sends as many from the line as the window has room for.
func (c *Client) admitQueued(w *window) {
	for w.Waiting.Len() > 0 {
		e := w.first()
		if e.refusable() && c.Now > e.giveUpAt && w.Shedding(c.Now) {
			c.shed(e) // its timer is behind thousands of others, and to send it now would take it near five seconds
			continue
		}
		if !e.refusable() && c.Now-e.began >= flow.OutageAfter {
			e = w.Waiting.Back().Value.(*request) // or each would be sent just as its caller gave up
		}
		if !c.hasRoom(e) {
			return
		}
		c.letIn(e)
	}
}

func (c *Client) letIn(e *request) {
	w := e.window
	w.vacate(e, inside)
	w.Add(&w.InFlight, 1)
	w.bytes += e.submit.PayloadBytes()
	e.letInAt, e.refusal.Why = c.Now, protocol.Why{Cause: protocol.NoQuorum}
	c.dispatch(e)
}

// mayBypass reports whether a transaction that cannot be refused has waited too long, unless too many others have been let in for
// that and not answered. Those include any whose callers gave up, since the acceptors carry on with them.
func (c *Client) mayBypass(e *request) bool {
	w := e.window
	return !e.refusable() && c.Now >= e.began+longestInLine && (e.bypassed || w.bypassing < 8*maxBypassing) && w.bytes < maxWindowBytes
}

func (c *Client) bypassWindow(e *request) {
	if !e.bypassed {
		e.window.bypassing += 8
	}
	e.unconditional, e.bypassed = true, true
	e.window.noteOverload(c.Now)
	c.letIn(e)
}

// decided follows each outcome. Every outcome lowers the count of transactions that bypassed the window a
// little, so that those whose callers gave up are not counted for ever.
func (c *Client) decided(e *request, from protocol.Peer, why protocol.Why) {
	w := e.window
	if e.place == inside && why.Cause != protocol.Timeout {
		// Queues at the client or the coordinator show in the round trip between them too. A wait
		// of very many round trips is a slow service's doing, and the service has a limit of its own.
		w.Strict = w.Shedding(c.Now)
		w.Answered(c.Now, e.letInAt, min(c.Now-e.letInAt, 64*c.Net.RoundTrip(from)))
	}
	eighths := 1
	if e.bypassed {
		eighths = 8
	}
	w.bypassing = max(w.bypassing-eighths, 0)
}
