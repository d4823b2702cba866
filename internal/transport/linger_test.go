package transport

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

func TestOnlyADialerThatCanDoWithoutAListenerTakesItsTime(t *testing.T) {
	t.Parallel()
	const tick = 10 * time.Millisecond
	for name, c := range map[string]struct {
		arrange     func(*Endpoint)
		first, last time.Duration
	}{
		"a crowded service":       {func(*Endpoint) {}, tick, maxLinger},
		"a client":                {func(e *Endpoint) { e.Yields = true }, yieldingLinger, yieldingLinger},
		"a listener":              {func(e *Endpoint) { e.listener = new(listener) }, 0, 0},
		"one with CPU to spare":   {func(e *Endpoint) { e.dials[1].session.peerFlags = 0 }, 0, 0},
		"one with no majority":    {func(e *Endpoint) { e.dials[2].session.suspect = true }, 0, 0},
		"one whose locks wait":    {func(e *Endpoint) { e.Hurry("") }, 0, 0},
		"one that has just begun": {func(e *Endpoint) { e.dials[0] = &dial{e: e} }, 0, 0},
	} {
		first, last, random := Never, time.Duration(0), rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			e := new(Endpoint)
			for range 3 {
				e.dials = append(e.dials, &dial{e: e, session: &session{e: e}})
			}
			e.dials[1].session.peerFlags = flagCoalescing
			e.dials[0].sessionEnded(0)
			c.arrange(e)
			e.dials[0].attempt = &exchange{id: sessionID(random.Uint64())}
			var waited time.Duration
			for e.dials[0].lingers(time.Second + waited) {
				waited += tick
			}
			first, last = min(first, waited), max(last, waited)
		}
		if first != c.first || last != c.last {
			t.Errorf("%s waits for %v to %v, and should wait for %v to %v", name, first, last, c.first, c.last)
		}
	}
}

func TestADialerThatLingersStaysOnUDPWhileBothAnswer(t *testing.T) {
	t.Parallel()
	addr := netip.MustParseAddrPort("10.0.0.2:2")
	d := &dial{e: &Endpoint{streams: new(streams)}, addr: addr, attempt: &exchange{addr: addr}}
	for now := time.Duration(0); now < yieldingLinger; now += minFlightGap {
		if d.knock(now); d.takesCookie(now, tcpAddr(addr)) {
			t.Fatalf("it chose TCP after %v", now)
		}
		d.takesCookie(now, addr)
	}
}
