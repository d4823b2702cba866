package transport_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// swamped returns a network whose dialer is a service that has been told so, and whose listener is idle.
func swamped(t *testing.T) *network {
	n := connected(t, 1, netfault.Conditions{})
	n.dialer.MakeThrifty(n.dialer.peer)
	n.listener.Swamp(n.listener.peer, time.Hour)
	n.listener.send([]byte{0})
	n.run(400 * ms)
	return n
}

func (h *host) countPackets() *int {
	count := new(int)
	h.onPacket = func([]byte) { *count++ }
	return count
}

func TestAWaitForTheCPUCostsASwampedServiceNoPackets(t *testing.T) {
	n := swamped(t)
	fromService, fromListener := n.dialer.countPackets(), n.listener.countPackets()
	answered := false
	n.listener.onMessage = func([]byte) { answered = true }
	n.dialer.onMessage = func(msg []byte) {
		n.at(n.now+40*ms, func() {
			n.dialer.SendLazy(n.dialer.peer, []byte{2})
			n.dialer.flushAt = n.now
		})
	}
	n.dialer.paused = true
	n.listener.send([]byte{1})
	n.at(n.now+140*ms, n.dialer.resume)
	n.await(t, "the answer", 200*ms, func() bool { return answered })
	if *fromService != 1 || *fromListener != 1 {
		t.Errorf("a request took %d packets, and its answer %d", *fromListener, *fromService)
	}
}

func TestARoutineMessageWaitsForAnotherButNotForEver(t *testing.T) {
	n := swamped(t)
	received := 0
	n.dialer.onMessage = func([]byte) { received++ }
	sendRoutine := func() {
		n.listener.SendRoutine(n.listener.peer, []byte{1})
		n.listener.flushAt = n.now
	}
	sendRoutine()
	if n.run(400 * ms); received != 0 {
		t.Fatal("it woke the service by itself")
	}
	n.listener.send([]byte{2})
	n.await(t, "both messages", 101*ms, func() bool { return received == 2 })
	sendRoutine()
	n.await(t, "one with nothing to travel with", 1001*ms, func() bool { return received == 3 })
}

func TestASwampedServiceSoonLeavesADeadListenerAndThenProbesItSeldom(t *testing.T) {
	n := swamped(t)
	n.listener.paused = true
	n.dialer.send([]byte{1})
	n.await(t, "suspicion", 600*ms, func() bool { return n.dialer.suspect })
	sent := n.dialer.countPackets()
	if n.run(time.Second); *sent > 6 {
		t.Errorf("it sent %d probes in a second", *sent)
	}
	n.listener.paused, n.listener.waiting = false, nil
	n.listener.boot()
	n.await(t, "a new session", 250*ms, func() bool { return n.dialer.connects == 2 })
}

func TestASwampedSessionStillRepairsItsLosses(t *testing.T) {
	for _, loss := range []float64{0.05, 0.3} {
		n := swamped(t)
		n.set(netfault.Conditions{Loss: loss})
		arrived := false
		n.dialer.onMessage = func([]byte) { arrived = true }
		for range 500 {
			arrived = false
			n.listener.send([]byte{1})
			n.await(t, "a message", time.Second, func() bool { return arrived })
		}
	}
}
