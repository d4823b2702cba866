package marks

import (
	"fmt"
	"math/bits"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// Floors is a model of one commit that no mark covers, while its epoch is closed. Any members may have accepted it, and any
// may lead any number of closings, each of which may stop anywhere. A member reaches only the closer that asks it, and what
// it passes on arrives with its own message. Once the commit is chosen, no majority may be free to give a floor above it.
type Floors struct {
	Size int

	KeepToItself bool // a member that reports the commit does not pass it on
	NoForwarding bool // or the closer that proposes it does not
}

type closing struct {
	reports set // have accepted the commit, by itself or in a list
	heard   set // closers to whom it has been reported
	listed  set // hold the floor back
}

// Check explores every state.
func (f Floors) Check() error {
	var queue []closing
	seen := map[closing]bool{}
	visit := func(s closing) {
		if !seen[s] {
			seen[s], queue = true, append(queue, s)
		}
	}
	for accepted := range set(1) << f.Size {
		visit(closing{reports: accepted, listed: accepted})
	}
	for majority := quorum.Majority(f.Size); len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if bits.OnesCount8(uint8(s.reports)) >= majority && f.Size-bits.OnesCount8(uint8(s.listed)) >= majority {
			return fmt.Errorf("a floor passes a commit that no mark covers, in %+v", s)
		}
		for pair := range f.Size * f.Size {
			from, to := set(1)<<(pair/f.Size), set(1)<<(pair%f.Size)
			passOn := func(withheld bool) set {
				if withheld || s.listed&from == 0 {
					return s.listed
				}
				return s.listed | to
			}
			if s.reports&from != 0 {
				visit(closing{s.reports, s.heard | to, passOn(f.KeepToItself)})
			}
			if s.heard&from != 0 {
				visit(closing{s.reports | to, s.heard, passOn(f.NoForwarding)})
			}
		}
	}
	return nil
}
