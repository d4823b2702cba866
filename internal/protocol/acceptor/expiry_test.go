package acceptor

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// listsOnly is a Storage whose every list names one service.
type listsOnly struct{ Storage }

func (listsOnly) List(protocol.Epoch) (protocol.List, bool) {
	return protocol.List{Services: []string{"away"}}, true
}

func TestAKeptListIsNotedOnce(t *testing.T) {
	a := New(Config{Size: 1}, nil, listsOnly{})
	s := a.ledger.seriesNamed(1)
	s.Reach, s.Expired, s.Closed = 2, 2, protocol.Ranges{{From: 0, To: 2}}
	a.pruner.expire(s)

	// The service that the first list waited for has settled, and a peer heard first.
	s.Dropped = protocol.Only(0)
	s.expiry.Settle(protocol.ServiceFloor{Service: "away", Below: 1}, a.revoked)
	a.pruner.expire(s)
	if got := maps.Collect(s.expiry.KeptLists)["away"]; got != 1 {
		t.Errorf("%d lists are kept, want 1", got)
	}
}

func TestAServiceThatKeepsTooManyListsIsGivenNoMoreTransactions(t *testing.T) {
	a := New(Config{Size: 1, Services: []string{"away", "yard"}}, nil, listsOnly{})
	s := a.ledger.seriesNamed(1)
	s.Reach, s.Expired, s.Closed = maxKeptLists, maxKeptLists, protocol.Ranges{{From: 0, To: maxKeptLists}}
	acct := a.admission.openAccount(protocol.Identity{})
	admits := func(service string) bool {
		a.pruner.countKeptLists()
		return a.admission.hasRoomAt(a.peers.services[service], acct, protocol.Submit{})
	}
	for range maxKeptLists/listsPerRound - 1 {
		a.pruner.expire(s)
	}
	if !admits("away") {
		t.Error("it is refused too soon")
	}
	if a.pruner.expire(s); admits("away") || !admits("yard") {
		t.Errorf("admitted: away %v, yard %v", admits("away"), admits("yard"))
	}
	if s.expiry.Settle(protocol.ServiceFloor{Service: "away", Below: 1}, a.revoked); !admits("away") {
		t.Error("it is refused after it has begun to settle")
	}
}

// While participants are being asked, a service can claim to hold a part that no client submitted.
func TestAServiceThatKeepsTooManyListsCommitsNothingByItself(t *testing.T) {
	const peer = 100
	for _, c := range []struct {
		services []string
		kept     int
		heeded   bool
	}{
		{[]string{"rogue"}, maxKeptLists - 1, true},
		{[]string{"rogue"}, maxKeptLists, false},
		{[]string{"rogue", "yard"}, maxKeptLists, true}, // yard's locks must not wait
	} {
		b := &bench{}
		b.Acceptor = New(Config{Size: 3, Services: []string{"rogue", "yard"}, Epochs: DefaultEpochs, Rand: rand.New(rand.NewPCG(1, 1))}, b, b)
		b.Start(0, false)
		b.Connected(0, peer, protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"rogue"}})
		b.peers.services["rogue"].keptLists = c.kept

		id := protocol.ID{Epoch: protocol.Epoch{Series: 1}}
		tx := b.underWay.begin(b.ledger.adoptEpoch(id.Epoch), id)
		tx.SetServices(c.services)
		b.leader.beginBallot(tx)
		b.Receive(0, peer, protocol.Report{ID: id, Service: "rogue", State: protocol.PartHeld, Register: protocol.Register{Promised: tx.Ballot()}})
		if heeded := tx.Prepared() != 0; heeded != c.heeded {
			t.Errorf("with %d lists kept, in a transaction of %v: its report was heeded: %v", c.kept, c.services, heeded)
		}
	}
}
