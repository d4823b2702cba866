package lost

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
)

func TestADroppedEpochIsAGapUnlessTheBackupsFloorPassesItOrItLackedTheService(t *testing.T) {
	restored := time.Unix(2e9, 0)
	for name, c := range map[string]struct {
		floor, namedBelow uint32
		gap               bool
	}{
		"the floor passes them all":                   {floor: 10, namedBelow: 10},
		"it passes all that name the service":         {floor: 6, namedBelow: 6},
		"it stops short of one that names it":         {floor: 5, namedBelow: 6, gap: true},
		"the backup is from before the series":        {namedBelow: 1, gap: true},
		"the series never had a part of that service": {},
	} {
		s, w := search{restore: loss.Restore{At: uint32(restored.Unix())}}, &walk{left: below(10).Minus(below(c.floor))}
		if err := s.searchSeries(t.Context(), series{dropped: below(10), namedBelow: c.namedBelow}, w); err != nil {
			t.Fatal(err)
		}
		// With no later epoch to date it, the gap lasts until the restore, whatever the retention is now.
		if s.addGapsOfThePast(map[protocol.SeriesID]*walk{1: w}); (len(s.gaps) == 1) != c.gap || c.gap && !s.gaps[0].To.Equal(restored) {
			t.Errorf("if %s, the gaps are %v", name, s.gaps)
		}
	}
}

func TestAGroupThatBeganEmptyLeavesAGapUnlessTheCopyIsLater(t *testing.T) {
	const id, otherGroups = protocol.SeriesID(1), protocol.SeriesID(1 << 62)
	for gaps, floors := range []map[protocol.SeriesID]uint32{{id: 1}, {otherGroups: 9}} {
		s := search{catalog: catalog{beganEmpty: map[protocol.GroupID]bool{id.Group(): true}}, floors: floors}
		if s.addGapsOfThePast(map[protocol.SeriesID]*walk{id: {}, otherGroups: {}}); len(s.gaps) != gaps {
			t.Errorf("with the floors %v, the gaps are %v", floors, s.gaps)
		}
	}
}

func TestARetiredGroupIsTakenToHaveBegunEmptyUnlessItsSeriesShowOtherwise(t *testing.T) {
	const group = protocol.GroupID(0)
	for name, c := range map[string]struct {
		eras     []protocol.Era
		replaced uint64
		gap      bool
	}{
		"it was formatted":             {eras: []protocol.Era{{}}},
		"it has had a machine changed": {eras: []protocol.Era{{}, {Replacements: 1}}, replaced: 1},
		"it has lost every disk":       {eras: []protocol.Era{{Founding: 4711}}, gap: true},
		"it has left no series":        {gap: true},
	} {
		s := search{catalog: catalog{beganEmpty: map[protocol.GroupID]bool{}}}
		for _, era := range c.eras {
			s.catalog.series = append(s.catalog.series, series{ID: era.NewSeries(group.Acceptor(0), 1)})
		}
		s.catalog.noteRetiredGroups(protocol.Layout{Groups: []protocol.Group{
			{ID: group, Stage: protocol.Retired, Successor: 1, Hosts: []protocol.Host{{Generation: c.replaced << 32}}},
			{ID: 1, Stage: protocol.Active},
		}})
		if s.addGapsOfThePast(nil); (len(s.gaps) == 1) != c.gap {
			t.Errorf("if %s, the gaps are %v", name, s.gaps)
		}
	}
}

func TestOnlyTheAcceptorThatMintsInASeriesBoundsItBelowItsReach(t *testing.T) {
	const id = protocol.SeriesID(1)
	opener, other := id.OpeningAcceptor(), id.OpeningAcceptor()+1
	late := admin.Series{ID: id, Used: 3, Reach: 16}
	for name, c := range map[string]struct {
		views map[protocol.AcceptorID]admin.Series
		bound uint32
	}{
		"it answers":       {map[protocol.AcceptorID]admin.Series{opener: {ID: id, Used: 5, Reach: 16, Minting: true}, other: late}, 5},
		"it is away":       {map[protocol.AcceptorID]admin.Series{other: late}, 16},
		"it has restarted": {map[protocol.AcceptorID]admin.Series{opener: late, other: late}, 16},
	} {
		if got := mergeSeries(c.views).bound; got != c.bound {
			t.Errorf("if %s, the bound is %d, and should be %d", name, got, c.bound)
		}
	}
}

func TestACommitIsUnknownOnlyIfNoAcceptorKnowsItsServices(t *testing.T) {
	id := keelwright.ID{1}
	e := merge([]admin.EpochCommits{
		{Unknown: []byte{0b0111}, Commits: []admin.Commit{{ID: id}}},
		{Unknown: []byte{0b1100}, Commits: []admin.Commit{{ID: id, Client: "desk"}}},
	})
	if e.unknown != 1 || len(e.commits) != 1 || e.commits[0].Client != "desk" {
		t.Errorf("two views came to %+v", e)
	}
	if e := merge([]admin.EpochCommits{{Unknown: []byte{1}}, {}}); e.unknown != 0 {
		t.Errorf("with a view that knows every commit, %d are unknown", e.unknown)
	}
}
