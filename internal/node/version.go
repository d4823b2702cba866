package node

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// Protocol is what a node offers in its handshakes. Release 3970b333 offers nothing, and speaks version 5.
const Protocol = "keelwright/6"

func (n *Node) versionOf(p transport.Peer) protocol.Version {
	if n.Endpoint.Protocol(p) == Protocol {
		return protocol.Version6
	}
	return protocol.Version5
}
