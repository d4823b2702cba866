// Progress: a mistake in this file can only cost time.

package participant

import (
	"github.com/keelwright/keelwright/internal/spare"
)

// ListHot implements [spare.HotLister].
func (p *Participant) ListHot(s *spare.HotSet) {
	p.Router.ListHot(s)
	spare.HotFields(s, &p.store, &p.pending)
	p.pending.ListHot(s)
	spare.HotFields(s, &p.schedule, &p.spare)
	spare.HotFields(s, &p.storeLag, &p.showings)
	spare.Hot(s, &p.showings)
	spare.HotMethods(s, p.store)
	spare.Hot(s, p.claim)
	if spare.Hot(s, p.sharing); p.sharing != nil {
		spare.HotMap(s, p.sharing.doubts)
		spare.HotMap(s, p.sharing.watch.lacked)
	}
	positions, first := p.schedule.Order()
	spare.HotStart(s, p.schedule.Scheduled())
	spare.HotStart(s, positions)
	spare.Hot(s, first)
	p.spare.ListHot(s)
	for _, tx := range p.schedule.Scheduled()[:min(p.schedule.Len(), 2*spare.Few)] { // later ones will use the same memory
		spare.Hot(s, tx)
		spare.HotText(s, tx.first.service)
	}
	spare.HotStart(s, p.unsynced.prepared)
	spare.HotStart(s, p.syncing.prepared)
	spare.HotFunc(s, p.onVote)
}
