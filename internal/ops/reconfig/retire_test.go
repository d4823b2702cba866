package reconfig

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// surveyOf shows groups of three, of which each has as many serving as it says.
func surveyOf(groups []groupState) (s survey) {
	for id, g := range groups {
		group := protocol.Group{ID: protocol.GroupID(id), Stage: g.stage}
		s.Groups = append(s.Groups, group)
		for m := range protocol.Member(g.serving) {
			s.Acceptors = append(s.Acceptors, admin.Answer[admin.Status]{Acceptor: uint16(group.ID.Acceptor(m)), View: &admin.Status{Serving: true}})
		}
	}
	return s
}

type groupState struct {
	stage   protocol.Stage
	serving int
}

func TestARetirementFindsASuccessorOrSaysWhatToDo(t *testing.T) {
	client, err := admin.NewClient(&config.Profile{Identity: pki.Identity{Role: pki.RoleAdmin}, GroupSize: 3})
	if err != nil {
		t.Fatal(err)
	}
	well, short := groupState{protocol.Active, 3}, groupState{protocol.Active, 2}
	for name, c := range map[string]struct {
		groups            []groupState
		retire, successor protocol.GroupID
		advice            string
	}{
		"the youngest is the successor":  {groups: []groupState{short, well, well}, successor: 2},
		"unless it is short of a member": {groups: []groupState{well, well, short}, successor: 1},
		"no successor is fit":            {groups: []groupState{well, short}, advice: "repair or replace"},
		"the only group":                 {groups: []groupState{well}, advice: "give it a successor with `keelwright add`"},
		"the youngest group":             {groups: []groupState{{stage: protocol.Retired}, well, well}, retire: 2, advice: "retire an older one, such as group 1"},
		"its successor is joining":       {groups: []groupState{well, {protocol.Joining, 3}}, advice: "Group 1 is still joining"},
	} {
		g, err := (&Operator{Client: client}).planRetirement(surveyOf(c.groups), c.retire)
		if c.advice == "" && (err != nil || g.Stage != protocol.Retiring || g.Successor != c.successor) {
			t.Errorf("%s: planned %+v (%v)", name, g, err)
		}
		if c.advice != "" && (!errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), c.advice)) {
			t.Errorf("%s: got %v, want a refusal that says %q", name, err, c.advice)
		}
	}
}
