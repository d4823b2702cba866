package node

import (
	"crypto/x509"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A client or a service with an old profile may hear a revoked acceptor first, and be told that the honest ones have gone.
// So a node keeps each layout with the key that told it, and drops it if that key is revoked. To hear of the revocation,
// it goes on dialling each acceptor in its profile until two others have said that it has gone.

// A source is what one acceptor's key has said of the groups.
type source struct {
	cert    *x509.Certificate
	machine string // the name of its own credential, since it may claim one seat after another
	layout  protocol.Layout
}

// sources is empty unless the machine has a router and the node has a keyring.
type sources struct {
	byKey  map[pki.KeyID]source
	merged protocol.Layout
}

// HeardLayout takes a layout from a session, and returns all that the sources which are not revoked know between them.
func (n *Node) HeardLayout(from protocol.Peer, layout protocol.Layout) (_ protocol.Layout, guarded bool) {
	v := n.credentials[transport.Peer(from)]
	if v == nil {
		return protocol.Layout{}, false
	}
	if n.told.byKey == nil {
		n.told.byKey = map[pki.KeyID]source{}
	}
	id, _ := pki.IdentityOf(v.cert) // it had one when it connected
	key := pki.AccountOf(id, v.cert)
	known, _ := n.told.byKey[key].layout.Merge(layout)
	n.told.byKey[key] = source{v.cert, id.Machine().Name, known}
	n.told.merged, _ = n.told.merged.Merge(layout)
	n.stale = true
	return n.told.merged, true
}

// currentLayout is the machine's, less whatever only revoked keys have told.
func (n *Node) currentLayout() protocol.Layout {
	if n.told.byKey != nil {
		return n.told.merged
	}
	return n.layouts.Layout()
}

// doubted returns the seeds that fewer than two acceptors have said are replaced or retired.
func (s sources) doubted(seeds []config.Acceptor) []config.Acceptor {
	if s.byKey == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(seeds), func(seed config.Acceptor) bool {
		witnesses := map[string]bool{}
		for _, told := range s.byKey {
			if told.layout.Retired(seed.Group()) || !slices.Contains(config.Acceptors(seeds, told.layout), seed) {
				witnesses[told.machine] = true
			}
		}
		return len(witnesses) > 1
	})
}

// dropRevoked runs outside the turns, because it checks signatures.
func (n *Node) dropRevoked(loop *transport.Loop, byKey map[pki.KeyID]source) {
	for key, told := range byKey {
		if n.keyring.IsRevoked(told.cert) {
			loop.Do(func(time.Duration) { n.dropSource(key) })
		}
	}
}

func (n *Node) dropSource(key pki.KeyID) {
	delete(n.told.byKey, key)
	var rest protocol.Layout
	for _, key := range slices.Sorted(maps.Keys(n.told.byKey)) {
		rest, _ = rest.Merge(n.told.byKey[key].layout)
	}
	if _, knewMore := rest.Merge(n.told.merged); !knewMore {
		return // as after any rotation of keys
	}
	n.told.merged = rest
	n.redial()
	// New sessions bring the machine the layout afresh, and let in any acceptor that was taken for replaced.
	for p := range maps.Clone(n.credentials) {
		n.Endpoint.Close(p)
	}
}
