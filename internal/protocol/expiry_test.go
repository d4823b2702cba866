package protocol

import (
	"slices"
	"testing"
)

// listsOnly is a Storage whose every list names one service.
type listsOnly struct{ Storage }

func (listsOnly) List(Epoch) (List, bool) { return List{Services: []string{"away"}}, true }

func TestAKeptListIsNotedOnce(t *testing.T) {
	a := NewAcceptor(AcceptorConfig{Size: 1}, nil, listsOnly{})
	s := a.seriesNamed(1)
	s.Reach, s.Expired, s.Closed = 2, 2, Ranges{{0, 2}}
	s.Dropped = only(0)
	a.expire(s)

	s.ready = []uint32{0} // the service that it waited for has settled, and a peer heard first
	a.expire(s)
	if got := s.kept["away"]; !slices.Equal(got, []uint32{1}) {
		t.Errorf("kept %v, want [1]", got)
	}
}

func TestAServiceThatKeepsTooManyListsIsGivenNoMoreTransactions(t *testing.T) {
	a := NewAcceptor(AcceptorConfig{Size: 1, Services: []string{"away", "yard"}}, nil, listsOnly{})
	s := a.seriesNamed(1)
	s.Reach, s.Expired, s.Closed = maxKeptLists, maxKeptLists, Ranges{{0, maxKeptLists}}
	acct := a.openAccount(Identity{})
	admits := func(service string) bool {
		a.countKeptLists()
		return a.services[service].hasRoom(acct, Submit{})
	}
	for s.examined < maxKeptLists-listsPerChore {
		a.expire(s)
	}
	if !admits("away") {
		t.Error("it is refused too soon")
	}
	if a.expire(s); admits("away") || !admits("yard") {
		t.Errorf("admitted: away %v, yard %v", admits("away"), admits("yard"))
	}
	if a.settle(s, ServiceFloor{Service: "away", Below: 1}); !admits("away") {
		t.Error("it is refused after it has begun to settle")
	}
}
