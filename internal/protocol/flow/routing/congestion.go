package routing

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// A question to another acceptor starts a recovery, which is several times the work of the transaction.
// Under overload that could keep the queues growing with no new work at all; see journal/starvation.md.

// behind is how long messages to an acceptor have been waiting in queues.
func (rt *Router) behind(id protocol.AcceptorID) time.Duration {
	if id == Nobody {
		return 0
	}
	return rt.Net.Behind(rt.Now, rt.ContactOf(id).peer)
}

// BackedUp reports whether messages to any member that answers for a series wait in queues, for longer than a lost
// packet explains.
func (rt *Router) BackedUp(s protocol.SeriesID) bool {
	g := rt.Answering(s)
	return slices.ContainsFunc(rt.Online, func(id protocol.AcceptorID) bool {
		c := rt.ContactOf(id)
		return id.Group() == g && c.Serving() &&
			rt.behind(id) >= flow.BackedUp+suspicionRoundTrips*rt.Net.Distance(c.peer)
	})
}

// congested allows for a link's length. A dead acceptor is behind too, for the round trips that it takes to suspect it.
func (rt *Router) congested(id protocol.AcceptorID) bool {
	behind := rt.behind(id)
	return behind >= flow.CongestedAfter && behind >= suspicionRoundTrips*rt.Net.Distance(rt.ContactOf(id).peer)
}

// PassOver starts a route afresh, and returns how far behind the link to its first choice is. A congested
// minority is passed over. If a majority is behind at all, to spread the work would only add to an overload.
func (rt *Router) PassOver(r *Route, s protocol.SeriesID) time.Duration {
	r.Tried = 0
	behind := rt.behind(rt.Next(s, 0))
	if behind < flow.CongestedAfter {
		return behind
	}
	var seen, prompt protocol.Members
	for m := rt.Next(s, 0); m != Nobody; m = rt.Next(s, seen) {
		if seen.Add(m.Member()); rt.behind(m) < flow.CongestedAfter/8 {
			prompt.Add(m.Member())
		}
	}
	if prompt.Count() <= rt.SizeOf(rt.Answering(s))/2 {
		return behind
	}
	r.Tried = seen &^ prompt
	return 0
}

// avoidCongestion returns the member to ask in place of one whose link is congested, or that one if
// there is no better. A question would join the very queue that its transaction may be stuck in.
func (rt *Router) avoidCongestion(s protocol.SeriesID, choice protocol.AcceptorID, except protocol.Members) protocol.AcceptorID {
	for m := choice; m != Nobody; m = rt.Next(s, except) {
		if !rt.congested(m) {
			return m
		}
		except.Add(m.Member())
	}
	return choice
}

// postponesAsking reports whether congestion explains why a route has had no answer, or would delay
// the answer of the next acceptor.
func (rt *Router) postponesAsking(r *Route, next protocol.AcceptorID) bool {
	return rt.Now < r.AskedAt+MaxAskInterval && (rt.congested(r.At) || rt.congested(next) || rt.Swamped(r.At))
}

// Swamped reports congestion that need not show in a link, since most messages there wait for no acknowledgement.
func (rt *Router) Swamped(id protocol.AcceptorID) bool {
	return id != Nobody && rt.coalesced != nil && rt.coalesced.Swamped(rt.ContactOf(id).peer)
}

// overdue reports whether an acceptor on a long link has missed an acknowledgement. It may be dead, and to wait until
// the link suspects it would use up much of the time for which locks may be held.
func (rt *Router) overdue(id protocol.AcceptorID) bool {
	return rt.behind(id) >= flow.CongestedAfter && !rt.congested(id)
}
