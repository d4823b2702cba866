package wire

import "github.com/keelwright/keelwright/internal/protocol"

func (c *codec) gather(m *protocol.Gather) {
	c.id(&m.ID)
	c.services(&m.Services)
	c.require(len(m.Services) > 0 && len(m.Services) <= protocol.MaxServices)
	uvarint(c, &m.Client.Account)
	random(c, &m.Client.Replica)
	c.bool(&m.Results)
}

func (c *codec) accepted(m *protocol.Accepted) {
	c.decision((*protocol.Decision)(m))
	c.require(m.Outcome != protocol.Expired)
}
