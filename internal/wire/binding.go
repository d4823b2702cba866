package wire

import "github.com/keelwright/keelwright/internal/protocol"

func (c *codec) binding(b *protocol.Binding) {
	c.name(&b.Service)
	uvarint(c, &b.Generation)
	random(c, &b.Store)
	c.bool(&b.Confirmed)
}

func (c *codec) claim(m *protocol.Claim) {
	random(c, &m.Store)
	uvarint(c, &m.Generation)
	c.bool(&m.Confirmed)
}

func (c *codec) bound(m *protocol.Bound) {
	uvarint(c, &m.Version)
	c.binding(&m.Binding)
}

func (c *codec) bindings(m *protocol.Bindings) {
	for i := range each(c, &m.All, 11) {
		c.binding(&m.All[i])
	}
}
