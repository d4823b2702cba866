package disputes

import "slices"

// A Replacement is a model of an abort that the group has presumed in a series from before a replacement, while both
// services hold their parts. The old machine and an emptied member may still commit it; see acceptor/witnesses.go.
// Any service may be out of reach, but for the one that asks.
type Replacement struct {
	Dies     bool // a service may die between being sent the abort and discarding its part
	Expires  bool // the group may stop asking anybody, as it does once the list is dropped, or if the abort was not presumed
	Heedless bool // a service does not look in its own register before it obeys
	Replicas bool // one replica may accept the commit after another has looked
	Mutation Mutation
}

type replacedState struct {
	parts     [2]part
	registers [2]bool // it has accepted the old machine's commit
	looked    [2]bool // it has been sent the abort, and found no commit there
	saved     bool    // that the abort was told, after which nobody is asked
	told      bool    // to a client
}

// Explore checks that no part is applied if another is discarded, or if a client is told of the abort.
func (m Replacement) Explore() (r Result) {
	start := replacedState{parts: [2]part{held, held}}
	traces := map[replacedState][]string{start: nil}
	for queue := []replacedState{start}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if r.States = len(traces); slices.Contains(s.parts[:], applied) && (s.told || slices.Contains(s.parts[:], vetoed)) {
			return Result{States: r.States, Violation: Split, Trace: traces[s]}
		}
		m.steps(s, func(what string, change func(*replacedState)) {
			next := s
			change(&next)
			if _, seen := traces[next]; !seen {
				traces[next], queue = append(slices.Clip(traces[s]), what), append(queue, next)
			}
		})
	}
	return r
}

func (m Replacement) steps(s replacedState, step func(string, func(*replacedState))) {
	for i, p := range s.parts {
		if p != held {
			continue
		}
		name := "PQ"[i : i+1]
		if !s.looked[i] || m.Replicas {
			step(name+" accepts the old machine's commit", func(n *replacedState) { n.registers[i] = true })
		}
		if s.registers == [2]bool{true, true} {
			step(name+" applies its part", func(n *replacedState) { n.parts[i] = applied })
		}
		if s.looked[i] || s.parts[1-i] == vetoed {
			step(name+" discards its part", func(n *replacedState) { n.parts[i] = vetoed })
		}
		if s.looked[i] && m.Dies {
			step(name+" dies", func(n *replacedState) { n.looked[i] = false })
		}
		if s.registers[i] && !s.saved && m.Mutation != RegisterIsNoWitness {
			continue // it disputes the abort
		}
		if m.Heedless {
			step(name+" asks the group, and discards its part", func(n *replacedState) { n.saved, n.parts[i] = true, vetoed })
		} else {
			step(name+" asks the group, and looks", func(n *replacedState) { n.saved, n.looked[i] = true, !s.registers[i] })
		}
		if m.Dies {
			step(name+" asks the group, and dies", func(n *replacedState) { n.saved = true })
		}
	}
	if m.Expires {
		step("the group stops asking", func(n *replacedState) { n.saved = true })
	}
	switch {
	case slices.Contains(s.parts[:], vetoed), m.Mutation == ClientNeedsNoWitness:
		step("a client is told of the abort", func(n *replacedState) { n.saved, n.told = true, true })
	case m.Mutation == LookupSavesTelling:
		step("a client asks in vain", func(n *replacedState) { n.saved = true })
	}
}
