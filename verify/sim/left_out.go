package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// In a series that leaves members out, no mark excuses a lock that waits for another service. The clock of such a lock
// runs while its own service can talk to the other members, if those have been running and in touch all along.

// An absence is the members that a series leaves out, and when a disk first had that.
type absence struct {
	members protocol.Members
	savedAt time.Duration
}

const seriesWithoutAMember = "series that leave a member out"

// reconnectTime is how long members that can talk may take to have a session.
const reconnectTime = 2 * time.Second

func (w *world) noteAbsence(s protocol.Series) {
	if known, ok := w.absences[s.ID]; ok && known.members != s.LeftOut {
		w.violate("a series has one set of voters", "%v leaves out both %b and %b", s.ID, known.members, s.LeftOut)
	} else if !ok {
		if w.absences[s.ID] = (absence{s.LeftOut, w.now}); s.LeftOut != 0 {
			w.count(seriesWithoutAMember)
		}
	}
}

// owedWithoutOtherServices is when that clock started, or [protocol.Never].
func (w *world) owedWithoutOtherServices(g *group, x wait) time.Duration {
	series := x.t.ID.Epoch.Series
	away := w.absences[series]
	if away.members == 0 || x.what != "holds" || series.Group() != g.id {
		return protocol.Never
	}
	included := slices.DeleteFunc(slices.Clone(g.members), func(a *acceptor) bool { return away.members.Has(a.member) })
	for _, a := range g.members {
		if a.replaces != nil || !away.members.Has(a.member) && w.talkingToAll(a.process, included) > away.savedAt-reconnectTime {
			return protocol.Never
		}
	}
	if w.unrestarted(included, series) < len(included) {
		return protocol.Never
	}
	since := max(w.gatheredSince(included, x), w.unhinderedSince(g, included, x))
	for _, s := range w.stores {
		if slices.Contains(s.processes, x.waiters[0]) {
			since = max(since, s.outageEnds)
		}
	}
	return since
}
