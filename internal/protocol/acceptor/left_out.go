// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// While a member of an odd group is away, the new series leave it out. It then has no say in their ballot 0, and in
// return the others need only one of a transaction's services for a higher ballot; see package quorum. So a service
// that dies keeps nobody else's locks.

// leaveOutAfter is how long a member is silent before that. A transaction that begins sooner needs all its services.
const leaveOutAfter = 500 * time.Millisecond

// absentees is the members that a series would leave out if it opened now. We have a majority, so they are at most F.
func (mt *minter) absentees() (set protocol.Members) {
	if mt.even() {
		return 0
	}
	wait := leaveOutAfter
	if mt.opened.Left(mt.now, seriesRate) <= 0 {
		wait = calmWait // or else a member that comes and goes would swamp the group with series
	}
	for i := range protocol.Member(mt.cfg.Size) {
		if !mt.peers.reachable(i) && mt.now-max(mt.peers.members[i].heardAt, mt.peers.isolatedAt) >= wait {
			set.Add(i)
		}
	}
	// A member whose disk hangs goes on talking, and casts no vote. Slow disks do not last for hungOutage, so they take no turns.
	if hung := mt.peers.hungMembers() &^ (1 << mt.cfg.Self); hung != 0 && mt.peers.isMajority(mt.peers.reachableMembers()&^hung) {
		set |= hung & mt.peers.reachableMembers()
	}
	return set
}

// leavesOutTheWrongMembers reports whether one has come back since a series opened, or another has gone.
func (mt *minter) leavesOutTheWrongMembers(s *series) bool {
	absent := mt.absentees()
	return s.LeftOut&mt.peers.reachableMembers()&^absent != 0 || absent&^s.LeftOut != 0
}

// mayTellLearners reports whether our acceptance in ballot 0 counts for those who know nothing of the series.
func (ps *peers) mayTellLearners(s *series) bool {
	return ps.runningSince(s) && !s.LeftOut.Has(ps.cfg.Self)
}

// mayGoNarrow reports whether nothing suggests that a machine has been replaced since a series opened. The old one and
// a snapshot of another could pass for the members that it includes, and only the services could show that the
// group has decided without them.
func (ps *peers) mayGoNarrow(s *series) bool {
	return !ps.presumesAborts(s) && !ps.mayBeStray(ps.cfg.Self, s)
}

// canGoNarrow reports whether the acceptors are likely to make a quorum with any one participant.
func (ps *peers) canGoNarrow(s *series) bool {
	return s.LeftOut != 0 && ps.answersFrom(ps.workingMembers(), s).AllIncluded
}
