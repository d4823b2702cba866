package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A service that contradicts the acceptors may be right, because one of their disks is bad, or wrong, because its
// store was restored or its credential lies. A bare majority cannot tell which, and waits for the others. That is the
// symptom of [waitsForADispute], but only once a member of that majority has heard such an answer.

// noteShown notes what an acceptor hears from a service, honest or not, of how a transaction must end.
func (w *world) noteShown(to *process, m protocol.Message) {
	r := asReport(m)
	t := w.byID[r.ID]
	if t == nil {
		return
	}
	w.noteStillHeld(t, r)
	var member uint16
	for _, a := range w.acceptors {
		if a.process == to && a.group.id == t.ID.Epoch.Series.Group() {
			member = 1 << a.member
		}
	}
	switch {
	case r.State == protocol.PartVetoed:
		if t.shown[protocol.Aborted] |= member; t.saved == protocol.Committed {
			w.count(commitsDisputed)
		}
	case r.State == protocol.PartCommitted:
		t.shown[protocol.Committed] |= member
	case r.State == protocol.PartHeld && !r.Accepted.IsZero():
		t.shown[r.Outcome] |= member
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

// undisputedSince is since when no service has contradicted what some members may report as their highest value, or
// [protocol.Never] if one still does. It is 0 unless there was a bad disk, a restore or a lie.
func (w *world) undisputedSince(t *transaction, members []*acceptor) (since time.Duration) {
	if !w.mayMislead(t) && !slices.ContainsFunc(members, func(a *acceptor) bool { return a.bad }) {
		return 0
	}
	var set uint16
	for _, a := range members {
		set |= 1 << a.member
	}
	type proposal struct {
		ballot protocol.Ballot
		value  protocol.Outcome
		disks  uint16
		at     [protocol.MaxMembers]time.Duration
	}
	proposals := []proposal{{protocol.Ballot{}, protocol.Aborted, t.vetoed.disks, t.vetoed.at}}
	for b, x := range t.ballots {
		proposals = append(proposals, proposal{b, x.value, x.disks, x.at})
	}
	for b, x := range w.closing(t.ID.Epoch).ballots {
		proposals = append(proposals, proposal{b, listed(x.value, t), x.disks, x.at})
	}
	for _, p := range proposals {
		opposite := protocol.Committed
		if p.value == protocol.Committed {
			opposite = protocol.Aborted
		}
		shown := t.shown[opposite]
		if p.ballot.IsZero() && p.value == protocol.Committed {
			shown |= t.vetoed.disks // an abort in the same ballot passes on a veto that its proposer heard
		}
		if p.disks&set == 0 || shown&set == 0 {
			continue
		}
		// A value no longer matters once a sound disk among them has one from a higher ballot.
		superseded := protocol.Never
		for _, higher := range proposals {
			for _, a := range members {
				if p.ballot.Less(higher.ballot) && higher.disks&(1<<a.member) != 0 && a.soundIn(t.ID.Epoch.Series) {
					superseded = min(superseded, higher.at[a.member])
				}
			}
		}
		since = max(since, superseded)
	}
	return since
}
