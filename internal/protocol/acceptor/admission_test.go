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
		if got := first.admission.mayAsk(silent, protocol.Submit{}); got != want {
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
