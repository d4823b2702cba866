package wire

import "github.com/keelwright/keelwright/internal/protocol"

func (c *codec) binding(b *protocol.Binding) {
	c.name(&b.Service)
	uvarint(c, &b.Generation)
	random(c, &b.Store)
	c.bool(&b.Confirmed)
	c.text(&b.Key)
	c.text(&b.RivalKey)
}

func (c *codec) claim(m *protocol.Claim) {
	random(c, &m.Store)
	uvarint(c, &m.Generation)
	c.bool(&m.Confirmed)
	c.bool(&m.Served)
}

func (c *codec) bound(m *protocol.Bound) {
	uvarint(c, &m.Version)
	c.binding(&m.Binding)
}

func (c *codec) bindings(m *protocol.Bindings) {
	for i := range each(c, &m.All, 13) {
		c.binding(&m.All[i])
	}
}

func (c *codec) storeMarks(marks *[]protocol.StoreMark) {
	for i := range each(c, marks, 22) {
		c.storeMark(&(*marks)[i])
	}
}

func (c *codec) storeMark(m *protocol.StoreMark) {
	random(c, &m.Writer)
	uvarint(c, &m.Count)
	uvarint(c, &m.State)
	c.require(m.State <= protocol.Lost)
	random(c, &m.Judge)
	c.name(&m.Service)
	uvarint(c, &m.Generation)
	c.text(&m.Key)
	c.bool(&m.Live)
}

func (c *codec) post(m *protocol.Post) {
	uvarint(c, &m.Version)
	c.storeMark(&m.Own)
	c.storeMarks(&m.Others)
	random(c, &m.Fork)
	c.bool(&m.Failing)
}

func (c *codec) board(m *protocol.Board) {
	uvarint(c, &m.Version)
	uvarint(c, &m.Post)
	c.storeMarks(&m.Marks)
}

func (c *codec) passedMarks(m *protocol.Marks) { c.storeMarks(&m.All) }
