// Progress: a mistake in this file can only cost time.

package acceptor

import "github.com/keelwright/keelwright/internal/protocol"

// With so many sessions, the limits of the clients and services add up to far more than our links to them can queue.
const sessionsBeyondTheirLimits = 500

// timedFrom is when the time began by which the coordinator's limit judges a transaction. As a rule that is only the members'
// part, since the services have limits of their own. In a crowd each of those has a transaction or two, and never fills.
// So there the votes count too. One prompt transaction keeps the limit open, so a few slow services do not close it.
func (ad *admission) timedFrom(c *coordination) protocol.Time {
	if len(ad.peers.subscribers) > sessionsBeyondTheirLimits && c.payer != nil && !c.begun {
		return c.enteredAt
	}
	return c.askedAt
}
