package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestGroupsComeAndGo(t *testing.T) {
	plan := mustParse(t, `duration = "100s"
		cluster = {groups = 2}
		event = [
			{at = "10s", for = "20s", do = "add-group"},
			{at = "5s", do = "remove-group"},
			{at = "1s", every = "1s", do = "kill", target = ["acceptor:any"]},
			{at = "12s", do = "kill", target = ["acceptor:8"]},
		]`).Plan()
	want := []Group{{Founded, 5 * time.Second}, {Founded, 30 * time.Second}, {10 * time.Second, Forever}}
	if !slices.Equal(plan.Groups, want) {
		t.Errorf("the groups are %v; want %v", plan.Groups, want)
	}
	for _, f := range plan.Faults {
		for _, target := range f.Targets {
			if g := plan.Groups[plan.Processes[target].Group]; f.Start < g.Added || f.Start-retirementTime >= g.Removed {
				t.Errorf("%s is killed at %v, when it is not there", plan.Processes[target].Name, f.Start)
			}
		}
	}
	if _, err := Parse([]byte(`event = [{at = "1s", do = "remove-group"}]`)); err == nil || !strings.Contains(err.Error(), "the last group") {
		t.Errorf("removing the only group: %v", err)
	}
}
