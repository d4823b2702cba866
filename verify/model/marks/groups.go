package marks

import (
	"errors"
	"fmt"
)

// Groups is a model of two groups, each with a record of its own that need never reach the other. Three processes each serve
// one of two volumes, of which the second is a copy of the first, made at any moment. A process posts its mark to the groups one
// by one. Each post supersedes the others there, and is answered with that group's record. Its volume must have all of that.
type Groups struct {
	BeginOnOne   bool // a process takes new work from any group that has checked it
	AnswerAnyone bool // once one group has checked it, it answers the other's inquiries too
}

type grouped struct {
	volumeOf [processes]uint8 // plus one, once it has written its mark
	checked  [processes]set   // the groups whose records it has found
	marks    [2]set           // in each volume
	commits  [2][2]set        // in each volume, by group. Each process makes at most one in each
	serving  [2]set           // in each group
	posted   [2]set
	accepted [2]set
	copied   bool
}

func (s grouped) lacksACommit(volume, group int) bool {
	return s.accepted[group]&^s.commits[volume][group] != 0
}

// Check explores every state.
func (r Groups) Check() error {
	queue, seen, copyWorked := []grouped{{}}, map[grouped]bool{}, false
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		step := func(change func(*grouped)) {
			n := s
			if change(&n); !seen[n] {
				seen[n], queue = true, append(queue, n)
			}
		}
		if !s.copied {
			step(func(n *grouped) { n.copied, n.marks[1], n.commits[1] = true, s.marks[0], s.commits[0] })
		}
		for choice := range 2 * processes {
			i, g := choice/2, choice%2
			self, volume := set(1)<<i, int(s.volumeOf[i])-1
			switch {
			case volume < 0 && (g == 0 || s.copied): // here g chooses the volume
				step(func(n *grouped) { n.volumeOf[i], n.marks[g] = uint8(g+1), s.marks[g]|self })
			case volume < 0:
			case s.posted[g]&self == 0:
				step(func(n *grouped) {
					if n.posted[g], n.serving[g] = s.posted[g]|self, self; s.posted[g]&^s.marks[volume] == 0 && !s.lacksACommit(volume, g) {
						n.checked[i] |= 1 << g
					}
				})
			case s.serving[g] != self, s.checked[i]&(1<<g) == 0 && (!r.AnswerAnyone || s.checked[i] == 0):
			case s.lacksACommit(volume, g):
				return fmt.Errorf("a store can veto a part that it has lost, in %+v", s)
			case s.checked[i] != 3 && !r.BeginOnOne:
			case s.lacksACommit(volume, 1-g):
				return fmt.Errorf("a store that lacks a commit takes new work, in %+v", s)
			default:
				copyWorked = copyWorked || volume == 1
				step(func(n *grouped) { n.commits[volume][g], n.accepted[g] = s.commits[volume][g]|self, s.accepted[g]|self })
			}
		}
	}
	if !copyWorked {
		return errors.New("a copy that lacks nothing never works")
	}
	return nil
}
