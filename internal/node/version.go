package node

import (
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

// A node offers these in its handshakes. Release 3970b333 offers nothing, and speaks version 5.
const (
	Protocol        = "keelwright/7"
	EarlierProtocol = "keelwright/6"
)

func (n *Node) versionOf(p transport.Peer) protocol.Version {
	switch n.Endpoint.Protocol(p) {
	case Protocol:
		return protocol.Version7
	case EarlierProtocol:
		return protocol.Version6
	}
	return protocol.Version5
}

// isRetiredClient reports whether a client or an operator's command is from before 9d016a19. Later ones yield in their
// handshakes. Acceptors and services give themselves away in their messages; see [wire.ErrRetired].
func (n *Node) isRetiredClient(o *outbox) bool {
	isClient := o.credential.Role == pki.RoleClient || o.credential.Role == pki.RoleAdmin
	return isClient && o.version == protocol.Version5 && !n.Endpoint.Yielded(o.peer)
}

// refuseRetired ends a session, and gives the reason to both ends' logs and to the operator's status.
func (n *Node) refuseRetired(now time.Duration, o *outbox) {
	err := fmt.Errorf("%s %w", o.holder, wire.ErrRetired)
	n.stats.Refused++
	n.warn(now, "refused a peer", "holder", o.holder, "err", err)
	if n.OnRejected != nil {
		n.OnRejected(o.credential, err)
	}
	o.ended = true
	n.Endpoint.Refuse(o.peer, err)
}
