package transport_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

func TestSilenceIsSuspectedAndForgiven(t *testing.T) {
	for name, cut := range map[string]func(*network) *netfault.Link{
		"messages cut":         func(n *network) *netfault.Link { return n.dialer.link },
		"acknowledgements cut": func(n *network) *netfault.Link { return n.listener.link },
	} {
		t.Run(name, func(t *testing.T) {
			n := connected(t, 1, netfault.Conditions{Loss: 0.05})
			l := newLedger(t, n.dialer)
			n.poisson(1000, 3*time.Second, func() { l.send(100) })
			n.run(time.Second)
			cut(n).Cut = true
			n.await(t, "suspicion", 20*ms, func() bool { return n.dialer.suspect })
			n.run(2 * time.Second)
			cut(n).Cut = false
			n.await(t, "trust", 110*ms, func() bool { return !n.dialer.suspect })
			n.await(t, "delivery", 50*ms, l.settled)
		})
	}
}

func TestLossIsSeldomSuspected(t *testing.T) {
	for _, c := range []netfault.Conditions{{Loss: 0.2}, {Loss: 0.05, LossBurst: 4}} {
		n := connected(t, 1, c)
		n.poisson(50, 10*time.Minute, func() { n.dialer.send([]byte("one of 30,000")) })
		n.run(10 * time.Minute)
		if n.dialer.suspicions > 3 {
			t.Errorf("%+v: suspected %d times", c, n.dialer.suspicions)
		}
	}
}

func TestLongCutLeavesNoBackOff(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{})
	n.set(netfault.Conditions{Cut: true})
	n.await(t, "both ends to give up", 4200*ms, func() bool { return n.dialer.peer == 0 && n.listener.peer == 0 })
	n.run(time.Hour)
	n.set(netfault.Conditions{})
	n.await(t, "a new session", 100*ms, n.up)
}

func TestRestartedListenerIsNoticed(t *testing.T) {
	for _, down := range []time.Duration{0, 100 * ms, 2 * time.Second, time.Minute} {
		n := connected(t, 1, netfault.Conditions{})
		n.run(10 * ms)
		old := n.dialer.peer
		n.set(netfault.Conditions{Cut: true})
		n.dialer.send([]byte("for the old boot"))
		n.run(down + us)
		n.listener.boot()
		n.listener.onMessage = func([]byte) { t.Error("a message outlived its session") }
		n.set(netfault.Conditions{})
		n.await(t, "a new session", 100*ms, func() bool { return n.up() && n.dialer.peer != old })
		n.run(time.Second)
		if n.dialer.disconnects != 1 {
			t.Errorf("down for %v: %d disconnections", down, n.dialer.disconnects)
		}
	}
}

func TestPause(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 10 * time.Second} {
		for _, pauseDialer := range []bool{false, true} {
			n := connected(t, 1, netfault.Conditions{})
			h := n.listener
			if pauseDialer {
				h = n.dialer
			}
			out, in := newLedger(t, h), newLedger(t, h.other)
			n.poisson(100, pause+2*time.Second, func() { in.send(100) })
			n.run(time.Second)
			out.send(100)
			n.run(us)
			h.paused = true
			n.run(pause)
			h.resume()
			n.run(100 * ms)

			if pause == time.Second && (h.suspicions+h.disconnects > 0 || !in.settled()) {
				t.Errorf("a short pause cost %d suspicions, %d sessions, %d messages", h.suspicions, h.disconnects, len(in.outstanding))
			}
			if rtt := h.RTT(h.peer); !n.up() || rtt > 2*ms {
				t.Fatalf("after %v: up = %v, round trip %v", pause, n.up(), rtt)
			}
			out.send(100)
			n.await(t, "delivery", ms, out.settled)
		}
	}
}

func TestCloseTellsThePeer(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{})
	l := newLedger(t, n.listener)
	l.send(100)
	n.listener.Close(n.listener.peer)
	n.await(t, "both ends to hear", ms, func() bool { return n.dialer.disconnects == 1 && n.listener.disconnects == 1 })
	if !l.settled() {
		t.Error("the last message was not sent")
	}
	n.await(t, "a redial", 50*ms, n.up)
}

func TestBacklogIsBounded(t *testing.T) {
	for _, size := range []int{1, transport.MaxMessage} {
		n := connected(t, 1, netfault.Conditions{})
		msg := make([]byte, size)
		for range transport.MaxBacklog/max(size, transport.MaxUnfragmented) + 1 {
			n.dialer.send(msg)
		}
		n.await(t, "the session's end", ms, func() bool { return n.dialer.disconnects == 1 })
	}
}

func TestAPeerThatKeepsStallingIsSuspectedOnce(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{})
	l := newLedger(t, n.dialer)
	n.poisson(1000, 5*time.Second, func() { l.send(100) })
	for range 10 {
		n.run(50 * ms)
		n.listener.paused = true
		n.run(60 * ms)
		n.listener.resume()
	}
	if n.dialer.suspicions != 1 {
		t.Errorf("suspected %d times", n.dialer.suspicions)
	}
	n.run(2500 * ms)
	n.set(netfault.Conditions{Cut: true})
	n.await(t, "suspicion, once the stalls are forgotten", 20*ms, func() bool { return n.dialer.suspect })
}
