package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A node offers these in its handshakes. Releases before aeb32630 offer nothing.
const (
	Protocol        = "keelwright/7"
	EarlierProtocol = "keelwright/6"
)

var errRetired = errors.New("is from before release 0.2.0, and cannot work with later ones: " +
	"upgrade it, which keeps all its data; see docs/guides/upgrading.md")

// versions has no entry for a peer that offers nothing.
var versions = map[string]protocol.Version{Protocol: protocol.Version7, EarlierProtocol: protocol.Version6}

// refuseRetired ends a session, and gives the reason to both ends' logs and to the operator's status.
func (n *Node) refuseRetired(o *outbox) {
	err := fmt.Errorf("%s %w", o.holder, errRetired)
	n.stats.Refused++
	if !slices.Contains(n.retired, o.holder) { // many knock at once, and a bound on the rate would hide some for good
		n.retired = append(n.retired, o.holder)
		n.logger.Warn("refused a peer", "holder", o.holder, "err", err)
	}
	if n.OnRejected != nil {
		n.OnRejected(o.credential, err)
	}
	o.ended = true
	n.Endpoint.Refuse(o.peer, err)
}
