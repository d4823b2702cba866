package routing

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/spare"
)

// ListHot implements [spare.HotLister].
func (rt *Router) ListHot(s *spare.HotSet) {
	spare.Hot(s, rt)
	spare.HotMethods(s, rt.votes)
	spare.HotMethods(s, rt.coalesced)
	spare.HotStart(s, rt.Online)
	spare.HotStart(s, rt.groups)
	spare.HotStart(s, rt.layout.Groups)
	for _, a := range rt.Online[:min(len(rt.Online), protocol.MaxMembers)] {
		spare.Hot(s, rt.ContactOf(a))
	}
}
