package marks

import (
	"fmt"
	"math/bits"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// Keys is a model of one part that claims a key. Its process may show it to any members, vote to any one, and go on doing so from
// a database that has been replaced. A successor, whose store lacks the part, supersedes it at any members and takes their lists.
// A member that has counted the vote can commit at any later time, so the key must never be free beside one.
type Keys struct {
	Size int

	VoteUnshown    bool // the vote does not wait
	ShownToFew     bool // or waits only for as many members as a majority leaves out
	ListSuperseded bool // a member still lists the part for a process that has been superseded
}

type keyed struct {
	listed, counted, superseded set
	silent                      set // whose lists, as the successor took them, lacked the part
}

// Check explores every state.
func (k Keys) Check() error {
	queue, seen := []keyed{{}}, map[keyed]bool{{}: true}
	majority := quorum.Majority(k.Size)
	needed := majority
	if k.ShownToFew {
		needed = k.Size - majority
	}
	var voted, freed bool
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		free := bits.OnesCount8(uint8(s.silent)) >= majority
		if voted, freed = voted || s.counted != 0, freed || free; free && s.counted != 0 {
			return fmt.Errorf("a key is free, and its part can still commit, in %+v", s)
		}
		for i := range k.Size {
			member := set(1) << i
			step := func(allowed bool, change func(*keyed)) {
				n := s
				if change(&n); allowed && !seen[n] {
					seen[n], queue = true, append(queue, n)
				}
			}
			serving := s.superseded&member == 0
			step(serving || k.ListSuperseded, func(n *keyed) { n.listed |= member })
			step(serving && (k.VoteUnshown || bits.OnesCount8(uint8(s.listed)) >= needed), func(n *keyed) { n.counted |= member })
			step(serving, func(n *keyed) { n.superseded |= member })
			step(!serving && (s.listed|s.counted)&member == 0, func(n *keyed) { n.silent |= member })
		}
	}
	if !voted || !freed {
		return fmt.Errorf("whether a vote ever counts is %t, and whether the key is ever free is %t", voted, freed)
	}
	return nil
}
