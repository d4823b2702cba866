package transport_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
)

func TestBehindCountsQueuesAndNotDistance(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{Delay: 100 * ms})
	l := newLedger(t, n.dialer)
	behind := func() time.Duration { return n.dialer.Behind(n.now, n.dialer.peer) }
	n.run(time.Second)
	n.listener.paused = true
	l.send(100)
	if n.run(190 * ms); behind() != 0 {
		t.Errorf("%v behind, within a round trip", behind())
	}
	if n.run(310 * ms); (behind() - 300*ms).Abs() > 5*ms {
		t.Errorf("%v behind, 300 ms after an answer was due", behind())
	}
	n.listener.resume()
	if n.run(time.Second); !l.settled() || behind() != 0 {
		t.Errorf("%v behind, with nothing waiting", behind())
	}
}

func TestLossOnALongLinkIsNotBeingBehind(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{Delay: 100 * ms, Loss: 0.2})
	l := newLedger(t, n.dialer)
	n.poisson(1000, 10*time.Second, func() { l.send(1000) })
	n.run(3 * time.Second) // the window opens
	for range 600 {
		if n.run(10 * ms); n.dialer.Behind(n.now, n.dialer.peer) > 50*ms {
			t.Fatalf("%v behind", n.dialer.Behind(n.now, n.dialer.peer))
		}
	}
}

func TestOneStallIsNotBeingBehind(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{Delay: ms})
	l := newLedger(t, n.dialer)
	n.poisson(20_000, 2*time.Second, func() { l.send(1000) })
	n.run(time.Second)
	n.listener.paused = true
	for i := range 300 {
		if i == 250 {
			n.listener.resume()
		}
		if n.run(ms); n.dialer.Behind(n.now, n.dialer.peer) > 60*ms {
			t.Fatalf("%v behind, %d ms after a stall of 250 ms began", n.dialer.Behind(n.now, n.dialer.peer), i)
		}
	}
}

// An acceptor that took its own pause for congestion refused the first work that came back to it.
func TestOnlyRepeatedPausesOfOurOwnAreBeingBehind(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{Delay: ms})
	l := newLedger(t, n.dialer)
	behind := func() time.Duration { return n.dialer.Behind(n.now, n.dialer.peer) }
	pause := func() {
		n.listener.paused = true // so that the message is still unacknowledged afterwards
		l.send(100)
		n.run(ms)
		n.dialer.paused = true
		n.run(500 * ms)
	}
	n.run(time.Second)

	if pause(); behind() != 0 {
		t.Errorf("%v behind, in the first turn after a pause", behind())
	}
	n.dialer.resume()
	if n.run(5 * ms); behind() > 5*ms {
		t.Errorf("%v behind, 5 ms after a pause", behind())
	}
	n.listener.resume()
	n.run(200 * ms)
	if pause(); behind() < 400*ms {
		t.Errorf("only %v behind, after a second stall within a second", behind())
	}
}

func TestABurstThatWillTakeSecondsIsBehindAtOnce(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{Delay: 10 * ms})
	l := newLedger(t, n.dialer)
	n.run(time.Second)
	for range 400 {
		l.send(10_000)
	}
	if behind := n.dialer.Behind(n.now, n.dialer.peer); behind < 200*ms {
		t.Errorf("%v behind, with 4 MB queued on a link of 20 ms", behind)
	}
}
