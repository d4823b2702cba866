// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// In an even group, a majority with two restarted members is no quorum by itself; see package quorum. If nobody else
// answers, a transaction's participants stand in, as they do in an odd group. No timer ever passes over one of them,
// and no epoch closes that way, so an outcome that is known to one of them is kept however long the others stay away.

// vouchWait is how long the other members are waited for first, since they may know of an abort that no participant
// does. It is spent from the 5 s in which locks are released.
const vouchWait = time.Second

// The participants of an even group stand in only above standInBallot. The restarted members may have forgotten their
// promises to some ballot whose proposal is with a member that is away. If that were the higher one, a later quorum
// would prefer it to what the participants have been told. Other ballots climb by at most 256 rounds at a time.
var standInBallot = protocol.Ballot{Round: 1 << 24}

// standsIn reports whether the participants may be asked to stand in for acceptors in a ballot.
func (ev *env) standsIn(b protocol.Ballot) bool { return !ev.even() || standInBallot.Less(b) }

// noteRestarts runs periodically, and starts the wait once some majority within reach cannot vouch for a series. It
// starts only once, so that a member which comes and goes cannot prolong it.
func (ps *peers) noteRestarts(s *series) {
	if !ps.even() || s.standInAt != 0 || !s.changing() {
		return
	}
	if a := ps.answersFrom(ps.reachableMembers(), s); a.Majority() && a.Restarted > 1 {
		s.standInAt = ps.now + vouchWait
	}
}

// awaitedVouchers reports whether that wait is over.
func (ps *peers) awaitedVouchers(s *series) bool { return s.standInAt != 0 && ps.now >= s.standInAt }

// needsStandIns reports whether a ballot has stalled for want of the participants, who have no say in it.
func (tk *takeover) needsStandIns(c *coordination) bool {
	return !tk.standsIn(c.Ballot()) && tk.peers.isMajority(c.tally.Heard()) && tk.peers.awaitedVouchers(c.epoch.series)
}
