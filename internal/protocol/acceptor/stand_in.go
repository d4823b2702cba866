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

// roundsPerRestart is far more than any ballots climb by themselves, which is at most 256 rounds at a time.
const roundsPerRestart = 1 << 24

// standInBallot is the ballot above which the participants of an even group stand in. Two restarted members may have
// forgotten their promises to a closing whose list is with a member that is away. If that ballot were the higher one,
// a later quorum would prefer the list to what the participants have been told.
//
// A closing outbids earlier stand-ins, so no fixed ballot would do, and this one rises with each member that has
// restarted. At most one of that closing's majority had, since it was vouched for. A majority that has forgotten it has
// two of those, both restarted, and all the members that it left out. So it counts more than anybody could have then.
func (ps *peers) standInBallot(c *coordination) protocol.Ballot {
	restarted := 1 // if the series is not known, then neither are the restarts
	if s := c.epoch.series; s.Incarnations != nil {
		t := ps.tallyOf(ps.reachableMembers()|c.tally.Heard(), s)
		restarted = max(1, (t.Heard() &^ t.Unrestarted()).Count())
	}
	return protocol.Ballot{Round: uint32(restarted) * roundsPerRestart}
}

// standsIn reports whether the participants may be asked to stand in for acceptors in a coordination's ballot.
func (ps *peers) standsIn(c *coordination) bool {
	return !ps.even() || ps.standInBallot(c).Less(c.Ballot())
}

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
	return tk.peers.awaitedVouchers(c.epoch.series) && tk.peers.isMajority(c.tally.Heard()) && !tk.peers.standsIn(c)
}
