package netfault

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
)

func TestLossAndRunLength(t *testing.T) {
	for _, c := range []struct{ loss, burst, wantRun float64 }{
		{0.05, 1, 1 / 0.95}, // independent losses sometimes adjoin
		{0.05, 4, 4},
		{0.2, 10, 10},
		{0.9, 2, 9}, // the shortest runs that can lose so much
	} {
		const packets = 2_000_000
		link := NewLink(Conditions{Loss: c.loss, LossBurst: c.burst}, 1, 2)
		var lost, runs float64
		var delays [2]time.Duration
		losing := false
		for range packets {
			was := losing
			if losing = len(link.Fate(delays[:0])) == 0; losing {
				if lost++; !was {
					runs++
				}
			}
		}
		if math.Abs(lost/packets/c.loss-1) > 0.03 || math.Abs(lost/runs/c.wantRun-1) > 0.03 {
			t.Errorf("%+v: lost %.4f in runs of %.2f", c, lost/packets, lost/runs)
		}
	}
}

func TestLossBySlotTakesAllOrNothingOfASlot(t *testing.T) {
	const slots, slot, loss = 200_000, 200 * time.Microsecond, 0.05
	link := NewLink(Conditions{Loss: loss, LossSlot: slot}, 1, 2)
	lost := 0.0
	for n := range time.Duration(slots) {
		first, last := len(link.FateAt(n*slot, nil)), len(link.FateAt((n+1)*slot-1, nil))
		if first != last {
			t.Fatalf("slot %d lost only some of its packets", n)
		}
		lost += float64(1 - first)
	}
	if math.Abs(lost/slots/loss-1) > 0.03 {
		t.Errorf("%.4f of the slots were lost", lost/slots)
	}
}

func TestSlotsOfLossPassWithTheClock(t *testing.T) {
	n := New(netip.MustParseAddr("127.0.0.1"), 1)
	n.Set(Conditions{Loss: 0.5, LossSlot: time.Microsecond}, nil)
	const batches = 100
	batch := slices.Repeat([]transport.Packet{{Addr: netip.MustParseAddrPort("127.0.0.2:1"), Data: []byte{0}}}, 4)
	socket := make(recorder, batches*len(batch))
	w := n.Env().Intercept(socket)
	defer w.Close()
	for range batches {
		time.Sleep(time.Microsecond)
		if w.WritePackets(batch); len(socket)%len(batch) != 0 {
			t.Fatal("packets that were sent together had different fates")
		}
	}
	if len(socket) == 0 || len(socket) == cap(socket) {
		t.Errorf("%d of %d packets arrived", len(socket), cap(socket))
	}
}

func TestDuplicatesAndDelays(t *testing.T) {
	const packets = 100_000
	c := Conditions{Duplicate: 0.1, Reorder: 0.2, Delay: 5 * time.Millisecond, Jitter: time.Millisecond}
	link := NewLink(c, 1, 2)
	var copies, held float64
	for range packets {
		for _, delay := range link.Fate(nil) {
			if copies++; delay < c.Delay {
				t.Fatalf("delayed by only %v", delay)
			}
			if delay >= c.Delay+c.Jitter {
				held++
			}
		}
	}
	if math.Abs(copies/packets-1.1) > 0.01 || math.Abs(held/copies-0.2) > 0.01 {
		t.Errorf("%.0f copies, %.0f held back", copies, held)
	}
}

// A recorder is a socket that reports each packet's first byte.
type recorder chan byte

func (r recorder) Close() error { return nil }

func (r recorder) WritePackets(packets []transport.Packet) {
	for _, p := range packets {
		r <- p.Data[0]
	}
}

func TestConditionsApplyByDestination(t *testing.T) {
	const delay = 20 * time.Millisecond
	near, far, cut := netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("127.0.0.4")
	n := New(netip.MustParseAddr("127.0.0.1"), 1)
	n.Set(Conditions{Delay: delay}, map[netip.Addr]Conditions{near: {}, cut: {Cut: true}})
	socket := make(recorder, 10)
	w := n.Env().Intercept(socket)
	defer w.Close()
	packet := func(to netip.Addr, b byte) transport.Packet {
		return transport.Packet{Addr: netip.AddrPortFrom(to, 1), Data: []byte{b, 0}}
	}

	began := time.Now()
	batch := []transport.Packet{packet(cut, 9), packet(far, 2), packet(far, 3), packet(near, 1)}
	w.WritePackets(batch)
	batch[1].Data[0] = 9 // a Loop reuses its memory
	for want := byte(1); want <= 3; want++ {
		if got := <-socket; got != want {
			t.Fatalf("packet %d arrived in place of %d", got, want)
		}
	}
	if took := time.Since(began); took < delay {
		t.Errorf("delayed by only %v", took)
	}

	n.Set(Conditions{}, nil)
	w.WritePackets([]transport.Packet{packet(cut, 4)})
	if len(socket) != 1 || <-socket != 4 {
		t.Error("the cut did not heal")
	}
	if packets, bytes := n.Sent(); packets != 5 || bytes != 10 {
		t.Errorf("counted %d packets and %d bytes", packets, bytes)
	}
}

func TestClockOffset(t *testing.T) {
	n := New(netip.MustParseAddr("127.0.0.1"), 1)
	n.SetClockOffset(-24 * time.Hour)
	if behind := time.Since(n.Env().WallClock()).Round(time.Hour); behind != 24*time.Hour {
		t.Errorf("the clock is %v behind", behind)
	}
}
