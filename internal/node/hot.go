package node

import "github.com/keelwright/keelwright/internal/spare"

// ListHot implements [spare.HotLister], for a node that has few sessions. It is called in a turn.
func (n *Node) ListHot(s *spare.HotSet) {
	spare.Hot(s, n)
	spare.HotMethods(s, n.machine)
	spare.HotMethods(s, n.holder)
	n.received.ListHot(s)
	spare.HotFunc(s, n.decoder.OnPrepare)
	spare.HotFunc(s, n.decoder.OnDecision)
	spare.HotStart(s, n.filled)
	spare.HotFirst(s, n.envelope, 128)
	if o := n.outboxes.Get(n.handledFrom); o != nil {
		spare.Hot(s, o)
		o.Encoder.ListHot(s)
		n.Endpoint.ListSession(s, o.peer)
	}
}
