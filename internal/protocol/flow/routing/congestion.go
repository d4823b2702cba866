package routing

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// MaxAskInterval is the longest that congestion puts off asking about a transaction.
const MaxAskInterval = 2 * time.Second

// Congested reports whether messages to an acceptor are waiting in queues.
func (rt *Router) Congested(id protocol.AcceptorID) bool {
	return id != Nobody && flow.Congested(rt.Net, rt.Now, rt.ContactOf(id).peer)
}

// avoidCongestion returns the member to ask in place of one whose link is congested, or that one if
// there is no better. A question would join the very queue that its transaction may be stuck in.
func (rt *Router) avoidCongestion(s protocol.SeriesID, choice protocol.AcceptorID, except protocol.Members) protocol.AcceptorID {
	for m := choice; m != Nobody; m = rt.Next(s, except) {
		if !rt.Congested(m) {
			return m
		}
		except.Add(m.Member())
	}
	return choice
}

// postponesAsking reports whether congestion explains why a route has had no answer, or would delay
// the answer of the next acceptor.
func (rt *Router) postponesAsking(r *Route, next protocol.AcceptorID) bool {
	return rt.Now < r.AskedAt+MaxAskInterval && (rt.Congested(r.At) || rt.Congested(next))
}
