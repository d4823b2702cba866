// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// slowReplicaMargin is how much longer than thrice another's a replica's quickest votes take before it is avoided.
// It leaves alone a replica that is only in another zone.
const slowReplicaMargin = 15 * time.Millisecond

// A replicaPace is how quickly one replica of a service votes.
type replicaPace struct {
	usualVote time.Duration // 0 before the first
	slow      bool          // as of its last vote
}

// noteVoteTime takes in how long a replica took to prepare a part.
func (svc *service) noteVoteTime(s *session, took time.Duration) {
	s.usualVote = flow.FollowQuickest(s.usualVote, took)
	s.slow = s.usualVote > slowReplicaMargin && slices.ContainsFunc(svc.sessions, func(other *session) bool {
		return other.usualVote > 0 && s.usualVote > 3*other.usualVote+slowReplicaMargin
	})
}

// avoidedFor reports whether a transaction should go to another replica if it can. One in 512 does not, to find out if
// this one has recovered.
func (p *replicaPace) avoidedFor(id protocol.ID) bool {
	return p.slow && (id.Digest[2] != 0 || id.Digest[3]&1 != 0)
}
