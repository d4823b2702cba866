package scenario

import (
	"cmp"
	"slices"
	"time"
)

// retirementTime is roughly how long a group takes to retire. Until then "any" may still draw it.
const retirementTime = 20 * time.Second

// A Group says when one group of acceptors comes and goes.
type Group struct {
	Added   time.Duration `json:"added"`   // [Founded] if the run begins with it
	Removed time.Duration `json:"removed"` // when its retirement begins, or [Forever]
}

// Founded is when the groups that a run begins with were added.
const Founded = -Forever

// groups lists every group that the run ever has, oldest first. To undo either change is to make
// the other. It reports false if some removal would leave none.
func (s *Scenario) groups() (groups []Group, ok bool) {
	type change struct {
		at  time.Duration
		add bool
	}
	var changes []change
	for _, e := range s.Events {
		if e.Do != AddGroup && e.Do != RemoveGroup {
			continue
		}
		for at := range e.starts(s.Duration) {
			changes = append(changes, change{at, e.Do == AddGroup})
			if e.For != nil && at+e.For.Duration < s.Duration.Duration {
				changes = append(changes, change{at + e.For.Duration, e.Do != AddGroup})
			}
			if len(changes) > maxOccurrences { // the scenario is being validated, and will fail
				break
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	groups, oldest := slices.Repeat([]Group{{Founded, Forever}}, s.Cluster.Groups), 0
	for _, c := range changes {
		switch {
		case c.add:
			groups = append(groups, Group{c.at, Forever})
		case oldest == len(groups)-1:
			return groups, false
		default:
			groups[oldest].Removed = c.at
			oldest++
		}
	}
	return groups, true
}

// grown is the cluster with every group that it ever has. Acceptors are numbered through them all.
func (s *Scenario) grown() Cluster {
	groups, _ := s.groups()
	c := s.Cluster
	c.Groups = len(groups)
	return c
}

// acceptorsAt returns the range of the numbers of the acceptors that exist at a time.
func acceptorsAt(groups []Group, size int, at time.Duration) (from, to int) {
	for _, g := range groups {
		if g.Removed <= at-retirementTime {
			from += size
		}
		if g.Added <= at {
			to += size
		}
	}
	return from, to
}
