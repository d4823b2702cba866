package protocol

import (
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"
)

func TestLayoutsMergeAlikeInAnyOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		changes := make([]Layout, 6)
		for i := range changes {
			g := Group{ID: GroupID(r.IntN(3)), Stage: Stage(r.IntN(4)), Hosts: make([]Host, 3)}
			if g.Stage >= Retiring {
				g.Successor = g.ID + 1 + GroupID(r.IntN(2))
			}
			for m := range g.Hosts {
				generation := r.IntN(3)
				g.Hosts[m] = Host{Address: strconv.Itoa(generation), Generation: uint64(generation)}
			}
			changes[i] = Layout{[]Group{g}}
		}
		merged := func() (l Layout) {
			for _, i := range r.Perm(len(changes)) {
				l, _ = l.Merge(changes[i])
			}
			return l
		}
		one, other := merged(), merged()
		if _, changed := one.Merge(other); changed || !reflect.DeepEqual(one, other) {
			t.Fatalf("%v merged into both %v and %v", changes, one, other)
		}
	}
}

func TestLayoutMerge(t *testing.T) {
	group := func(token uint64, stage Stage, successor GroupID) Group {
		return Group{ID: 1, Token: token, Stage: stage, Successor: successor, Hosts: make([]Host, 1)}
	}
	for name, c := range map[string]struct{ ours, theirs, want Group }{
		"the first claim on a number stands":       {group(1, Joining, 0), group(2, Joining, 0), group(1, Joining, 0)},
		"until another has won":                    {group(1, Joining, 0), group(2, Active, 0), group(2, Active, 0)},
		"and the winner stays":                     {group(2, Active, 0), group(1, Joining, 0), group(2, Active, 0)},
		"a successor cannot be older":              {group(1, Active, 0), group(1, Retiring, 0), group(1, Active, 0)},
		"nor the group itself":                     {group(1, Active, 0), group(1, Retiring, 1), group(1, Active, 0)},
		"the successor that has the lists is kept": {group(1, Retired, 2), group(1, Retiring, 3), group(1, Retired, 2)},
	} {
		if got, _ := (Layout{[]Group{c.ours}}).Merge(Layout{[]Group{c.theirs}}); !reflect.DeepEqual(got.Groups, []Group{c.want}) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
