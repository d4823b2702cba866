// Progress: a mistake in this file can only cost time.

package participant

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// reroute takes the transactions whose coordinator has fallen silent to the next acceptor.
func (p *Participant) reroute() {
	for _, tx := range p.schedule.All() {
		switch {
		case tx.outcome != protocol.Undecided || !p.Stranded(tx.Route):
		case p.MayFailOver(&tx.Route):
			p.askNext(tx)
		default:
			p.schedule.Set(tx, min(tx.Due(), tx.FailedOverAt+flow.RetryInterval))
		}
	}
}

func (p *Participant) askNext(tx *transaction) {
	for _, s := range tx.parts {
		p.showOurselves(s)
	}
	if p.MoveOn(&tx.Route, tx.id.Epoch.Series) {
		p.Send(tx.At, p.ask(tx))
	}
}

func (p *Participant) ask(tx *transaction) protocol.Ask {
	return protocol.Ask{ID: tx.id, Roster: tx.roster, Age: tx.age(p.Now)}
}

// fetchRoster asks the store for the roster of a transaction that was found there. It asks
// about every part, since a replica may have finished some.
func (p *Participant) fetchRoster(tx *transaction) {
	for _, s := range tx.parts {
		if job := p.recovering[s.part()]; tx.roster == nil && tx.outcome == protocol.Undecided && (job == nil || job.queued) {
			p.recover(s.part(), protocol.Register{}, 0)
		}
	}
}
