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
	Phase  string          // voting, probing, yielding, promising or accepting; doubting, if its abort is presumed; or unclaimed, see strays.go
	Ballot protocol.Ballot // while promising or accepting

	Prepared []string          // the services known to hold their parts
	Awaited  []string          // those that owe a vote, or an answer in place of an acceptor that is away
	Unheard  []protocol.Member // later, the acceptors that owe an answer

	Services     []string // as in [Decided]
	Instructions [][]byte
}

// Pending describes the oldest of the transactions that we have been coordinating, or asking a holder's fellow services
// about, or have been asked about in vain, for at least a given time, and counts them all.
func (a *Acceptor) Pending(now protocol.Time, atLeast time.Duration, most int) (oldest []Progress, total int) {
	type wait struct {
		since    protocol.Time
		progress func() Progress
	}
	var waits []wait
	for _, c := range a.underWay.Scheduled() {
		waits = append(waits, wait{c.enteredAt, func() Progress { return a.peers.progress(now, c) }})
	}
	for _, x := range a.doubter.timers.Scheduled() {
		if x.presumed && x.held {
			waits = append(waits, wait{x.began, func() Progress { return x.progress(now) }})
		}
	}
	for id, s := range a.strays {
		waits = append(waits, wait{s.since, func() Progress {
			return Progress{ID: id, Age: now - s.since, Phase: "unclaimed", Prepared: s.holders, Services: s.services}
		}})
	}
	waits = slices.DeleteFunc(waits, func(w wait) bool { return now-w.since < atLeast })
	slices.SortFunc(waits, func(x, y wait) int { return cmp.Compare(x.since, y.since) })
	for _, w := range waits[:min(len(waits), most)] {
		oldest = append(oldest, w.progress())
	}
	return oldest, len(waits)
}

func (x *doubt) progress(now protocol.Time) Progress {
	p := Progress{ID: x.abort.ID, Age: max(now-x.began, 0), Phase: "doubting", Services: x.roster()}
	for i, name := range x.services {
		if x.round.Silent().Has(i) {
			p.Awaited = append(p.Awaited, name)
		} else if x.round.Unfinished().Has(i) {
			p.Prepared = append(p.Prepared, name)
		}
	}
	return p
}

func (ps *peers) progress(now protocol.Time, c *coordination) Progress {
	p := Progress{ID: c.id, Age: max(now-c.enteredAt, 0), Phase: c.Phase().String(), Ballot: c.Ballot(), Services: c.Services(), Instructions: c.instructions(nil)}
	for i, name := range c.askableServices() {
		if c.Prepared()&(1<<i) != 0 {
			p.Prepared = append(p.Prepared, name)
		}
		owesVote := c.Phase() == paxos.Voting && (c.Prepared()|c.deferred)&(1<<i) == 0
		owesReport := c.inquiring && c.Driving() && !c.HasReported(i) || !ps.canAskParticipant(c) && !ps.canGoWide(c.epoch.series)
		if owesVote || owesReport {
			p.Awaited = append(p.Awaited, name)
		}
	}
	for m := range protocol.Member(ps.cfg.Size) {
		if c.Phase() != paxos.Voting && c.Phase() != paxos.Yielding && !c.tally.Heard().Has(m) {
			p.Unheard = append(p.Unheard, m)
		}
	}
	return p
}
