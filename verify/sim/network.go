package sim

import (
	"bytes"
	"crypto/x509"
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
	"github.com/keelwright/keelwright/verify/virtual"
)

type network struct {
	links        [][]*netfault.Link // by sender and receiver
	talkingSince [][]time.Duration  // by process and acceptor; see talk.go
	delays       []time.Duration
	fingerprint  uint32
}

func (w *world) wire() {
	w.links = make([][]*netfault.Link, len(w.processes))
	for from := range w.links {
		w.talkingSince = append(w.talkingSince, slices.Repeat([]time.Duration{protocol.Never}, len(w.processes)))
		for range w.processes {
			w.links[from] = append(w.links[from], netfault.NewLink(w.link, w.rand.Uint64(), 0))
		}
	}
}

// emit sends a packet. The last byte of an address is its process's index.
func (p *process) emit(to netip.AddrPort, packet []byte) {
	w, from := p.w, p.address
	w.fingerprint = crc32.Update(w.fingerprint^uint32(w.now), crc32.IEEETable, packet)
	receiver := w.processes[to.Addr().As4()[3]]
	w.delays = w.links[p.index][receiver.index].Fate(w.delays[:0])
	if len(w.delays) == 0 {
		return
	}
	packet = bytes.Clone(packet)
	for _, delay := range w.delays {
		if !w.healing && w.stragglers > 0 && w.chance(w.stragglers) {
			delay += w.between(10*ms, 3*time.Second)
		}
		w.after(delay, func() {
			if receiver.address == to {
				receiver.receive(from, packet)
			}
		})
	}
}

const handshakesIn6 = "handshakes in version 6"

// Dial and Accept implement [transport.Handshaker].
func (p *process) Dial(string) transport.Handshake { return p.handshake(true) }
func (p *process) Accept() transport.Handshake     { return p.handshake(false) }

func (p *process) handshake(dialer bool) *virtual.Handshake {
	const offering = 9 // the length of a hello that offers the latest version
	hello := binary.BigEndian.AppendUint64([]byte{byte(p.index)}, p.w.rand.Uint64())
	starts := (p.life + 1) / 2
	if p.w.upgrades && starts <= p.index%3 {
		hello = append(hello, 6)
		p.w.counters[handshakesIn6]++
	}
	return &virtual.Handshake{
		Dialer: dialer, Hello: hello, Earlier: func(hello []byte) bool { return len(hello) > offering },
		Sender: func(hello []byte) *x509.Certificate { return p.w.processes[hello[0]].certificate },
	}
}
