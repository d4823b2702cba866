package killsteps

import (
	"crypto/x509"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

// A hop is one kind of message from one process to another.
type hop struct{ From, Kind, To string }

// A letter is a message that has arrived and has not been let in.
type letter struct {
	Hop      hop
	Envelope []byte
	peer     transport.Peer
}

// A gate stands between a process's link and its protocol machine. It is above the link's
// acknowledgements, so a message that it holds makes nobody suspect a failure. A stall on a busy machine would, so
// it holds back suspicions too, until the test has caused a failure.
type gate struct {
	transport.Handler
	loop  *transport.Loop
	self  string
	peers map[transport.Peer]string
	held  []letter
	open  bool

	suspects map[transport.Peer]bool

	fullSeries atomic.Uint64 // the latest that the coordinator has opened with every acceptor unrestarted
}

func (g *gate) Connected(now time.Duration, p transport.Peer, cert *x509.Certificate) {
	switch id := must(pki.IdentityOf(cert)); id.Role {
	case pki.RoleAcceptor:
		g.peers[p] = pki.AcceptorName(id.Acceptor)
	case pki.RoleService:
		g.peers[p] = id.Services[0]
	default:
		g.peers[p] = id.Name
	}
	g.Handler.Connected(now, p, cert)
}

func (g *gate) Suspected(now time.Duration, p transport.Peer, suspect bool) {
	if g.open {
		g.Handler.Suspected(now, p, suspect)
	} else {
		g.suspects[p] = suspect
	}
}

func (g *gate) Disconnected(now time.Duration, p transport.Peer) {
	delete(g.suspects, p)
	g.Handler.Disconnected(now, p)
}

func (g *gate) Message(now time.Duration, p transport.Peer, envelope []byte) {
	check(new(wire.Decoder).Decode(envelope, func(m protocol.Message) {
		if s, ok := m.(protocol.Series); ok && s.ID.Opener() == 0 && s.Current < s.Reach && !slices.Contains(s.Incarnations, 0) {
			g.fullSeries.Store(uint64(s.ID))
		}
		var e wire.Encoder
		e.Add(m)
		l := letter{hop{g.peers[p], reflect.TypeOf(m).Name(), g.self}, e.Finish(nil), p}
		if g.open || !aboutOneTransaction(m) {
			g.Handler.Message(now, p, l.Envelope)
		} else {
			g.held = append(g.held, l)
		}
	}))
}

func aboutOneTransaction(m protocol.Message) bool {
	id, ok := reflect.TypeOf(m).FieldByName("ID")
	return ok && id.Type == reflect.TypeFor[protocol.ID]()
}

// obey carries out a request in one of the loop's turns, and returns what is still held.
func (g *gate) obey(r request) []letter {
	done := make(chan []letter, 1)
	g.loop.Do(func(now time.Duration) {
		g.open = g.open || r.Open
		for p, suspect := range g.suspects {
			if r.Open && suspect {
				g.Handler.Suspected(now, p, true)
			}
		}
		g.held = slices.DeleteFunc(g.held, func(l letter) bool {
			if l.Hop.From == r.Discard {
				return true
			}
			admit := g.open || l.Hop == r.Admit
			if admit {
				g.Handler.Message(now, l.peer, l.Envelope)
			}
			return admit
		})
		done <- slices.Clone(g.held)
	})
	return <-done
}

// asRecord returns an envelope's one message as a log has it, which may be in an older version.
func asRecord(envelope []byte) []byte {
	var e wire.Encoder
	check(new(wire.Decoder).Decode(envelope, e.AddRecord))
	return e.Finish(nil)
}
