package marks

import (
	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/verify/model/search"
)

// Accepting asks whether the acceptance of a commit could stand in for the [Listing] of its parts, and so save a round trip.
// No such rule is in the product; journal/runs.md says why. A member accepts only where it would have listed, and the
// coordinator, which is member 0, lists the vote that it has in hand. One acceptance is enough for the transaction to
// commit at any later time, since a recovery cannot tell it from what is left of a quorum.
type Accepting struct {
	Size int

	AcceptsLast bool // the coordinator accepts only once another member has
	SavesFirst  bool // and proposes only once its own listing is on disk
}

type accepter struct {
	superseded    bool // the voter is, here
	listed, saved bool
	silent        bool // its list, as the successor took it, lacked the part
}

type accepters struct {
	members            [6]accepter
	proposed, accepted bool
}

func (a Accepting) steps(_ *accepters, offer func(string, func(*accepters) bool)) {
	offer("the coordinator proposes", func(s *accepters) bool {
		s.proposed = true
		return s.members[0].saved || s.members[0].listed && !a.SavesFirst
	})
	for i := range a.Size {
		step := func(label string, change func(*accepters, *accepter) bool) {
			offer(string(rune('A'+i))+" "+label, func(s *accepters) bool { return change(s, &s.members[i]) })
		}
		step("accepts, and syncs", func(s *accepters, m *accepter) bool {
			allowed := s.proposed && !m.superseded && (i > 0 || !a.AcceptsLast || s.accepted)
			m.listed, m.saved, s.accepted = true, true, true
			return allowed
		})
		step("syncs", func(_ *accepters, m *accepter) bool { m.saved = m.listed; return true })
		step("crashes", func(_ *accepters, m *accepter) bool { m.listed = m.saved; return true })
		step("gives the successor its list", func(_ *accepters, m *accepter) bool {
			m.superseded, m.silent = true, m.silent || !m.listed
			return true
		})
	}
}

// Check explores every state.
func (a Accepting) Check() search.Result {
	return search.BreadthFirst(accepters{members: [6]accepter{{listed: true}}}, a.steps, func(s *accepters) string {
		silent := 0
		for _, m := range s.members {
			if m.silent {
				silent++
			}
		}
		if s.accepted && silent >= quorum.Majority(a.Size) {
			return "work begins without a part that can still commit"
		}
		return ""
	})
}
