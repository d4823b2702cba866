// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// Nothing is pruned while a member is away, so the others' disks fill together. If they filled
// altogether, the group would stop with locks held. So it stops taking new work before that.

// SetLowOnSpace says whether the disk has only its reserve left.
func (a *Acceptor) SetLowOnSpace(now protocol.Time, low bool) {
	if a.now = now; low != a.peers.own().LowOnSpace {
		a.peers.own().LowOnSpace = low
		a.catchUp.broadcastHello()
	}
}

// needsALowDisk reports whether every majority within reach includes a disk that is low on space.
// A member that only stalls is within reach, since it takes an outage to fill a disk. A disk that stays hung is one.
func (ps *peers) needsALowDisk() bool {
	var low protocol.Members
	for i := range ps.members {
		if ps.members[i].LowOnSpace {
			low.Add(protocol.Member(i))
		}
	}
	return low != 0 && !ps.isMajority(ps.membersReachableWithin(flow.OutageAfter)&^low&^ps.hungMembers())
}

// hungMembers is those whose disks have not answered for so long that it is an outage.
func (ps *peers) hungMembers() (hung protocol.Members) {
	for i := range ps.members {
		if ps.members[i].Stalled && ps.now-ps.members[i].workedAt >= hungOutage {
			hung.Add(protocol.Member(i))
		}
	}
	return hung
}

// needsAHungDisk reports whether every majority within reach includes one of those.
func (ps *peers) needsAHungDisk() bool {
	hung := ps.hungMembers()
	return hung != 0 && !ps.isMajority(ps.recentlyReachableMembers()&^hung)
}
