package virtual

import (
	"crypto/sha256"
	"crypto/x509"
	"slices"

	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/transport"
)

// A Handshake stands in for TLS, which would cost more than the rest of a run. Each end sends a hello in the clear.
type Handshake struct {
	Dialer bool
	Hello  []byte // names this process, and has a nonce
	Sender func(hello []byte) *x509.Certificate
	// Earlier, if set, reports whether a hello's sender offers only the protocol of the last release.
	Earlier func(hello []byte) bool

	keys *transport.Keys
}

// Step implements [transport.Handshake].
func (h *Handshake) Step(flight []byte) ([]byte, *transport.Keys, error) {
	keys := func(transcript ...[]byte) *transport.Keys {
		keys := &transport.Keys{Secret: sha256.Sum256(slices.Concat(transcript...)), Peer: h.Sender(flight)}
		keys.Protocol = node.Protocol
		if h.Earlier != nil && (h.Earlier(h.Hello) || h.Earlier(flight)) {
			keys.Protocol = node.EarlierProtocol
		}
		return keys
	}
	switch {
	case h.Dialer && flight == nil:
		return h.Hello, nil, nil
	case h.Dialer:
		return nil, keys(h.Hello, flight), nil
	case h.keys == nil:
		h.keys = keys(flight, h.Hello)
		return h.Hello, nil, nil
	}
	return nil, h.keys, nil
}

// Close implements [transport.Handshake].
func (h *Handshake) Close() {}
