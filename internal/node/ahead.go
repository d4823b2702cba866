package node

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/spare"
	"github.com/keelwright/keelwright/internal/transport"
)

// These change nothing but the cache; see transport/ahead.go.

// ForeseeMessage implements [transport.Foreseer].
func (n *Node) ForeseeMessage(p transport.Peer) {
	if o := n.outboxes.Get(protocol.Peer(p)); o != nil {
		spare.Fetch(o)
	}
}

// ForeseeSends says that up to [transport.Ahead] peers are about to be sent something.
func (n *Node) ForeseeSends(peers []transport.Peer) {
	outboxes := make([]*outbox, 0, transport.Ahead)
	for _, p := range peers {
		if o := n.outboxes.Get(protocol.Peer(p)); o != nil {
			spare.Fetch(o)
			outboxes = append(outboxes, o)
		}
	}
	n.Endpoint.ForeseeSends(peers)
	for _, o := range outboxes {
		spare.FetchAll(o.Room(3 * 64))
	}
}
