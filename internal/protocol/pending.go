package protocol

import (
	"cmp"
	"slices"
	"time"
)

// Progress is how far a coordinator has got with a transaction.
type Progress struct {
	ID     ID
	Age    time.Duration
	Phase  string // voting, probing, yielding, promising or accepting
	Ballot Ballot // in the last two

	Prepared []string // the services known to hold their parts
	Awaited  []string // those that owe a vote, or an answer in place of an acceptor that is away
	Unheard  []Member // later, the acceptors that owe an answer
}

func (p phase) String() string {
	return [...]string{"voting", "probing", "yielding", "promising", "accepting"}[p]
}

// Pending describes the oldest of the transactions that we have been coordinating for at least a
// given time, and counts them all.
func (a *Acceptor) Pending(now Time, atLeast time.Duration, most int) (oldest []Progress, total int) {
	old := slices.DeleteFunc(a.coordinations.all(), func(c *coordination) bool { return now-c.enteredAt < atLeast })
	slices.SortFunc(old, func(x, y *coordination) int { return cmp.Compare(x.enteredAt, y.enteredAt) })
	for _, c := range old[:min(len(old), most)] {
		oldest = append(oldest, a.progress(now, c))
	}
	return oldest, len(old)
}

func (a *Acceptor) progress(now Time, c *coordination) Progress {
	p := Progress{ID: c.id, Age: max(now-c.enteredAt, 0), Phase: c.currentPhase().String(), Ballot: c.ownBallot()}
	for i, name := range c.standIns() {
		if c.preparedSet()&(1<<i) != 0 {
			p.Prepared = append(p.Prepared, name)
		}
		owesVote := c.currentPhase() == voting && (c.preparedSet()|c.deferred)&(1<<i) == 0
		owesReport := c.inquiring && c.driving() && !c.hasReported(i) || !a.hasStandIn(c) && !a.canGoWide(c.epoch.series)
		if owesVote || owesReport {
			p.Awaited = append(p.Awaited, name)
		}
	}
	for m := range Member(a.cfg.Size) {
		if c.currentPhase() != voting && c.currentPhase() != yielding && !c.tally.heardFrom().has(m) {
			p.Unheard = append(p.Unheard, m)
		}
	}
	return p
}
