package disputes

import (
	"slices"

	"github.com/keelwright/keelwright/verify/model/search"
)

// A Resumption is a model of an odd group that has replaced C, while the old C and a snapshot of B's memory can still run.
// Those two commit in ballot 0 whatever both services have voted for, as a healthy majority must. So only the true group
// can prevent a split, and the model compares the rules by which it might; see journal/a-replaced-machine-is-a-bad-disk.md.
type Resumption struct {
	Closes       Closing
	NeedsWitness bool // a presumed abort is told only once a service has vetoed its part unasked
}

// A Closing says when the new machine may help to close an epoch from before it.
type Closing uint8

// The rules. The product has the first.
const (
	AtOnce     Closing = iota
	Never              // the new machine counts only beside all of a transaction's services
	OnceUnheld         // each service has said that it holds nothing in the series
	OnceFenced         // and has saved that it will prepare nothing more there
)

// The ways in which such a rule can fail, besides [Split].
const (
	Frozen   = "everybody can talk, and only an operator can release the locks"
	Unclosed = "the epoch never closes"
)

type resumedState struct {
	parts   [2]part
	voted   [2]bool // and that vote may reach the old machine at any time
	cleared [2]bool // it has said that it holds nothing
	chosen  value   // by the true group
	closed  bool
}

// Explore checks that there is one outcome, that the true group can release every lock, and that the epoch can close.
func (m Resumption) Explore() search.Result {
	closes := false
	r := search.BreadthFirst(resumedState{}, m.steps, func(s *resumedState) string {
		switch closes = closes || s.closed; {
		case slices.Contains(s.parts[:], applied) && slices.Contains(s.parts[:], vetoed):
			return Split
		case s.chosen == presumedAbort && s.parts == [2]part{held, held} && !m.tellsAbort(s):
			return Frozen
		}
		return ""
	})
	if r.Violation == "" && !closes {
		r.Violation = Unclosed
	}
	return r
}

func (m Resumption) tellsAbort(s *resumedState) bool {
	return slices.Contains(s.parts[:], vetoed) || s.chosen == presumedAbort && !m.NeedsWitness && !slices.Contains(s.parts[:], applied)
}

func (m Resumption) steps(s *resumedState, offer func(string, func(*resumedState) bool)) {
	step := func(may bool, what string, change func(*resumedState)) {
		offer(what, func(n *resumedState) bool { change(n); return may })
	}
	for i, p := range s.parts {
		name, fenced := "PQ"[i:i+1], s.cleared[i] && m.Closes == OnceFenced
		step(p == absent && !fenced, name+" prepares", func(n *resumedState) { n.parts[i], n.voted[i] = held, true })
		step(p == absent, name+" vetoes", func(n *resumedState) { n.parts[i] = vetoed })
		step(p != held, name+" says that it holds nothing", func(n *resumedState) { n.cleared[i] = true })
		step(p == held && s.voted == [2]bool{true, true}, name+" applies the commit of the old machine and the snapshot", func(n *resumedState) { n.parts[i] = applied })
		step(p == held && m.tellsAbort(s), name+" obeys the group's abort", func(n *resumedState) { n.parts[i] = vetoed })
	}
	step(s.chosen == nothing && s.parts == [2]part{held, held}, "the group commits with both services", func(n *resumedState) { n.chosen = commit })
	step(m.Closes == AtOnce || m.Closes != Never && s.cleared == [2]bool{true, true}, "the group closes the epoch", func(n *resumedState) {
		if n.closed = true; n.chosen == nothing {
			n.chosen = presumedAbort
		}
	})
}
