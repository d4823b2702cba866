// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// A blackout can leave a service to recover every undecided transaction that it has a part in, and recoveries are rationed
// by credential; see orphans.go. So all the members together expose a credential to no more than a bare majority would recover for it.

// overexposed reports whether a service's credential has our share of that. The count includes transactions that have become recoveries.
// A submitter that has few of them may still add some, so that another cannot shut it out.
func (ad *admission) overexposed(svc *service, submitter *account) bool {
	// The later members in a series' order wait for the first, and so have time for only half of their rations.
	share := vetoRate.Burst * (quorum.Majority(ad.cfg.Size) + 1) / 2 / ad.cfg.Size
	return svc.account != nil && svc.account.exposed >= share && !ad.coordinations.Fits(submitter.coordinations, 1, share)
}

// expose counts a transaction once against each of its services' credentials.
func (c *coordination) expose() {
	c.endExposure() // it may have been submitted before
	for _, p := range c.parts {
		if acct := p.service.account; acct != nil && !slices.Contains(c.exposes, acct) {
			c.exposes = append(c.exposes, acct)
			acct.exposed++
		}
	}
}

func (c *coordination) endExposure() {
	for _, acct := range c.exposes {
		acct.exposed--
	}
	c.exposes = c.fewExposed[:0]
}
