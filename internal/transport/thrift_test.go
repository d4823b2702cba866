package transport_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// thrifty returns a network whose session is thrifty at both ends, and has settled.
func thrifty(t testing.TB, c netfault.Conditions) *network {
	n := connected(t, 1, c)
	n.dialer.MakeThrifty(n.dialer.peer)
	n.listener.MakeThrifty(n.listener.peer)
	n.run(100 * ms)
	return n
}

func (h *host) sendLazy(msg []byte) { h.SendLazy(h.peer, msg); h.flushAt = h.net.now }

func (n *network) packets() uint64 {
	return n.dialer.Stats().PacketsSent + n.listener.Stats().PacketsSent
}

// countFlights counts the moments at which a host sends. Packets that leave together wake their receiver once.
func (h *host) countFlights() *int {
	flights, last := 0, time.Duration(-1)
	h.onPacket = func([]byte) {
		if h.net.now != last {
			flights, last = flights+1, h.net.now
		}
	}
	return &flights
}

// exchanges has the listener ask, the dialer answer and the listener conclude, as with a prepare, a
// vote and an outcome. It returns how long each answer took.
func exchanges(n *network, rate float64, d time.Duration) (waits []time.Duration) {
	var asked []time.Duration
	n.dialer.onMessage = func(msg []byte) {
		if len(msg) == 0 {
			return
		}
		n.at(n.now+300*us, func() {
			if n.dialer.OwesAck(n.dialer.peer) {
				n.dialer.sendLazy([]byte("vote"))
			} else {
				n.dialer.send([]byte("vote"))
			}
		})
	}
	n.listener.onMessage = func([]byte) {
		waits = append(waits, n.now-asked[len(waits)])
		n.at(n.now+500*us, func() { n.listener.sendLazy(nil) })
	}
	n.poisson(rate, d, func() {
		asked = append(asked, n.now)
		n.listener.send([]byte("prepare"))
	})
	n.run(d + time.Second)
	return waits
}

// Under loss each packet has a copy, which leaves with it.
func TestAThriftyExchangeSendsLittleButItsMessages(t *testing.T) {
	for loss, most := range map[float64]struct{ wakes, packets float64 }{0: {3.05, 3.05}, 0.05: {3.3, 6.1}} {
		n := thrifty(t, netfault.Conditions{Loss: loss})
		up, down, before := n.dialer.countFlights(), n.listener.countFlights(), n.packets()
		waits := exchanges(n, 50, 200*time.Second)
		if each := float64(*up+*down) / float64(len(waits)); each > most.wakes {
			t.Errorf("with loss %v, three messages woke a peer %.2f times", loss, each)
		}
		if each := float64(n.packets()-before) / float64(len(waits)); each > most.packets {
			t.Errorf("with loss %v, three messages took %.2f packets", loss, each)
		}
		late := 0
		for _, wait := range waits {
			if wait > 10*ms {
				t.Fatalf("an answer took %v", wait)
			} else if wait > 2500*us {
				late++
			}
		}
		if late > len(waits)/100 {
			t.Errorf("with loss %v, %d of %d answers needed a second timeout", loss, late, len(waits))
		}
	}
}

func TestALostLazyMessageIsSentAgain(t *testing.T) {
	for name, c := range map[string]struct {
		ask   bool
		limit time.Duration
	}{"when its receiver asks": {true, 200 * us}, "when nobody asks": {false, 250 * ms}} {
		t.Run(name, func(t *testing.T) {
			n := thrifty(t, netfault.Conditions{})
			l := newLedger(t, n.listener)
			n.listener.link.Cut = true
			n.listener.sendLazy(l.message(50))
			n.run(3 * ms)
			if n.listener.link.Cut = false; c.ask {
				n.dialer.send([]byte("ping"))
			}
			n.await(t, "delivery", c.limit, l.settled)
		})
	}
}

func TestLazyMessagesDoNotStallTheWindowOrCountAsAQueue(t *testing.T) {
	n := thrifty(t, netfault.Conditions{})
	l := newLedger(t, n.listener)
	n.listener.sendLazy(l.message(50))
	if n.run(150 * ms); n.listener.Behind(n.now, n.listener.peer) > 0 {
		t.Errorf("%v behind", n.listener.Behind(n.now, n.listener.peer))
	}
	for range 5000 {
		n.listener.sendLazy(l.message(500))
	}
	n.await(t, "delivery", 50*ms, l.settled)
}

func TestEveryMessageArrivesOnceOnAThriftyLink(t *testing.T) {
	for _, c := range []netfault.Conditions{{Loss: 0.05, LossBurst: 4}, {Loss: 0.05, Delay: 100 * ms}, hostile} {
		n := thrifty(t, c)
		for _, h := range []*host{n.dialer, n.listener} {
			l := newLedger(t, h)
			n.poisson(20, 10*time.Second, func() { l.send(100) })
			n.poisson(300, 10*time.Second, func() { h.sendLazy(l.message(8 + n.rand.IntN(2000))) })
			defer n.await(t, "delivery", 5*time.Second, func() bool { return l.settled() && h.Backlog(h.peer) == 0 })
		}
		if n.run(10 * time.Second); n.dialer.disconnects+n.listener.disconnects > 0 {
			t.Errorf("%+v: the session broke", c)
		}
	}
}

func TestAThriftySessionSuspectsASilentPeer(t *testing.T) {
	n := thrifty(t, netfault.Conditions{Loss: 0.05})
	exchanges(n, 50, 10*time.Second)
	n.set(netfault.Conditions{Cut: true})
	n.listener.send([]byte("prepare"))
	n.await(t, "suspicion", 50*ms, func() bool { return n.listener.suspect })
}

func TestCoalescedMessagesShareAPacketAndLossesAreStillRepairedAtOnce(t *testing.T) {
	const interval = 10 * ms
	n := thrifty(t, netfault.Conditions{Loss: 0.05})
	n.listener.Coalesce(interval, time.Hour)
	flights, before := n.listener.countFlights(), n.listener.Stats().PacketsSent
	var sent []time.Duration
	got, late := 0, 0
	n.dialer.onMessage = func([]byte) {
		if n.now-sent[got] > interval+5*ms {
			late++
		}
		got++
	}
	n.poisson(1000, 20*time.Second, func() {
		sent = append(sent, n.now)
		n.listener.send([]byte("prepare"))
	})
	n.run(21 * time.Second)
	if *flights > 2100 {
		t.Errorf("2,000 intervals woke the peer %d times", *flights)
	}
	if packets := n.listener.Stats().PacketsSent - before; packets > 3900 { // nearly every packet has a copy
		t.Errorf("2,000 intervals took %d packets", packets)
	}
	if got != len(sent) || late > got/500 {
		t.Errorf("%d of %d messages arrived, and %d of them long after their interval", got, len(sent), late)
	}
	if !n.dialer.IsCoalescing(n.dialer.peer) || n.listener.IsCoalescing(n.listener.peer) {
		t.Error("the listener, and only the listener, should have said that it is coalescing")
	}
}

func TestWhatCoalescingDoesNotHold(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*network)
		held    bool
	}{
		"a message soon after another": {func(*network) {}, true},
		"the first after a pause":      {func(n *network) { n.run(10 * ms) }, true},
		"one that is hastened":         {func(n *network) { n.listener.Hasten(n.listener.peer) }, false},
		"one to a peer that is asking": {func(n *network) { n.dialer.send([]byte("ping")) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := thrifty(t, netfault.Conditions{})
			n.listener.Coalesce(10*ms, time.Hour)
			l := newLedger(t, n.listener)
			l.send(50)
			n.await(t, "the first message", 11*ms, l.settled)
			c.prepare(n)
			l.send(50)
			if n.run(5 * ms); l.settled() == c.held {
				t.Errorf("delivered: %v", l.settled())
			}
			if behind := n.listener.Behind(n.now, n.listener.peer); behind > 0 {
				t.Errorf("the link is %v behind", behind)
			}
			n.await(t, "the second", 6*ms, l.settled)
		})
	}
}

func TestHastenedMessagesWaitForAPartOfTheInterval(t *testing.T) {
	n := thrifty(t, netfault.Conditions{})
	n.listener.Coalesce(9*ms, time.Hour)
	l := newLedger(t, n.listener)
	n.listener.Hasten(n.listener.peer)
	l.send(50)
	if n.run(2 * ms); l.settled() {
		t.Error("it left at once, so no other could share its wake-up")
	}
	l.send(50)
	n.await(t, "both messages", 2*ms, l.settled)
}

func TestAStepIsHeldOnlyWhereAnotherIsLikelyToShareItsWakeUp(t *testing.T) {
	n := thrifty(t, netfault.Conditions{})
	n.listener.Coalesce(9*ms, time.Hour)
	l := newLedger(t, n.listener)
	step := func() {
		l.send(50)
		n.listener.Hasten(n.listener.peer)
	}
	for range 20 {
		step()
		n.run(50 * ms)
	}
	step()
	n.await(t, "a quiet service's step", ms, l.settled)

	before := n.listener.Stats().PacketsSent
	for range 1000 {
		step()
		n.run(500 * us)
	}
	if packets := n.listener.Stats().PacketsSent - before; packets > 250 {
		t.Errorf("once the service was busy, 1000 steps took %d packets", packets)
	}
}

func TestALazyMessageWaitsLongerButLeavesWithAnyOther(t *testing.T) {
	n := thrifty(t, netfault.Conditions{})
	n.listener.Coalesce(ms, time.Hour)
	l := newLedger(t, n.listener)
	n.listener.sendLazy(l.message(50))
	if n.run(7 * ms); l.settled() {
		t.Error("it woke the peer by itself within seven intervals")
	}
	if behind := n.listener.Behind(n.now, n.listener.peer); behind > 0 {
		t.Errorf("the link is %v behind", behind)
	}
	n.await(t, "one that is alone", 2*ms, l.settled)
	n.listener.sendLazy(l.message(50))
	n.run(2 * ms)
	l.send(50)
	n.await(t, "both", 1200*us, l.settled)
}

// Whether it is short of CPU, and how long its answers take, are both up to a peer.
func TestOneCredentialCannotHaveEverybodysMessagesCoalesced(t *testing.T) {
	const sessions = 60
	for name, c := range map[string]struct {
		slowAccounts, quickAccounts int
		want                        bool
	}{
		"one that has all the sessions":  {1, 0, false},
		"one among many that are served": {1, sessions, false},
		"many that are short of CPU":     {sessions, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := connected(t, 1, netfault.Conditions{})
			accounts := make([]transport.Account, c.slowAccounts+c.quickAccounts)
			var peers []transport.Peer
			n.listener.onConnect = func(p transport.Peer) {
				account := len(peers) % c.slowAccounts
				if len(peers) >= sessions {
					account = c.slowAccounts + len(peers) - sessions
				}
				n.listener.MakeThrifty(p)
				n.listener.Charge(p, &accounts[account])
				peers = append(peers, p)
			}
			for range sessions + c.quickAccounts {
				n.dialer.Dial(n.listener.addr, listenerName)
				n.dialer.flushAt = n.now
				n.run(20 * ms)
			}
			n.await(t, "the sessions", time.Second, func() bool { return len(peers) == sessions+c.quickAccounts })
			n.dialer.SayCrowded()
			for range 50 {
				for _, p := range peers[sessions:] {
					n.listener.Send(p, []byte("prepare"))
				}
				n.listener.flushAt = n.now
				n.run(15 * ms)
				n.set(netfault.Conditions{Delay: 4 * ms})
				for _, p := range peers[:sessions] {
					n.listener.Send(p, []byte("prepare"))
				}
				n.listener.flushAt = n.now
				n.run(25 * ms)
				n.set(netfault.Conditions{})
			}
			if got := n.dialer.IsCoalescing(n.dialer.peer); got != c.want {
				t.Errorf("coalescing: %v", got)
			}
		})
	}
}
