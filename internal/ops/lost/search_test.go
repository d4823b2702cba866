package lost

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAListIsCompleteOnlyIfTheCopyIsShownToBeLaterThanWhatIsForgotten(t *testing.T) {
	now := time.Unix(2e9, 0)
	ago := func(minutes int) time.Time { return now.Add(-time.Duration(minutes) * time.Minute) }
	for name, c := range map[string]struct {
		had, lost    []int // minutes ago; the restore was five minutes ago, and the retention is an hour
		firstRestore int
		gap          *Gap
		complete     bool
	}{
		"the store has an older commit than all that it lacks": {had: []int{30, 1}, lost: []int{10}, complete: true},
		"it lacks nothing, and has an old commit":              {had: []int{30}, complete: true},
		"it has only commits from after the restore":           {had: []int{4, 1}, lost: []int{50}},
		"its clock is a minute ahead":                          {had: []int{6}},
		"it has none":                                          {},
		"it lacks an older commit than any that it has":        {had: []int{30}, lost: []int{40, 10}},
		"an earlier restore was never listed":                  {had: []int{30}, lost: []int{10}, firstRestore: 40},
		"some rosters from before the copy are unknown":        {had: []int{30}, gap: &Gap{From: ago(50), To: ago(45)}, complete: true},
		"some rosters from after the copy are unknown":         {had: []int{30}, gap: &Gap{From: ago(50), To: ago(20)}},
		"some rosters of unknown age are unknown":              {had: []int{30}, gap: &Gap{}},
		"some rosters from after the restore are unknown":      {had: []int{30}, gap: &Gap{From: ago(1)}, complete: true},
	} {
		s := search{forgotten: true, catalog: catalog{retention: time.Hour}}
		s.restore = loss.Restore{At: uint32(ago(5).Unix()), Since: uint32(ago(max(c.firstRestore, 5)).Unix())}
		for _, minutes := range c.had {
			s.had = append(s.had, ago(minutes))
		}
		for _, minutes := range c.lost {
			s.lost = append(s.lost, loss.Part{Time: ago(minutes)})
		}
		if c.gap != nil {
			s.addGap(*c.gap)
		}
		if s.boundGaps(now); (len(s.gaps) == 0) != c.complete {
			t.Errorf("if %s, the gaps are %v", name, s.gaps)
		}
	}
}

func TestAGroupThatBeganEmptyLeavesAGapUnlessTheCopyIsLater(t *testing.T) {
	now := time.Unix(2e9, 0)
	restored, founded := uint32(now.Unix()), now.Add(-30*time.Minute)
	for had, gaps := range map[time.Duration]int{-10 * time.Minute: 1, 10 * time.Minute: 0, 31 * time.Minute: 1} {
		s := search{
			catalog: catalog{retention: time.Hour, beganEmpty: map[protocol.GroupID]bool{1: true}},
			restore: loss.Restore{At: restored, Since: restored},
			oldest:  map[protocol.GroupID]time.Time{1: founded},
			had:     []time.Time{founded.Add(had)},
		}
		if s.boundGaps(now); len(s.gaps) != gaps {
			t.Errorf("if the store has a commit from %v after the founding, the gaps are %v", had, s.gaps)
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
