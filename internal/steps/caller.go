package steps

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

const (
	// The links resend what is lost, but a relay may die or drop a request. So it is repeated through the
	// next acceptor after leastWait plus twice the usual wait for its service, and then less and less often.
	leastWait = 12 * time.Millisecond // about what a link takes to notice a dead peer
	mostWait  = 100 * time.Millisecond

	// serviceWait is how long the acceptors may find no way to a service, or a step no room at it, before the call fails.
	// The caller may hold locks elsewhere, so it is as short as a coordinator's wait for a vote.
	serviceWait = 250 * time.Millisecond
)

// A Caller is a client that also sends requests to services, and repeats each until it is answered.
type Caller struct {
	*client.Client
	net     protocol.Network
	relays  []protocol.AcceptorID
	pending map[uint64]*Outgoing
	due     flow.Timers[*Outgoing]

	audience Audience
	told     int // how often one of them has been chosen

	usual      estimate // for any service, which follows the queues on the way
	perService map[string]*callee
	fullUntil  protocol.Time
	overloaded atomic.Bool // until then
}

// A callee is what a caller knows of one service. A client cannot tell beforehand which services a try
// will call. So when one of them is overloaded, it is the step that waits and then fails, and not the try.
type callee struct {
	usual    estimate
	limit    flow.Limit // on the steps that have been sent and not answered
	inFlight int
	pace     pace
	lostAt   protocol.Time // when a step last found it out of reach, or 0 if one has been answered since
}

// An Outgoing is one request, from [Caller.Call] until it is answered or cancelled.
type Outgoing struct {
	Service string
	Replica protocol.Replica
	Request Request
	Span    *protocol.Span
	Via     protocol.AcceptorID // the first choice of relay

	// MaxWait is how long to wait for a reply. If it is 0 the wait has no end, even for a service that is away.
	MaxWait time.Duration
	// Waited is how long its try has waited for room already, which counts towards [WaitForRoom].
	Waited time.Duration
	// Sheddable has a query wait for room as a try's first call does. With GivesWay it fails at once if the service is full,
	// and under overload it waits no longer for an answer than for room.
	Sheddable, GivesWay bool
	// Done is called once, unless the request is cancelled. If no reply came, it gets a fatal failure.
	Done func(Reply)

	flow.Timer
	tag     uint64
	message protocol.Message
	began   protocol.Time
	callee  *callee       // of a request that needs room
	letIn   protocol.Time // when it was given room; [protocol.Never] until then
	wait    time.Duration
	sent    int
	bounced int  // answers of acceptors that could not pass it on
	exists  bool // one of them knew of its service

	deniedOn []protocol.Peer // the sessions in which one has called it invalid
}

// NewCaller returns a caller for a client and its network.
func NewCaller(c *client.Client, net protocol.Network) *Caller {
	return &Caller{Client: c, net: net, pending: map[uint64]*Outgoing{}, perService: map[string]*callee{}}
}

// SetEpochs says which acceptors can relay: those that offer an epoch.
func (c *Caller) SetEpochs(open []protocol.Epoch) {
	c.relays = c.relays[:0]
	for _, e := range open {
		c.relays = append(c.relays, e.Series.OpeningAcceptor())
	}
}

// Encode builds the request's message, after which its data may be changed. The tag must be random, and not 0.
func (o *Outgoing) Encode(tag uint64) {
	affinity := uint16(tag >> 8) // a query may go to any replica
	if o.Request.Name != (Name{}) {
		affinity = binary.BigEndian.Uint16(o.Request.Name[:])
	}
	o.tag = tag
	o.message = protocol.Request{Tag: tag, Service: o.Service, Replica: o.Replica, Affinity: affinity, Body: o.Request.Encode(), Span: o.Span}
}

// Call sends a request that has been encoded.
func (c *Caller) Call(now protocol.Time, o *Outgoing) {
	usual := c.usual
	if o.letIn = protocol.Never; o.Request.Kind == Step || o.Request.Kind == Reserve || o.Sheddable {
		o.callee = c.callee(o.Service)
	}
	if o.Request.Kind == Step {
		usual = max(usual, o.callee.usual)
	}
	o.began, o.wait = now, leastWait+2*time.Duration(usual)
	if o.GivesWay && o.callee.pace.full(now) {
		c.turnAway(o)
		return
	}
	c.pending[o.tag] = o
	c.send(now, o)
}

func (c *Caller) callee(service string) *callee {
	if c.perService[service] == nil {
		c.perService[service] = &callee{limit: flow.NewLimit(flow.RestingPerService)}
	}
	return c.perService[service]
}

// isNew reports whether a request's try holds no locks yet.
func (o *Outgoing) isNew() bool { return o.Request.First || o.Sheddable }

// counted reports whether a request counts against its service's limit. Only a step does, since the others run no handler and are quick.
func (o *Outgoing) counted() bool { return o.Request.Kind == Step && o.letIn != protocol.Never }

// waitsForRoom reports whether a request is still held back by its service's limit or pace.
func (o *Outgoing) waitsForRoom() bool { return o.callee != nil && o.letIn == protocol.Never }

// waitsSince leaves out a first call's wait for room, since its lease had not begun.
func (o *Outgoing) waitsSince() protocol.Time {
	if o.Request.First && o.letIn != protocol.Never {
		return o.letIn
	}
	return o.began
}

// WaitForRoom is how long a request may wait for room. A try's first step holds no locks while it waits.
func WaitForRoom(first bool) time.Duration {
	if first {
		return flow.OutageAfter
	}
	return serviceWait
}

// Abandon stops waiting for a reply. The service may still run the request.
func (c *Caller) Abandon(o *Outgoing) {
	if c.pending[o.tag] == o {
		delete(c.pending, o.tag)
		c.due.Cancel(o)
		o.count(-1)
	}
}

func (o *Outgoing) count(n int) {
	if o.counted() {
		o.callee.limit.Add(&o.callee.inFlight, n)
	}
}

func (o *Outgoing) findsRoom(now protocol.Time) bool {
	to := o.callee
	return (o.Request.Kind != Step || to.limit.Admits(now, to.inFlight, 0)) && (to.pace.take(now) || !o.isNew())
}

func (c *Caller) send(now protocol.Time, o *Outgoing) {
	if o.waitsForRoom() && o.findsRoom(now) {
		o.letIn = now
		o.count(+1)
	}
	if len(c.relays) > 0 && !o.waitsForRoom() {
		via := c.Peer(c.relays[(max(slices.Index(c.relays, o.Via), 0)+o.sent)%len(c.relays)])
		// Any replica can answer a query. One that has been silent for so long may have lost its store.
		if m, ok := o.message.(protocol.Request); ok && o.Request.Name == (Name{}) && o.sent > 0 && o.wait == mostWait {
			m.Affinity++
			o.message = m
		}
		// A repeat that would only join a queue adds to the load that made the reply late.
		if o.sent == 0 || c.net.Behind(now, via) < o.wait {
			c.net.Send(via, o.message)
		}
		o.sent++
	}
	c.due.Set(o, now+min(o.wait, mostWait))
	o.wait = min(o.wait+o.wait/2, mostWait)
}

// Receive implements [protocol.Machine].
func (c *Caller) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	if _, wanted := m.(protocol.TelemetryWanted); wanted {
		c.audience.add(from)
		return
	}
	response, ok := m.(protocol.Response)
	if !ok {
		c.Client.Receive(now, from, m)
		return
	}
	switch o := c.pending[response.Tag]; {
	case o == nil || o.Service != response.Service:
	case response.Why != nil:
		if response.Why.Cause == protocol.Invalid && !slices.Contains(o.deniedOn, from) {
			o.deniedOn = append(o.deniedOn, from)
		}
		c.onBounce(now, o, response.Why)
	default:
		r, err := DecodeReply(response.Body)
		if err != nil {
			r = Reply{Failure: &protocol.Why{Cause: protocol.Failed, Service: o.Service, Reason: err.Error()}, Fatal: true}
		}
		if r.Failure != nil && o.MaxWait > 0 && now-o.waitsSince() >= o.MaxWait {
			return // it has used up its lease and is about to time out, which unlike a conflict is not tried again
		}
		if o.callee != nil {
			if o.callee.lostAt = 0; r.Failure != nil && *r.Failure == *WhyNoRoom(o.Service) {
				c.sendBack(now, o)
				return
			}
			o.callee.pace.admitted()
		}
		if o.counted() && r.Failure == nil { // a "no" is often quick where a "yes" would not be
			o.callee.limit.Answered(now, o.letIn, now-o.letIn)
			o.callee.usual.observe(now - o.letIn)
			c.usual.observe(now - o.letIn)
		}
		c.finish(o, r)
	}
}

// sendBack has a request that its service had no room for wait here again.
func (c *Caller) sendBack(now protocol.Time, o *Outgoing) {
	if !o.waitsForRoom() { // or else this answers a repeat
		o.callee.pace.refused(now, o.letIn)
		c.fullUntil = now + flow.LockTime
		o.count(-1)
		o.letIn, o.wait = protocol.Never, mostWait
		c.due.Set(o, now+mostWait)
	}
}

// Overloaded reports whether a service has had no room so lately that its backlog may still delay work. It is safe for concurrent use.
func (c *Caller) Overloaded() bool { return c.overloaded.Load() }

func (c *Caller) turnAway(o *Outgoing) {
	c.finish(o, Reply{Failure: &protocol.Why{Cause: protocol.Busy, Service: o.Service}, Fatal: true, Unsent: o.sent == 0})
}

// isDeniedByAMajority counts each acceptor once, however often it has called a request invalid.
func (c *Caller) isDeniedByAMajority(o *Outgoing) bool {
	denials := 0
	for _, a := range c.relays {
		if slices.Contains(o.deniedOn, c.Peer(a)) {
			denials++
		}
	}
	return denials > 0 && denials > c.SizeOf(c.relays[0].Group())/2
}

// onBounce takes one acceptor's word that it cannot pass a request on. Another may see better, and
// one that has just started, or has a new disk, may not have heard of the service yet.
func (c *Caller) onBounce(now protocol.Time, o *Outgoing, why *protocol.Why) {
	o.bounced++
	if o.exists = o.exists || why.Cause == protocol.Unreachable; o.exists && why.Cause == protocol.Invalid {
		why = &protocol.Why{Cause: protocol.Unreachable, Service: why.Service}
	}
	fromMost := o.bounced >= len(c.relays) && 4*o.bounced >= 3*o.sent
	// Once one step has waited for a service in vain, those that follow do not hold their locks for it.
	lost := o.Request.Kind == Step && o.callee.lostAt != 0 && now-o.callee.lostAt < flow.OutageAfter
	switch {
	case o.bounced < len(c.relays) && o.bounced == o.sent:
		c.send(now, o)
	case !fromMost, now-o.began < serviceWait && !lost:
	case why.Cause == protocol.Invalid && !c.isDeniedByAMajority(o):
		c.finish(o, Reply{Failure: &protocol.Why{Cause: protocol.Unreachable, Service: why.Service}, Fatal: true})
	case why.Cause == protocol.Invalid:
		delete(c.perService, o.Service) // or mistyped names would be kept for ever
		c.finish(o, Reply{Failure: why, Fatal: true})
	case o.MaxWait > 0:
		if o.callee != nil {
			o.callee.lostAt = now
		}
		c.finish(o, Reply{Failure: why, Fatal: true})
	}
}

func (c *Caller) finish(o *Outgoing, r Reply) {
	c.Abandon(o)
	o.Done(r)
}

// Tick implements [protocol.Machine].
func (c *Caller) Tick(now protocol.Time) protocol.Time {
	next := c.Client.Tick(now)
	c.overloaded.Store(now < c.fullUntil)
	c.due.Fire(now, func(o *Outgoing) {
		switch {
		case (o.waitsForRoom() || o.GivesWay && c.Overloaded()) && now-o.began >= max(WaitForRoom(o.isNew())-o.Waited, serviceWait):
			c.turnAway(o)
		case o.MaxWait > 0 && o.sent == 0 && now-o.began >= min(o.MaxWait, flow.OutageAfter):
			c.finish(o, Reply{Failure: &protocol.Why{Cause: protocol.NoQuorum}, Fatal: true})
		case o.MaxWait > 0 && now-o.waitsSince() >= o.MaxWait:
			if o.counted() {
				o.callee.limit.TimedOut(now, o.letIn)
			}
			c.finish(o, Reply{Failure: &protocol.Why{Cause: protocol.Timeout, Service: o.Service}, Fatal: true})
		default:
			c.send(now, o)
		}
	})
	return min(next, c.due.Next())
}

// An estimate falls quickly and rises slowly, so it follows the replies that no lost packet delayed.
type estimate time.Duration

func (e *estimate) observe(wait time.Duration) {
	switch w := estimate(wait); {
	case *e == 0:
		*e = w
	case w < *e:
		*e -= (*e - w) / 4
	default:
		*e += min(w-*e, *e) / 8
	}
}
