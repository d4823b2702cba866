package node

import (
	"crypto/x509"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A node keeps one session with each acceptor's machine, and none with a machine that was replaced.

// A machineOf names one machine that plays an acceptor.
type machineOf struct {
	acceptor   protocol.AcceptorID
	generation uint64
}

func acceptorIdentity(id pki.Identity) protocol.Identity {
	a := protocol.AcceptorID(id.Acceptor)
	return protocol.Identity{Role: protocol.RoleAcceptor, Group: a.Group(), Member: a.Member(), Generation: id.Generation}
}

// keepOne chooses between a new session with an acceptor and any earlier one. It closes the other,
// and reports whether it kept the new one.
//
// Two members dial each other at once, and may see the sessions begin in opposite orders. Both keep
// the one that the lower dialled, and the higher then stops dialling until that ends.
//
// Otherwise the new one wins. The earlier may be the live one, if a dead incarnation's handshake has
// finished late; closing it makes that incarnation dial again, where it would otherwise be ignored for as
// long as it ran.
func (n *Node) keepOne(id pki.Identity, p transport.Peer) bool {
	who := machineOf{protocol.AcceptorID(id.Acceptor), id.Generation}
	if n.dialedByLower(who.acceptor, n.latest[who]) && !n.dialedByLower(who.acceptor, p) {
		n.Endpoint.Close(p)
		return false
	}
	n.Endpoint.Close(n.latest[who])
	n.latest[who], n.stale = p, true
	return true
}

// dialedByLower reports whether a session between two acceptors is open, and the lower dialled it.
func (n *Node) dialedByLower(other protocol.AcceptorID, p transport.Peer) bool {
	self, ok := n.machine.(selectiveDialer)
	if !ok || !n.Endpoint.IsOpen(p) {
		return false
	}
	dialed, _ := n.Endpoint.Origin(p)
	return dialed == (self.ID() < other)
}

// Replaced reports whether a credential is that of an acceptor's machine which is known to have been
// replaced. Unlike the other methods, it may be called outside the node's turns.
func (n *Node) Replaced(id pki.Identity) bool {
	layout := n.known.Load()
	return layout != nil && id.Role == pki.RoleAcceptor && layout.Replaced(acceptorIdentity(id))
}

// checkSeat turns away a spare, and a claim to a seat that has not been given. Whoever has lost one is told so instead.
func (n *Node) checkSeat(id pki.Identity) error {
	if id.Role == pki.RoleSpare || id.Seated() && !n.Replaced(id) && !config.Admits(config.Acceptors(n.seeds, n.layout), id) {
		return config.ErrNoSeat
	}
	return nil
}

// rejectReplaced sends a replaced machine the layout, which makes it stop. Nothing that it says is read but a trust list.
// Its key has been revoked, so the next sweep ends the session.
func (n *Node) rejectReplaced(p transport.Peer, cert *x509.Certificate, id pki.Identity) {
	if n.keyring != nil {
		n.credentials[p] = &peerCredential{cert: cert, shown: n.own}
	}
	if _, isAcceptor := n.machine.(selectiveDialer); n.keepOne(id, p) && isAcceptor {
		n.Endpoint.Send(p, n.alone(versions[n.Endpoint.Protocol(p)], n.layout))
	}
}
