package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A service that contradicts the acceptors may be right, because one of their disks is bad, or wrong, because its
// store was restored or its credential lies. A bare majority cannot tell which, and waits for the others. That is the
// one wait that P4 is excused here, and only once an acceptor has heard such an answer.

// noteShown notes what an acceptor hears from a service, honest or not, of how a transaction must end.
func (w *world) noteShown(m protocol.Message) {
	r := asReport(m)
	switch t := w.byID[r.ID]; {
	case t == nil:
	case r.State == protocol.PartVetoed:
		if t.shown[protocol.Aborted] = true; t.saved == protocol.Committed {
			w.count(commitsDisputed)
		}
	case r.State == protocol.PartCommitted:
		t.shown[protocol.Committed] = true
	case r.State == protocol.PartHeld && !r.Accepted.IsZero():
		t.shown[r.Outcome] = true
	}
}

// asReport is what a message says of its sender's store. A vote says something only if it is a veto.
func asReport(m protocol.Message) (r protocol.Report) {
	switch m := m.(type) {
	case protocol.Report:
		return m
	case protocol.DirectVote:
		return asReport(m.Vote)
	case protocol.Vote:
		if r.ID, r.Service = m.ID, m.Service; m.Vetoed {
			r.State = protocol.PartVetoed
		}
	}
	return r
}

// undisputedSince is [protocol.Never] if some members have accepted one outcome and a service has shown the other,
// after a bad disk, a restore or a lie. Otherwise it is 0.
func (w *world) undisputedSince(t *transaction, members []*acceptor) time.Duration {
	if !w.mayMislead(t) && !slices.ContainsFunc(members, func(a *acceptor) bool { return a.bad }) {
		return 0
	}
	var set uint16
	for _, a := range members {
		set |= 1 << a.member
	}
	accepted := map[protocol.Outcome]bool{protocol.Aborted: t.vetoed.disks&set != 0}
	for _, x := range t.ballots {
		accepted[x.value] = accepted[x.value] || x.disks&set != 0
	}
	for _, x := range w.closing(t.ID.Epoch).ballots {
		value := listed(x.value, t)
		accepted[value] = accepted[value] || x.disks&set != 0
	}
	if accepted[protocol.Committed] && t.shown[protocol.Aborted] || accepted[protocol.Aborted] && t.shown[protocol.Committed] {
		return protocol.Never
	}
	return 0
}
