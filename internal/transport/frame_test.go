package transport

import (
	"crypto/x509"
	"net/netip"
	"testing"
	"time"
)

func TestFullAcksFitInAFrameAndSoDoesAFullSegment(t *testing.T) {
	h := frameHeader{largest: lastCounter}
	for l := range h.acks {
		h.acks[l] = ack{next: 1<<56 - 1, bitmap: make([]byte, laneSpan[l]/8)}
	}
	if n := len(h.append(nil)); n > maxFrame {
		t.Errorf("the acknowledgements take %d bytes", n)
	}
	s := outgoing{segment: segment{form: formPiece, seq: 1<<56 - 1, index: maxPieces - 1, count: maxPieces, data: make([]byte, MaxUnfragmented)}}
	if p := (&session{e: &Endpoint{port: new(Port)}}).draftWithoutAcks(0, 0); !p.add(&s) || len(p.frame) > maxFrame {
		t.Errorf("the frame has %d bytes", len(p.frame))
	}
}

func TestReassemblyIsBounded(t *testing.T) {
	var in inbox
	for seq := range uint64(maxPieces + ringBits + 1) { // messages that are begun and never finished
		if _, _, err := in.accept(segment{form: formPiece, seq: seq, count: 2}); err != nil {
			return
		}
	}
	t.Errorf("%d pieces are held", len(in.pieces))
}

type deafHandler struct{}

func (deafHandler) Connected(time.Duration, Peer, *x509.Certificate) {}
func (deafHandler) Disconnected(time.Duration, Peer)                 {}
func (deafHandler) Suspected(time.Duration, Peer, bool)              {}
func (deafHandler) Message(time.Duration, Peer, []byte)              {}

// FuzzFrame plays a peer that holds the keys. Whatever it says, the Endpoint
// must not panic or spin, and must drop the session once it falls silent.
func FuzzFrame(f *testing.F) {
	h := frameHeader{flags: flagProbe, largest: 2, loss: 50, acks: [laneCount]ack{{1, []byte{2}}}}
	piece := func(i int) []byte {
		return (&segment{form: formPiece, seq: uint64(i), index: i, count: 2, data: []byte("x")}).append(h.append(nil))
	}
	f.Add(piece(1), piece(0))
	f.Add(h.append(nil), (&segment{lane: laneBulk, seq: 5000}).append(h.append(nil)))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		e := NewEndpoint(Config{Handshaker: tlsHandshaker{}}, deafHandler{})
		s := newSession(e, 0, 2, netip.AddrPort{}, &Keys{})
		e.establish(0, s, nil)
		peer := sealer{keyring: s.opener.keyring}
		emit := func(_ netip.AddrPort, packet []byte) {
			if len(packet) > MaxPacket {
				t.Fatalf("sent %d bytes", len(packet))
			}
		}
		var now time.Duration
		for _, frame := range [][]byte{first, second} {
			e.Send(s.peer, make([]byte, 3000))
			e.Send(s.peer, []byte("whole"))
			e.Flush(now, emit)
			now += time.Millisecond
			e.Receive(now, s.addr, peer.seal(nil, frame))
		}
		for flushes := 0; now != Never; flushes++ {
			if now = e.Flush(now, emit); flushes > 1000 {
				t.Fatalf("still busy at %v", now)
			}
		}
		if s.over == nil {
			t.Error("the session outlived its timers")
		}
	})
}
