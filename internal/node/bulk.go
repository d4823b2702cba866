package node

import (
	"hash/maphash"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A bulkQueue remembers which large messages the link has yet to deliver to a peer. The protocol
// repeats a request when the answer is late, and if every repeat queued another copy of a list,
// a slow link would fall further behind for ever.
type bulkQueue struct {
	bytes  int // ever queued
	queued []bulkMessage
}

type bulkMessage struct {
	hash uint64
	end  int // the value of bytes just after it was queued
}

var bulkSeed = maphash.MakeSeed()

func (n *Node) sendBulk(o *outbox, m protocol.Message) {
	envelope := n.alone(o.version, m)
	if len(envelope) <= transport.MaxUnfragmented {
		n.Endpoint.Send(o.peer, envelope) // most lists of a quiet cluster are empty
		return
	}
	q, hash := &o.bulk, maphash.Bytes(bulkSeed, envelope)
	delivered := q.bytes - n.Endpoint.BulkBacklog(o.peer)
	q.queued = slices.DeleteFunc(q.queued, func(b bulkMessage) bool { return b.end <= delivered })
	if !slices.ContainsFunc(q.queued, func(b bulkMessage) bool { return b.hash == hash }) {
		q.bytes += len(envelope)
		q.queued = append(q.queued, bulkMessage{hash, q.bytes})
		n.Endpoint.SendBulk(o.peer, envelope)
	}
}

// alone returns an envelope of one message.
func (n *Node) alone(v protocol.Version, m protocol.Message) []byte {
	n.bulk.SetVersion(v)
	n.bulk.Add(m)
	return n.bulk.Finish(nil)
}
