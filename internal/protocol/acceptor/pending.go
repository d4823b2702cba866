// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// Progress is how far a coordinator has got with a transaction.
type Progress struct {
	ID     protocol.ID
	Age    time.Duration
	Phase  string          // voting, probing, yielding, promising or accepting
	Ballot protocol.Ballot // in the last two

	Prepared []string          // the services known to hold their parts
	Awaited  []string          // those that owe a vote, or an answer in place of an acceptor that is away
	Unheard  []protocol.Member // later, the acceptors that owe an answer

	Services     []string // as in [Decided]
	Instructions [][]byte
}

// Pending describes the oldest of the transactions that we have been coordinating for at least a
// given time, and counts them all.
func (a *Acceptor) Pending(now protocol.Time, atLeast time.Duration, most int) (oldest []Progress, total int) {
	old := slices.DeleteFunc(a.coordinator.coordinations.All(), func(c *coordination) bool { return now-c.enteredAt < atLeast })
	slices.SortFunc(old, func(x, y *coordination) int { return cmp.Compare(x.enteredAt, y.enteredAt) })
	for _, c := range old[:min(len(old), most)] {
		oldest = append(oldest, a.coordinator.progress(now, c))
	}
	return oldest, len(old)
}

func (co *coordinator) progress(now protocol.Time, c *coordination) Progress {
	p := Progress{ID: c.id, Age: max(now-c.enteredAt, 0), Phase: c.Phase().String(), Ballot: c.Ballot(), Services: c.Services(), Instructions: c.instructions(nil)}
	for i, name := range c.askableServices() {
		if c.Prepared()&(1<<i) != 0 {
			p.Prepared = append(p.Prepared, name)
		}
		owesVote := c.Phase() == paxos.Voting && (c.Prepared()|c.deferred)&(1<<i) == 0
		owesReport := c.inquiring && c.Driving() && !c.HasReported(i) || !co.canAskParticipant(c) && !co.peers.canGoWide(c.epoch.series)
		if owesVote || owesReport {
			p.Awaited = append(p.Awaited, name)
		}
	}
	for m := range protocol.Member(co.cfg.Size) {
		if c.Phase() != paxos.Voting && c.Phase() != paxos.Yielding && !c.tally.Heard().Has(m) {
			p.Unheard = append(p.Unheard, m)
		}
	}
	return p
}
