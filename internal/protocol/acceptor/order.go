// Progress: a mistake in this file can only cost time.

package acceptor

import "github.com/keelwright/keelwright/internal/protocol"

// A service whose keys are contended is asked first, so that a transaction which loses there has
// locked nothing anywhere else.

// contendedShare is the share of a service's votes that must be conflicts for it to count as contended.
const contendedShare = 0.02

func (svc *service) noteVote(m protocol.Vote) {
	if svc.conflicts *= 0.99; !m.Prepared && (m.Cause == protocol.Conflict || m.Cause == protocol.Contended) {
		svc.conflicts += 0.01
	}
}

// orderByContention picks the services to ask once the others have voted.
func (c *coordination) orderByContention() {
	var contended uint64
	for i, p := range c.parts {
		if p.service.conflicts > contendedShare {
			contended |= 1 << i
		}
	}
	if all := uint64(1)<<len(c.parts) - 1; c.deferred == 0 && contended != 0 && contended != all {
		c.deferred = all &^ contended
	}
}
