// Progress: a mistake in this file can only cost time.

package participant

import (
	"github.com/keelwright/keelwright/internal/spare"
)

// ListHot implements [spare.HotLister].
func (p *Participant) ListHot(s *spare.HotSet) {
	p.Router.ListHot(s)
	spare.Hot(s, &p.pending)
	spare.Hot(s, &p.window)
	spare.Hot(s, &p.schedule)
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
	for _, tx := range p.schedule.Scheduled()[:min(p.schedule.Len(), spare.Few)] { // later ones will use the same memory
		spare.Hot(s, tx)
		spare.HotText(s, tx.first.service)
	}
	spare.HotStart(s, p.unsynced.prepared)
	spare.HotStart(s, p.syncing.prepared)
	spare.HotFunc(s, p.onVote)
}
