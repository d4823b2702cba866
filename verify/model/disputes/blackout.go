package disputes

import "github.com/keelwright/keelwright/verify/model/search"

// A Blackout is a model of a transaction that both services hold, when every acceptor loses its last writes. It tries two rules
// that the product lacks, with stores that are honest and whole; see journal/silence-is-not-an-abort.md.
type Blackout struct {
	RecordsAborts bool // an abort is told only once some service has it in its register
	CommitsIfHeld bool // after the restart, a transaction commits unless a register has its abort
}

type blackoutState struct {
	chosen              value
	proposed            bool // an abort is on its way to the registers
	restarted           bool
	registers, promised [2]bool
	committed, aborted  bool // somebody has been told so
}

// Explore checks that no two outcomes are told.
func (m Blackout) Explore() search.Result {
	return search.BreadthFirst(blackoutState{}, m.steps, func(s *blackoutState) string {
		if s.committed && s.aborted {
			return BothTold
		}
		return ""
	})
}

func (m Blackout) steps(s *blackoutState, step func(string, func(*blackoutState) bool)) {
	open, recorded := s.chosen == nothing, s.registers != [2]bool{}
	step("a commit is saved", func(n *blackoutState) bool { n.chosen = commit; return open && !s.restarted })
	step("an abort is saved", func(n *blackoutState) bool {
		n.chosen, n.proposed = abort, m.RecordsAborts
		return open && !s.restarted
	})
	step("every disk loses its last writes", func(n *blackoutState) bool { n.chosen, n.restarted = nothing, true; return true })
	for i, name := range []string{"P", "Q"} {
		step(name+" records the abort", func(n *blackoutState) bool { n.registers[i] = true; return s.proposed && !s.promised[i] })
		step(name+" promises a later ballot", func(n *blackoutState) bool { n.promised[i] = true; return s.restarted })
	}
	step("the group decides again", func(n *blackoutState) bool {
		if n.chosen = abort; m.CommitsIfHeld && !recorded {
			n.chosen = commit
		} else if m.RecordsAborts {
			n.registers = [2]bool{true, true}
		}
		return open && s.promised == [2]bool{true, true}
	})
	step("committed is told", func(n *blackoutState) bool { n.committed = true; return s.chosen == commit })
	step("aborted is told", func(n *blackoutState) bool {
		n.aborted = true
		return s.chosen == abort && (recorded || !m.RecordsAborts)
	})
}
