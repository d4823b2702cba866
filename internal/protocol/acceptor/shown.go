// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// showRate bounds the parts that one credential can have listed. It is all that one store can prepare.
var showRate = flow.Rate{Burst: 1 << 16, Interval: 15 * time.Microsecond}

// maxListed is how many of a service's parts may be listed when it shows another. Its marks cover them within two seconds.
const maxListed = 1 << 18

// onShow lists a part before its vote is sent; see participant/shown.go. A process that has been superseded gets no answer,
// since its successor may have had our list already. We may have missed that news, so nor does one that has yet to find the
// mark of anybody who has begun to serve. Whoever gets none asks again.
func (bd *binder) onShow(s *session, m protocol.Show) {
	ledger := bd.underWay.ledger
	if !s.mayVote() || !s.has(m.Service) || s.account.shows.Left(bd.now, showRate) <= 0 || len(bd.log.unsynced) >= maxUnsynced/2 || m.Board < max(s.newcomerIn, 1) {
		return
	}
	s.account.shows.Spend(bd.now, showRate, 1)
	if !slices.Contains(m.Roster.Services(m.ID), m.Service) { // or a thief could leave the store accused of losing another's commit
		return
	}
	switch series := ledger.series[m.ID.Epoch.Series]; {
	case ledger.inherited(m.ID.Epoch.Series), series != nil && series.Closed.Has(m.ID.Epoch.Number): // no vote can change its outcome
	case ledger.epoch(m.ID.Epoch) == nil && (series == nil || m.ID.Epoch.Number >= series.Reach && !series.spilled.Has(m.ID.Epoch.Number)):
		return // an invented id would have no outcome, and keep the keys waiting
	case bd.commitsOf(m.Service).Len() >= maxListed:
		return
	default:
		bd.writeCommits(identity.ShownRecord(m.Part))
	}
	if c := bd.underWay.find(m.ID); c != nil {
		c.noteShown(m.Service, bd.now)
	}
	answer := protocol.Shown{Part: m.Part}
	bd.log.onceSynced(func() { bd.net.Send(s.peer, answer) })
}

func (c *coordination) noteShown(service string, now protocol.Time) {
	for i := range c.parts {
		if p := &c.parts[i]; p.Service == service && p.shownAt == 0 {
			p.shownAt = now
		}
	}
}

// lastShown returns when the last part that has yet to vote was shown, if all of those have been.
func (c *coordination) lastShown() (at protocol.Time, all bool) {
	for i, p := range c.parts {
		if c.Prepared()&(1<<i) == 0 {
			if at = max(at, p.shownAt); p.shownAt == 0 {
				return 0, false
			}
		}
	}
	return at, at != 0
}
