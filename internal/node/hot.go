package node

import "github.com/keelwright/keelwright/internal/spare"

// ListHot implements [spare.HotLister], for a node that has few sessions. It is called in a turn.
func (n *Node) ListHot(s *spare.HotSet) {
	spare.Hot(s, n)
	spare.Hot(s, &n.decoder)
	spare.Hot(s, &n.outboxes)
	n.received.ListHot(s)
	spare.HotFunc(s, n.decoder.OnPrepare)
	spare.HotStart(s, n.filled)
	spare.HotStart(s, n.envelope)
	if o := n.outboxes.Get(n.handledFrom); o != nil {
		spare.Hot(s, o)
		o.Encoder.ListHot(s)
		n.Endpoint.ListSession(s, o.peer)
	}
}
