package reconfig

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/admin"
)

func TestANewMachineIsGivenEveryServiceThatAnyAcceptorKnows(t *testing.T) {
	s := survey{Acceptors: []admin.Answer[admin.Status]{
		{View: &admin.Status{Serving: true, Services: []admin.Service{{Name: "port"}}}},
		{Acceptor: 1, Error: "it is down"},
		{Acceptor: 2, View: &admin.Status{Serving: true, Services: []admin.Service{{Name: "gone", Revoked: true}, {Name: "late"}, {Name: "port"}}}},
	}}
	if settings, err := s.settings(); err != nil || !slices.Equal(settings.Services, []string{"late", "port"}) {
		t.Errorf("it is given %v, %v", settings.Services, err)
	}
}
