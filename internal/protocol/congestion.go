package protocol

import "time"

// A process that is short of CPU shows it on its links: what it sends, and what it is sent, waits
// in queues. Once a transaction takes a second, its client and its services ask other acceptors
// about it, and each of those starts a recovery. That is several times the work of the transaction,
// so the queues then grow with no new work at all. The limits in admission.go cannot prevent it,
// since they must let a slow service or a long link have thousands in flight.
//
// So each role watches its links, and sheds new work well before that second is up. None of this
// comes into play while messages are acknowledged promptly. journal/starvation.md has the evidence.

const (
	// congestedAfter is how long a message waits in queues before its link counts as congested.
	congestedAfter = 150 * time.Millisecond

	// leastWhenCongested is how many transactions may be in flight over a link whatever its state.
	leastWhenCongested = 32

	// maxAskInterval is the longest that congestion puts off asking about a transaction.
	maxAskInterval = 2 * time.Second

	// maxGraceForTravel bounds the part of an orphan's wait for its client that depends on the
	// round trip, which congestion stretches to most of a second.
	maxGraceForTravel = 250 * time.Millisecond
)

func congested(net Network, now Time, p Peer) bool { return net.Behind(now, p) >= congestedAfter }

// A throttle is a ceiling on all that a coordinator has in flight, recoveries included, for as long
// as it lacks uncongested links to a majority. It halves while that lasts, and then rises until it
// is out of the way.
type throttle struct {
	ceiling int // 0 if there is none
	cutAt   Time
	warned  bool // the links were congested at the last look
}

func (t *throttle) allows(inFlight int) bool { return t.ceiling == 0 || inFlight < t.ceiling }

// adjust is called with each round of chores.
func (t *throttle) adjust(now Time, congested bool, inFlight int) {
	// One look may follow a stall of our own, with the acknowledgements waiting in the socket.
	twice := congested && t.warned
	t.warned = congested
	switch {
	case twice && now >= t.cutAt+congestedAfter:
		if t.allows(inFlight) {
			t.ceiling = inFlight
		}
		t.ceiling, t.cutAt = max(t.ceiling/2, leastWhenCongested), now
	case congested:
	case t.ceiling >= maxCoordinations:
		t.ceiling = 0
	default:
		t.ceiling += t.ceiling / 32 // which doubles it in a quarter of a second, or more slowly if chores are late
	}
}

func (a *Acceptor) reviewThrottle() {
	connected, prompt := members(1)<<a.cfg.Self, members(1)<<a.cfg.Self
	for i, m := range a.group {
		if m.session == nil {
			continue
		}
		if connected.add(Member(i)); !congested(a.net, a.now, m.session.peer) {
			prompt.add(Member(i))
		}
	}
	a.throttle.adjust(a.now, a.isMajority(connected) && !a.isMajority(prompt), a.coordinations.Len())
}

// sheds reports whether the coordinator is too far behind for a transaction. One that has failed
// over is never shed: it may hold locks, and to abort it costs more than to commit it.
func (a *Acceptor) sheds(acct *account, m Submit) bool {
	return !m.Again && !a.throttle.allows(a.coordinations.Len()) &&
		!a.load.coordinations.withinShare(acct.coordinations, 1, a.throttle.ceiling)
}

// shedsFor is the same for a service that is within reach.
func (a *Acceptor) shedsFor(svc *service, acct *account, m Submit) bool {
	return !m.Again && svc.inFlight >= leastWhenCongested && congested(a.net, a.now, svc.route(a.now, m.ID).peer) &&
		!svc.shares.withinShare(*acct.partOf(svc), 1, leastWhenCongested)
}

// holdsBack reports whether a transaction would only join a queue on the way to its coordinator.
// There it could no longer be refused, and its wait would count against no deadline.
func (c *Client) holdsBack(e *errand) bool {
	return c.window.inFlight >= leastWhenCongested && c.congested(c.next(e.submit.ID.Epoch.Series, 0))
}

// congested reports whether messages to an acceptor are waiting in queues.
func (cs *contacts) congested(id AcceptorID) bool {
	return id != nobody && congested(cs.net, cs.now, cs.contact(id).peer)
}

// roundCongestion returns the member to ask in place of one whose link is congested, or that one if
// there is no better. A question would join the very queue that its transaction may be stuck in.
func (cs *contacts) roundCongestion(s SeriesID, choice AcceptorID, except members) AcceptorID {
	for m := choice; m != nobody; m = cs.next(s, except) {
		if !cs.congested(m) {
			return m
		}
		except.add(m.Member())
	}
	return choice
}

// putsOffAsking reports whether congestion explains why a route has had no answer, or would delay
// the answer of the next acceptor.
func (cs *contacts) putsOffAsking(r *route, next AcceptorID) bool {
	return cs.now < r.askedAt+maxAskInterval && (cs.congested(r.at) || cs.congested(next))
}
