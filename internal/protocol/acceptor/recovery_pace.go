// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"cmp"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// On acceptors that are short of CPU, recoveries and new transactions compete. Which gives way depends on who vouches
// for the recovery, since an acceptor cannot tell an invented id from that of a transaction which holds locks:
//
//	who has asked                                  its pace      new work that gives way to it
//	its submitter, or a service and somebody else  the usual     everybody's
//	one service, after a fault, within its share   the usual     that service's
//	anybody else                                   a fixed share the asker's

// mayProbe paces recoveries by how slowly the acceptors answer each other. Those that have begun then finish
// quickly, and before a rival loses patience. A credential that asks for far less than the others never waits.
func (tk *takeover) mayProbe(c *coordination) bool {
	pool := &tk.admission.coordinations
	acct := cmp.Or(c.payer, c.asker)
	if pool.Total < flow.LeastInFlight || acct == nil || pool.Fits(acct.coordinations, 0, pool.Total/8) {
		return true
	}
	wait, slowest := tk.peers.queueing()
	if wait = max(wait, tk.admission.linksBehind()); wait >= backedUp {
		tk.backedUpUntil = tk.now + flow.OutageAfter // a member works in long turns, and shows no queue just after one
	}
	if tk.peers.rank(c.id.Epoch.Series) > 0 {
		// The first in order is soon asked too, and will announce the outcome. Queues take time to show, so this does
		// not wait for them.
		if !c.begun && tk.now < c.enteredAt+min(3*tk.backlogTime(), maxBacklogTime) {
			return false
		}
		if tk.now < c.enteredAt+2*flow.AskInterval { // the slowest may be the first in order, and busy with these
			wait = max(wait, slowest)
		}
		wait *= laterRankPace
	}
	rate := flow.Rate{Burst: probesPerWait / 2, Interval: min(max(wait-idleQueueing, 0)/probesPerWait, maxProbeInterval)}
	if rate.Interval > 0 && tk.probes.Left(tk.now, rate) <= 0 {
		return false
	}
	if tk.givesWay(c) && !tk.spendLookupShare(c.asker, rate) {
		return false
	}
	if rate.Interval > 0 && !c.believed && tk.restsOnOneWord(c) && tk.mayBeStranded(c) {
		c.believed = true
		c.asker.believed.Spend(tk.now, strandedRate, 1)
	}
	tk.probes.Spend(tk.now, rate, 1)
	return true
}

// spendLookupShare reports whether a credential may begin a recovery that gives way. At the usual pace, those would
// keep up a queue for which the others' transactions are refused.
func (tk *takeover) spendLookupShare(acct *account, usual flow.Rate) bool {
	share := flow.Rate{Burst: usual.Burst, Interval: min(lookupPace*usual.Interval, maxLookupInterval)}
	if tk.now < tk.backedUpUntil {
		share.Interval = maxLookupInterval
	}
	if share.Interval > 0 && acct.probes.Left(tk.now, share) <= 0 {
		return false
	}
	acct.probes.Spend(tk.now, share, 1)
	return true
}

// noteTrouble follows a recovery that is held back, or meets a higher ballot. If it holds locks, all new transactions
// give way to it. Anybody can invent ids by the thousand, so on one credential's word only its own work does.
func (tk *takeover) noteTrouble(c *coordination) {
	if tk.restsOnOneWord(c) {
		c.asker.troubleAt = tk.now
	} else {
		tk.troubleAt = tk.now
	}
}

// restsOnOneWord reports whether a transaction may be invented: it was not submitted here, and either no service has
// asked about it, or nobody else has. If it is real, whoever else holds locks for it will ask too.
func (tk *takeover) restsOnOneWord(c *coordination) bool {
	return c.payer == nil && c.weight > 0 && (tk.now >= c.heldUntil || !c.seconded)
}

// mayBeStranded reports whether such a transaction is taken for a service's own part, which a fault has left without a
// coordinator. An invented one looks the same, so each credential is believed of a fixed share of them.
func (tk *takeover) mayBeStranded(c *coordination) bool {
	return tk.now < c.heldUntil && !tk.peers.undisturbed(c.epoch.series) &&
		(c.believed || c.asker.believed.Left(tk.now, strandedRate) > 0)
}

// givesWay reports whether a recovery is taken for a mere lookup, while other credentials have new work.
func (tk *takeover) givesWay(c *coordination) bool {
	return tk.restsOnOneWord(c) && !tk.mayBeStranded(c) && tk.admission.othersAreWorking(c.asker)
}

// strained reports whether recoveries that last had trouble at the given time have it because the acceptors are short
// of CPU.
func (tk *takeover) strained(troubleAt protocol.Time) bool {
	if troubleAt == 0 || tk.now >= troubleAt+flow.OutageAfter {
		return false
	}
	// One member that is far behind may be driving most of the recoveries, and new transactions are its work too.
	wait, slowest := tk.peers.queueing()
	recoveries := tk.admission.coordinations.Total - tk.admission.limit.Total
	return wait >= backedUp || slowest >= flow.CongestedAfter && recoveries >= flow.LeastInFlight
}
