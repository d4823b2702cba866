package wire

import "github.com/keelwright/keelwright/internal/protocol"

func (c *codec) pauseOrder(m *protocol.PauseOrder) {
	random(c, &m.Tag)
	random(c, &m.ID)
	uvarint(c, &m.Serial)
	c.typedNames(&m.Services)
	c.bool(&m.Hold)
}

// typedNames are as an operator gave them, and so may be longer than any service's.
func (c *codec) typedNames(list *[]string) {
	for i := range each(c, list, 1) {
		c.text(&(*list)[i])
	}
}

func (c *codec) pauseReport(m *protocol.PauseReport) {
	random(c, &m.Tag)
	random(c, &m.Began)
	uvarint(c, &m.Commits)
	uvarint(c, &m.UnderWay)
	c.services(&m.Stores)
	c.services(&m.Gone)
	c.layout(&m.Layout)
}

func (c *codec) pauseNotice(m *protocol.PauseNotice) {
	uvarint(c, &m.Version)
	c.typedNames(&m.Services)
}
