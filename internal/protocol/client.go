package protocol

import (
	"slices"
	"time"
)

// A Client submits transactions and looks them up, turning to the next acceptor as soon as the
// one that it is waiting for falls silent.
type Client struct {
	contacts
	pending   map[ID]*errand
	schedule  timers[*errand]
	window    window
	abandoned abandoned
	epochs    []Epoch
	onEpochs  func([]Epoch)
}

// A Call is one caller's wait for a transaction's outcome.
type Call struct {
	// Submit is the transaction. With no Ops, the call only looks Submit.ID up. Submit.Again must
	// be set unless this is the one time that the transaction is ever submitted without it.
	Submit Submit
	// Patience is how long a new transaction may wait for a majority, or for one of its services,
	// before it is refused. It is taken to be at least [LeastPatience] and at most [OutageAfter].
	Patience time.Duration
	// Done is called once, unless the call is cancelled.
	Done func(Result)
}

// A Result is an outcome, or a refusal if Outcome is Undecided.
type Result struct {
	Outcome    Outcome
	Why        Why
	RetryAfter time.Duration
	Results    *Results // those that came with the decision, if any
}

// An errand is the work behind all the calls for one transaction.
type errand struct {
	timer
	route
	submit    Submit
	roster    Roster // of a lookup, if an earlier call submitted the transaction
	began     Time
	giveUpAt  Time // when silence begins to count as an outage, and so as a reason to refuse it
	copies    int  // sent and not refused
	insists   bool // it would have been refused by now, if it could be
	overdraws bool // it was sent although the window was full
	resumes   bool // an earlier errand was given up on; see resume.go
	refusal   Result
	absent    string  // the service for want of which it was last refused
	missing   members // those that refused it for want of that one
	calls     []*Call
	place     place // in the window
}

const (
	// askInterval is how long an acceptor that looks healthy may keep us waiting before we ask
	// the next one too.
	askInterval = time.Second

	// OutageAfter is how long silence must last to count as an outage. A busy machine stalls
	// processes for a few hundred milliseconds, and a transaction that waits holds no locks.
	OutageAfter = time.Second

	// LeastPatience is how long even a caller in a hurry waits for silence to end.
	LeastPatience = 200 * time.Millisecond
)

// NewClient returns a client of groups of the given size. onEpochs is told the epochs in which
// to mint, one for each serving acceptor, whenever they change.
func NewClient(size int, net Network, onEpochs func([]Epoch)) *Client {
	c := &Client{pending: map[ID]*errand{}, onEpochs: onEpochs, window: window{eighths: 8 * maxWindow}}
	c.contacts = newContacts(size, net, c.reroute)
	return c
}

// Start begins a call.
func (c *Client) Start(now Time, call *Call) {
	c.now = now
	m := call.Submit
	if e := c.pending[m.ID]; e != nil {
		// A refusal would be no answer to the newcomer, so from now on it takes an outcome.
		e.calls, e.submit.Again, m.Again = append(e.calls, call), true, true
		if len(e.submit.Ops) == 0 && len(m.Ops) > 0 {
			e.submit = m
			c.enqueue(e)
		}
		return
	}
	e := &errand{route: route{at: nobody}, submit: m, began: now, calls: []*Call{call}}
	e.giveUpAt = now + min(max(call.Patience, LeastPatience), OutageAfter)
	if p, ok := c.abandoned.find(m.ID); ok {
		e.resumes, e.asked, e.askedAt, e.roster = true, p.asked, p.askedAt, p.roster
	}
	c.pending[m.ID] = e
	if len(m.Ops) == 0 {
		c.dispatch(e)
	} else {
		c.enqueue(e)
	}
}

// Cancel ends a call without a result. The acceptors carry on.
func (c *Client) Cancel(call *Call) {
	if e := c.pending[call.Submit.ID]; e != nil {
		if e.calls = slices.DeleteFunc(e.calls, func(x *Call) bool { return x == call }); len(e.calls) == 0 {
			if e.tried != 0 {
				c.abandoned.add(e.submit.ID, askingProgress{e.asked, e.askedAt, c.ask(e).Roster})
			}
			c.finish(e, Result{})
		}
	}
}

// refusable reports whether it is certain that nothing has come of a transaction or will: every
// copy that was ever sent has been refused.
func (e *errand) refusable() bool { return len(e.submit.Ops) > 0 && !e.submit.Again && e.copies == 0 }

// dispatch sends an errand to the next serving acceptor.
func (c *Client) dispatch(e *errand) {
	askedAt := e.askedAt
	if !c.moveOn(&e.route, e.submit.ID.Epoch.Series) {
		c.schedule.set(e, c.now+LeastPatience)
		return
	}
	if e.resumes {
		e.askedAt = askedAt
	}
	c.schedule.set(e, max(e.askedAt+askInterval, c.now))
	if len(e.submit.Ops) == 0 {
		c.send(e.at, c.ask(e))
		return
	}
	m := e.submit
	// Even a transaction that cannot be refused is first offered in a way that can. Otherwise nothing
	// could hold back a client that saves each one before submitting it.
	m.Again, m.Age = e.copies > 0 || e.insists, c.now-e.began
	e.copies++
	c.send(e.at, m)
}

func (c *Client) ask(e *errand) Ask {
	if len(e.submit.Ops) > 0 {
		return Ask{ID: e.submit.ID, Roster: e.submit.Roster()}
	}
	return Ask{ID: e.submit.ID, Roster: e.roster}
}

func (c *Client) reroute() {
	for _, e := range c.schedule.all() {
		switch {
		case e.place == queued || !c.stranded(e.route):
		case e.at == nobody && c.next(e.submit.ID.Epoch.Series, 0) == nobody:
		case c.mayFlee(&e.route):
			c.dispatch(e)
		default:
			c.schedule.set(e, min(e.dueAt(), e.fledAt+retryInterval))
		}
	}
}

// Receive implements [Machine].
func (c *Client) Receive(now Time, from Peer, m Message) {
	sender := c.hear(now, from, m)
	if sender == nobody {
		return
	}
	switch m := m.(type) {
	case Decision:
		if e := c.pending[m.ID]; e != nil && m.Outcome != Undecided {
			c.window.widen()
			c.window.repay(e)
			c.finish(e, Result{Outcome: m.Outcome, Why: m.Why, Results: m.Results})
		}
	case Refusal:
		if e := c.pending[m.ID]; e != nil {
			c.onRefusal(e, sender, m)
		}
	}
}

func (c *Client) onRefusal(e *errand, from AcceptorID, m Refusal) {
	if e.copies--; e.copies != 0 || e.place == queued || len(e.submit.Ops) == 0 {
		return
	}
	if m.Why == (Why{Cause: Busy}) {
		// The narrowest window must keep moving, or a coordinator that stays busy would never answer.
		e.insists = !e.refusable() && c.window.inFlight <= minWindow
		c.window.narrow()
		c.enqueue(e)
		return
	}
	if !e.refusable() {
		// It does not wait for the cause to pass. A caller that kept giving up and submitting it
		// again would never get as far as insisting.
		e.insists = true
		c.dispatch(e)
		return
	}
	// These causes are one acceptor's view, and another may see better. An acceptor that has just
	// started may not have heard of a service yet.
	local := m.Why.Cause == NoQuorum || m.Why.Cause == Unreachable || m.Why.Cause == Invalid
	if m.Why.Cause != Invalid || e.refusal.Why.Cause == NoQuorum {
		e.refusal = Result{Why: m.Why, RetryAfter: m.RetryAfter}
	}
	if m.Why.Cause == Unreachable {
		if m.Why.Service != e.absent {
			e.absent, e.missing = m.Why.Service, 0
		}
		e.missing.add(from.Member())
	}
	switch {
	case local && c.next(m.ID.Epoch.Series, e.tried) != nobody:
		c.dispatch(e)
	case c.now < e.giveUpAt && c.mayPass(e, m):
		// We may not hear when it has, so we ask again, less and less often. Until then the
		// transaction must not keep those for other services out of the window.
		c.moveTo(&e.route, nobody)
		if m.Why.Cause == Unreachable {
			c.window.vacate(e)
		}
		c.schedule.set(e, min(c.now+max(retryInterval, c.now-e.began), e.giveUpAt))
	default:
		c.finish(e, e.refusal)
	}
}

// mayPass reports whether the reason for a refusal is likely to be a moment's stall, or a session
// that is being renewed. For a service that is away, RetryAfter says how long it has been.
func (c *Client) mayPass(e *errand, m Refusal) bool {
	if m.Why.Cause == Unreachable {
		return e.missing.count() <= c.size/2 || m.RetryAfter < e.giveUpAt-e.began
	}
	return m.Why.Cause == NoQuorum
}

func (c *Client) finish(e *errand, r Result) {
	assert(r.Outcome != Undecided || len(e.calls) == 0 || e.refusable(), "a refusal means that nothing has happened or will")
	delete(c.pending, e.submit.ID)
	c.schedule.cancel(e)
	c.window.vacate(e)
	c.moveTo(&e.route, nobody)
	for _, call := range e.calls {
		call.Done(r)
	}
}

// Tick implements [Machine].
func (c *Client) Tick(now Time) Time {
	c.now = now
	c.admitQueued() // first, or a stall of our own would look like a full window
	c.schedule.fire(now, func(e *errand) {
		switch {
		case e.place == queued && e.refusable():
			c.finish(e, Overloaded)
		case e.place == queued && now < e.began+longestInLine:
			c.schedule.set(e, e.began+longestInLine) // it cannot be refused, so it waits its turn
		case e.place == queued:
			c.insist(e)
		case e.refusable() && now >= e.giveUpAt && c.next(e.submit.ID.Epoch.Series, 0) == nobody:
			c.finish(e, e.refusal) // with anybody serving it gets a last try, for the stall may have been ours
		case c.stranded(e.route):
			c.dispatch(e)
		default:
			// Its coordinator seems well, so a service is probably slow. Resubmitting would double
			// that service's work; asking only makes sure that somebody is driving.
			c.askAround(&e.route, c.ask(e))
			c.schedule.set(e, now+askInterval)
		}
	})
	c.publishEpochs()
	return min(c.ping(), c.schedule.next())
}

func (c *Client) publishEpochs() {
	epochs := make([]Epoch, 0, 64)
	for _, id := range c.online {
		if m := c.contact(id); m.serving() && m.notice.Epoch != (Epoch{}) {
			epochs = append(epochs, m.notice.Epoch)
		}
	}
	if !slices.Equal(epochs, c.epochs) {
		c.epochs = slices.Clone(epochs)
		c.onEpochs(c.epochs)
	}
}
