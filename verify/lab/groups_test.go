package lab

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

func TestGroupsAreAddedAndRemovedUnderFaults(t *testing.T) {
	t.Parallel()
	_, out := mustHold(t, small(t, "4s", `
		{at = "0.1s", do = "add-group"},
		{at = "0.2s", for = "0.5s", do = "power-loss", target = ["acceptor:0", "acceptor:4"]},
		{at = "2s", do = "remove-group"},
		{at = "2.5s", for = "0.5s", do = "power-loss", target = ["acceptor:1", "service:0"]}`))
	run, err := history.LoadRun(out)
	if err != nil {
		t.Fatal(err)
	}
	if g := run.Groups; len(g) != 2 || g[0].Retired == 0 || g[0].Successor != 1 || g[1].Added == 0 {
		t.Errorf("the changes did not all end: %+v", g)
	}
}

func TestBookingsGoOnWhenAGroupLosesItsMajority(t *testing.T) {
	t.Parallel()
	s := small(t, "2s", `{at = "0s", do = "kill", target = ["acceptor:0", "acceptor:1"]}`)
	s.Cluster.Groups = 2
	if r, _ := mustHold(t, s); r.Seconds[1].Failed > 0 {
		t.Errorf("a second after group 0 lost its majority, bookings still fail:\n%s", r.Summary())
	}
}

func TestTheLoadKeepsToItsGroups(t *testing.T) {
	t.Parallel()
	s := small(t, "2s", `{at = "1s", do = "load", groups = [0]}`)
	s.Cluster.Groups, s.Load.Groups, s.Events[0].Groups = 3, []int{2}, &[]int{1}
	r, _ := mustHold(t, s)
	var byGroup [3]int
	for i, a := range r.ByAcceptor {
		if byGroup[i/s.Cluster.Acceptors] += a.Committed; a.Cores <= 0 {
			t.Errorf("%s used no CPU", a.Name)
		}
	}
	if byGroup[0] > 0 || byGroup[1] == 0 || byGroup[2] == 0 {
		t.Errorf("the groups committed %v; want none in the first, and some in the others", byGroup)
	}
}

// stuck is a system whose groups never retire.
type stuck struct {
	system.System
	system.Grower
}

func (stuck) RemoveGroup(ctx context.Context, _ []system.Node, _ int, _ func(string)) (int, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func TestARemovalThatNeverEndsFailsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, fail := context.WithCancelCause(t.Context())
		r := &run{system: stuck{}, fail: fail, plan: &scenario.Plan{Groups: []scenario.Group{{Added: scenario.Founded}}}}
		r.origin.Store(int64(history.Now()))
		r.beginChanges(ctx)
		if err := r.finishChanges(ctx); err != nil {
			t.Fatal(err)
		}
		if err := context.Cause(ctx); err == nil || !strings.Contains(err.Error(), "removing group 0: not complete") {
			t.Errorf("the run ended with %v", err)
		}
	})
}
