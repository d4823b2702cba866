package baselines

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"net/netip"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/transport"
)

// OverUDP is Keelwright's own transport, used as Keelwright uses it: what a turn produces for a
// peer is packed into as few packets as it fits, and a session with a service at one end is thrifty.
func OverUDP(ctx context.Context, p *config.Profile, r role) (_ loop, err error) {
	u := &udp{role: r, isService: p.Identity.Role == pki.RoleService, peers: map[transport.Peer]*udpPeer{}}
	u.endpoint = transport.NewEndpoint(transport.Config{TLS: p.TLS(), Listen: p.Server != nil}, u)
	var listen string
	if p.Server != nil {
		listen = cmp.Or(p.Server.Listen, p.Acceptors[p.Identity.Acceptor].Address)
	} else {
		for _, a := range p.Acceptors {
			to, err := netip.ParseAddrPort(a.Address)
			if err != nil {
				return nil, err
			}
			u.endpoint.Dial(to, pki.AcceptorName(a.ID))
		}
	}
	u.loop, err = transport.Listen(ctx, listen, u.endpoint, u.step)
	return u, err
}

type udp struct {
	role      role
	isService bool
	endpoint  *transport.Endpoint
	loop      *transport.Loop
	peers     map[transport.Peer]*udpPeer
	filled    []*udpPeer
}

type udpPeer struct {
	network *udp
	session transport.Peer
	thrifty bool
	suspect bool
	batch   []byte
	prompt  bool // a message in the batch cannot be sent lazily
}

func (p *udpPeer) send(m message) {
	before := len(p.batch)
	p.batch = m.appendTo(p.batch)
	if before == 0 {
		p.network.filled = append(p.network.filled, p)
	} else if len(p.batch) > transport.MaxUnfragmented {
		p.seal(before)
	}
	p.prompt = p.prompt || !p.mayBeLazy(m.kind)
}

// mayBeLazy reports whether a message can do without a prompt acknowledgement. The cases are those
// of Keelwright's own messages; see package node.
func (p *udpPeer) mayBeLazy(k kind) bool {
	switch k {
	case decision: // a participant pings the coordinator if this is late
		return p.thrifty
	case vote: // it acknowledges the prepare, which is resent otherwise
		return p.network.endpoint.OwesAck(p.session)
	case hello: // no transaction waits for a service to hear this
		return p.thrifty
	}
	return false
}

// seal hands the first so many bytes of the batch to the endpoint.
func (p *udpPeer) seal(size int) {
	if p.prompt {
		p.network.endpoint.Send(p.session, p.batch[:size])
	} else {
		p.network.endpoint.SendLazy(p.session, p.batch[:size])
	}
	p.batch, p.prompt = append(p.batch[:0], p.batch[size:]...), false
}

func (u *udp) step(now time.Duration) time.Duration {
	next := transport.Never
	if s, ok := u.role.(stepper); ok {
		next = s.step(now)
	}
	for _, p := range u.filled {
		p.seal(len(p.batch))
	}
	u.filled = u.filled[:0]
	return next
}

func (u *udp) do(f func())   { u.loop.Do(func(time.Duration) { f() }) }
func (u *udp) turn(f func()) { u.loop.Turn(func(time.Duration) { f() }) }
func (u *udp) close() error  { return u.loop.Close() }

// Connected implements [transport.Handler].
func (u *udp) Connected(_ time.Duration, session transport.Peer, cert *x509.Certificate) {
	p := &udpPeer{network: u, session: session}
	u.peers[session] = p
	who, err := pki.IdentityOf(cert)
	if err != nil {
		u.endpoint.Close(session)
		return
	}
	if p.thrifty = u.isService || who.Role == pki.RoleService; p.thrifty {
		u.endpoint.MakeThrifty(session)
	}
	u.role.connected(p, who)
}

// Disconnected implements [transport.Handler].
func (u *udp) Disconnected(_ time.Duration, session transport.Peer) {
	u.role.disconnected(u.peers[session])
	delete(u.peers, session)
}

// Suspected implements [transport.Handler]. With one coordinator there is nobody else to turn to,
// so this only spares it pings.
func (u *udp) Suspected(_ time.Duration, session transport.Peer, suspect bool) {
	if p := u.peers[session]; p != nil {
		p.suspect = suspect
	}
}

// Message implements [transport.Handler].
func (u *udp) Message(_ time.Duration, session transport.Peer, batch []byte) {
	p := u.peers[session]
	if decode(bytes.Clone(batch), func(m message) { u.role.receive(p, m) }) != nil {
		u.endpoint.Close(session)
	}
}
