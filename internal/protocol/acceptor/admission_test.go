package acceptor

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestALoneAcceptorAsksAServiceThatHasJustFallenSilent(t *testing.T) {
	silent := &service{sessions: []*session{{suspect: true}}}
	for size, want := range map[int]bool{1: true, 3: false} {
		first := New(Config{Size: size}, nil, nil)
		if got := first.admission.replicaToAsk(silent, protocol.Submit{}) != nil; got != want {
			t.Errorf("in a group of %d: asks = %v, want %v", size, got, want)
		}
	}
}

func TestALowDiskRefusesNothingWhileAnotherMemberOnlyStalls(t *testing.T) {
	b := newBench()
	b.hear(1, 1, protocol.Hello{Incarnation: 1, Version: 1, LowOnSpace: true})
	began := b.now
	b.Suspected(began, protocol.Peer(protocol.GroupID(1).Acceptor(2))+1, true)

	b.Tick(began + 500*time.Millisecond)
	if b.peers.needsALowDisk() {
		t.Error("a stall of half a second has new transactions refused")
	}
	b.Tick(began + time.Second) // the control
	if !b.peers.needsALowDisk() {
		t.Error("an outage leaves the low disk to fill")
	}
}

// A member whose disk hangs still talks, but it closes no epoch, and the low disk must take every transaction in its place.
func TestALowDiskRefusesNewWorkWhileAnotherMembersDiskHangs(t *testing.T) {
	b := newBench()
	refusesAfter := func(d time.Duration) bool {
		for end := b.now + d; b.now < end; {
			b.run()
		}
		return b.peers.needsALowDisk()
	}
	b.hear(1, 1, protocol.Hello{Incarnation: 1, Version: 1, LowOnSpace: true})
	if refusesAfter(time.Minute) { // the control
		t.Error("new transactions are refused, though two disks work and have room")
	}
	b.hear(1, 2, protocol.Hello{Incarnation: 2, Version: 1, Stalled: true})
	if refusesAfter(3 * time.Second) {
		t.Error("one slow sync has new transactions refused")
	}
	if !refusesAfter(10 * time.Second) {
		t.Error("a hung disk leaves the low one to fill")
	}
	b.hear(1, 2, protocol.Hello{Incarnation: 2, Version: 2})
	if refusesAfter(0) {
		t.Error("new transactions are still refused once that disk works again")
	}
}

func TestAKeyReservedElsewhereDoesNotPassAServicesLimit(t *testing.T) {
	b := newBench()
	b.Connected(b.now, 1000, protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}})
	yard, acct := b.peers.service("yard"), b.admission.openAccount(protocol.Identity{Role: protocol.RoleClient})
	yard.limit.Add(acct.partOf(yard), yard.limit.Max)
	for holder, want := range []bool{true, false} {
		m := protocol.Submit{Ops: []protocol.Op{{Service: "yard"}, {Service: "billing"}}, Replicas: make([]protocol.Replica, 2)}
		if m.Replicas[holder] = 1; b.admission.hasRoomAt(yard, acct, m) != want {
			t.Errorf("yard is full, and whether it takes a transaction with work at %s should be %v", m.Ops[holder].Service, want)
		}
	}
}
