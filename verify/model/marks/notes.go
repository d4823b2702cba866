package marks

import (
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/verify/model/search"
)

// Notes is a model of the processes of one store, which start at any time, may stop at any step, and never reach a wide
// quorum. Each reads the board, reads the store's note, raises that, and posts that it serves. The store must be named
// exactly if a release that kept no notes has served it.
type Notes struct {
	ServedEarlier bool // by such a release

	PostFirst     bool // a process posts before it raises the note
	ReadBoardLast bool // or reads the board after the note
}

type noted struct {
	note      identity.Naming
	served    bool
	processes [processes]struct {
		done      int
		sawServed bool
		sawNote   identity.Naming
	}
}

// Check explores every state.
func (r Notes) Check() search.Result {
	order := []string{"reads the board", "reads the note", "raises the note", "posts"}
	if r.PostFirst {
		order[2], order[3] = order[3], order[2]
	} else if r.ReadBoardLast {
		order[0], order[1] = order[1], order[0]
	}
	steps := func(s *noted, step func(string, func(*noted) bool)) {
		for i, p := range s.processes {
			if p.done == len(order) {
				continue
			}
			step("a process "+order[p.done], func(n *noted) bool {
				switch n.processes[i].done++; order[p.done] {
				case "reads the board":
					n.processes[i].sawServed = n.served
				case "reads the note":
					n.processes[i].sawNote = n.note
				case "raises the note":
					n.note = max(n.note, identity.FirstNaming([]identity.Naming{p.sawNote}, p.sawServed))
				case "posts":
					n.served = true
				}
				return true
			})
		}
	}
	return search.BreadthFirst(noted{served: r.ServedEarlier}, steps, func(s *noted) string {
		switch {
		case s.note == identity.Named && !r.ServedEarlier:
			return "a new store is named without a wide quorum"
		case s.note == identity.Unnamed && r.ServedEarlier:
			return "an upgrade stops a store that was at work"
		}
		return ""
	})
}
