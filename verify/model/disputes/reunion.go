package disputes

import (
	"slices"

	"github.com/keelwright/keelwright/verify/model/search"
)

// A Reunion is a model of one transaction in an odd group that has replaced C. Once the group has caught up, B is resumed
// from a snapshot of its memory, and meets the old C. Their new session shows both that time has passed, so neither takes
// a commit in ballot 0 any more; see mayBeStray in acceptor/quorum.go. Each field takes something of that away.
type Reunion struct {
	TakesTheOthers bool // a member takes a commit from one that has been away
	TakesItsOwn    bool // or one that it repeats or gathers itself
	FrozenTogether bool // both machines are resumed with the session that they had
	VotesComeFirst bool // the snapshot has a vote, and may get the other before it meets any member
}

// A seat is what B or the old C has in memory.
type seat struct {
	accepted bool // the commit, in ballot 0
	promised bool // a higher ballot
}

type session uint8

const (
	oldSession session = iota // from before the transaction's series
	noSession
	newSession
)

type reunionState struct {
	parts             [2]part
	voted, registered [2]bool // its register has the commit
	b, c, snapshot    seat
	session           session // between those two
	replaced, resumed bool
	chosen            value // by the true group
}

// Explore checks that no service discards what another applies.
func (m Reunion) Explore() search.Result {
	return search.BreadthFirst(reunionState{}, m.steps, func(s *reunionState) string {
		if slices.Contains(s.parts[:], applied) && slices.Contains(s.parts[:], vetoed) {
			return Split
		}
		return ""
	})
}

func (m Reunion) steps(s *reunionState, offer func(string, func(*reunionState) bool)) {
	step := func(may bool, what string, change func(*reunionState)) {
		offer(what, func(n *reunionState) bool { change(n); return may })
	}
	both := [2]bool{true, true}
	takes := func(heedless bool) bool { return s.session == oldSession || s.session == newSession && heedless }
	for i, p := range s.parts {
		name := "PQ"[i : i+1]
		step(p == absent, name+" prepares", func(n *reunionState) { n.parts[i], n.voted[i] = held, true })
		step(p == absent, name+" vetoes", func(n *reunionState) { n.parts[i] = vetoed })
		step(p == held && s.session != noSession && s.voted == both, name+" accepts the commit in a higher ballot of B and C", func(n *reunionState) { n.registered[i] = true })
		step(p == held && (s.b.accepted && s.c.accepted || s.registered == both || s.chosen == commit), name+" applies its part", func(n *reunionState) { n.parts[i] = applied })
		step(p == held && s.chosen == presumedAbort && !s.registered[i], name+" finds no commit in its register, and obeys the abort", func(n *reunionState) { n.parts[i] = vetoed })
	}
	mayAccept := s.voted == both && !s.b.promised
	step(s.voted == both, "C accepts the commit", func(n *reunionState) { n.c.accepted = true })
	step(mayAccept && takes(m.TakesTheOthers), "B accepts C's commit", func(n *reunionState) { n.b.accepted = true })
	step(mayAccept && (takes(m.TakesItsOwn) || !s.resumed), "B accepts its own commit", func(n *reunionState) { n.b.accepted = true })
	step(mayAccept && s.session == noSession && m.VotesComeFirst, "B gets the last vote, and accepts", func(n *reunionState) { n.b.accepted = true })
	step(!s.replaced, "a snapshot is taken of B", func(n *reunionState) { n.snapshot = s.b })
	step(!s.replaced, "C is cut off and replaced", func(n *reunionState) { n.replaced, n.session = true, noSession })
	step(s.replaced && s.chosen == nothing, "the group closes the epoch", func(n *reunionState) {
		if n.b.promised, n.chosen = true, presumedAbort; s.b.accepted {
			n.chosen = commit
		}
	})
	step(s.chosen != nothing, "B is resumed", func(n *reunionState) {
		if n.b, n.resumed, n.session = s.snapshot, true, noSession; m.FrozenTogether {
			n.session = oldSession
		}
	})
	step(s.resumed && s.session == noSession, "B and C meet", func(n *reunionState) { n.session = newSession })
}
