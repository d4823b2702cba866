// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"cmp"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A store that is down can neither prepare a part nor veto it. While an acceptor is away, a transaction that the
// other services have prepared then cannot abort, and they keep their locks. There are two signs of such a store:
//
//   - Its replica's last vote was a "no" that is not final. That shows within a round trip.
//   - Its replica says that the store is failing. That shows without any work, and says when the outage is over.
//
// Either may be a false alarm, such as one lost connection or a slow review. So one sign only has the service asked
// first: if it fails again, the others have locked nothing, and their vetoes abort the transaction. With both, its work
// is refused, as that of a service that is away. A store that hangs casts no vote, and is asked first for being slow.
// For a refusal, a vote that never came counts as the first sign. journal/a-failing-store.md has the rules that lost.

// lastVote is what a replica's latest vote showed of its store.
type lastVote struct {
	inconclusive, missing bool
	excuse                string // why it takes no work, if it said
}

// noteVote takes any vote. One of busy comes from a store that works, and that was not asked.
func (s *session) noteVote(m protocol.Vote) {
	s.lastVote = lastVote{inconclusive: !m.Final() && m.Cause != protocol.Busy}
	if m.Cause == protocol.Unreachable { // any other reason is a handler's, and for one client alone
		s.excuse = m.Reason
	}
}

// noteNoVote follows a wait for a vote that has lasted until the deadline. s may be nil.
func (s *session) noteNoVote() {
	if s != nil {
		s.lastVote = lastVote{missing: true}
	}
}

// whyDown says why a replica is given no work, or is empty if it is.
func (s *session) whyDown() string {
	if s.failing && (s.inconclusive || s.missing) {
		return cmp.Or(s.excuse, protocol.StoreIsDown)
	}
	return ""
}

// partsInDoubt has a bit for each part whose store may be down.
func (c *coordination) partsInDoubt(now protocol.Time) (parts uint64) {
	for i, p := range c.parts {
		if s := p.service.routeUnderWay(now, c.id); s != nil && (s.failing || s.inconclusive) {
			parts |= 1 << i
		}
	}
	return parts
}
