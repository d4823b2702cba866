package protocol

import (
	"maps"
	"testing"
)

// listsOnly is a Storage whose every list names one service.
type listsOnly struct{ Storage }

func (listsOnly) List(Epoch) (List, bool) { return List{Services: []string{"away"}}, true }

func TestAKeptListIsNotedOnce(t *testing.T) {
	a := NewAcceptor(AcceptorConfig{Size: 1}, nil, listsOnly{})
	s := a.seriesNamed(1)
	s.Reach, s.Expired, s.Closed = 2, 2, Ranges{{0, 2}}
	a.expire(s)

	// The service that the first list waited for has settled, and a peer heard first.
	s.Dropped = only(0)
	s.expiry.settle(ServiceFloor{Service: "away", Below: 1}, a.revoked)
	a.expire(s)
	if got := maps.Collect(s.expiry.keptLists)["away"]; got != 1 {
		t.Errorf("%d lists are kept, want 1", got)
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
	for range maxKeptLists/listsPerChore - 1 {
		a.expire(s)
	}
	if !admits("away") {
		t.Error("it is refused too soon")
	}
	if a.expire(s); admits("away") || !admits("yard") {
		t.Errorf("admitted: away %v, yard %v", admits("away"), admits("yard"))
	}
	if s.expiry.settle(ServiceFloor{Service: "away", Below: 1}, a.revoked); !admits("away") {
		t.Error("it is refused after it has begun to settle")
	}
}
