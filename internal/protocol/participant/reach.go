// Progress: a mistake in this file can only cost time.

package participant

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A process that hears only a minority of a group can show it no part, and so cannot vote; see shown.go.
// It tells that minority, which then prefers any other replica.
type reach struct {
	short    []protocol.GroupID // of a majority, at the last review
	lost     []protocol.GroupID // and at the one before, so it is more than a moment's stall
	unposted bool
}

func (p *Participant) reviewReach() {
	if !p.showsEveryPart() {
		return
	}
	was := p.sharing.reach
	heard := func(a protocol.AcceptorID) bool { return !p.ContactOf(a).Suspect() }
	var short, lost []protocol.GroupID
	for i, a := range p.Online {
		g := a.Group()
		if i > 0 && p.Online[i-1].Group() == g || p.majorityOf(g, heard) {
			continue
		}
		if short = append(short, g); slices.Contains(was.short, g) {
			lost = append(lost, g)
		}
	}
	p.sharing.reach = reach{short, lost, was.unposted || !slices.Equal(lost, was.lost)}
}
