package pause

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestEveryGroupThatCouldHaveCommittedMustVouch(t *testing.T) {
	layout := func(stages ...protocol.Stage) (l protocol.Layout) {
		for g, stage := range stages {
			l.Groups = append(l.Groups, protocol.Group{ID: protocol.GroupID(g), Stage: stage, Hosts: make([]protocol.Host, 4)})
		}
		return l
	}
	const active, retiring, retired = protocol.Active, protocol.Retiring, protocol.Retired
	for name, c := range map[string]struct {
		before, after protocol.Layout
		vouching      []protocol.AcceptorID
		holds         bool
	}{
		"a majority of each":        {layout(active, active), layout(active, active), []protocol.AcceptorID{0, 1, 2, 16, 17, 19}, true},
		"half of one":               {layout(active, active), layout(active, active), []protocol.AcceptorID{0, 1, 2, 3, 16, 17}, false},
		"one is added meanwhile":    {layout(active), layout(active, active), []protocol.AcceptorID{0, 1, 2}, false},
		"one retires meanwhile":     {layout(retiring, active), layout(retired, active), []protocol.AcceptorID{16, 17, 18}, false},
		"one has retired before it": {layout(retired, active), layout(retired, active), []protocol.AcceptorID{16, 17, 18}, true},
	} {
		reports := map[protocol.AcceptorID]protocol.PauseReport{}
		for _, a := range c.vouching {
			reports[a] = protocol.PauseReport{PauseStamp: protocol.PauseStamp{Began: 1}}
		}
		o := operator{firstLayout: c.before, layout: c.after, first: reports, latest: reports}
		if _, lacking := o.lacksMajority(o.vouches); lacking == c.holds {
			t.Errorf("%s: the pause holds: %v", name, !lacking)
		}
	}
}
