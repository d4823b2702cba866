package marks

import (
	"fmt"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// Word is a model of the processes that start in one generation, with the operator's word or without, while epochs go by.
// Each reads the board, posts that it serves, reads it again, and then votes in any epoch that its own mark allows.
// None may ever pass over an epoch in which another has voted, since the store could have lost that part after the word.
type Word struct {
	OwnMarkOnly bool // a process passes over what it has itself given up, whatever the others say
	VoteAnyway  bool // or prepares a part in an epoch that it has given up
}

const lastEpoch = 2

type generation struct {
	epoch  uint32
	voted  [lastEpoch + 1]bool
	stages [processes]stage
	own    [processes]protocol.Past
	board  [processes]protocol.Past
}

func (g *generation) view(i int) identity.View {
	var others []*identity.Peer
	for j, past := range g.board {
		if j != i && past != "" {
			others = append(others, &identity.Peer{StoreMark: protocol.StoreMark{State: protocol.Serving, Generation: 1, GivenUp: past}})
		}
	}
	return identity.NewView(protocol.StoreMark{}, others, 1)
}

// Check explores every state.
func (w Word) Check() error {
	seen, queue := map[generation]bool{}, []generation{{}}
	for ; len(queue) > 0; queue = queue[1:] {
		g := queue[0]
		step := func(change func(*generation)) {
			n := g
			if change(&n); !seen[n] {
				seen[n], queue = true, append(queue, n)
			}
		}
		step(func(n *generation) { n.epoch = min(n.epoch+1, lastEpoch) })
		for i, at := range g.stages {
			view := g.view(i)
			own := g.own[i].Union(view.GivenUp()).Union(protocol.Past(protocol.NoEpochs))
			if hasWord := i > 0; hasWord && view.IsUnserved() {
				own = own.Union(protocol.PastBelow([]protocol.Epoch{{Number: g.epoch + 1}}))
			}
			switch at {
			case unborn:
				step(func(n *generation) { n.stages[i], n.own[i] = looked, own })
			case looked:
				step(func(n *generation) { n.stages[i], n.board[i] = posted, n.own[i] })
			case posted:
				step(func(n *generation) { n.stages[i], n.own[i] = working, own })
			case working:
				step(func(n *generation) { n.board[i] = n.own[i] })
				passed := g.own[i]
				if !w.OwnMarkOnly {
					passed = passed.Intersection(view.GivenUp())
				}
				for e := range g.epoch + 1 {
					if g.voted[e] && passed.Has(protocol.Epoch{Number: e}) {
						return fmt.Errorf("a word covers a later vote, in %+v", g)
					}
					step(func(n *generation) {
						n.voted[e] = n.voted[e] || w.VoteAnyway || !n.own[i].Has(protocol.Epoch{Number: e})
					})
				}
			}
		}
	}
	return nil
}
