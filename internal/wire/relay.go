package wire

import "github.com/keelwright/keelwright/internal/protocol"

// A field that only transactions with steps have is announced by a spare bit of another field, so that
// its absence takes no byte.

// smallAnnouncing writes or reads a byte-sized number, and whether a further field follows.
func (c *codec) smallAnnouncing(x *uint8, follows bool) bool {
	const announced = 1 << 8
	both := uint16(*x)
	if follows {
		both |= announced
	}
	if uvarint(c, &both); c.reading {
		c.require(both < 2*announced)
		*x = uint8(both)
	}
	return both&announced != 0
}

// boolAnnouncing is the same for a boolean.
func (c *codec) boolAnnouncing(x *bool, follows bool) bool {
	var b uint8
	if *x {
		b = 1
	}
	if follows = c.smallAnnouncing(&b, follows); c.reading {
		*x = b != 0
	}
	return follows
}

// replicas has one for each of a transaction's operations, and so needs no count.
func (c *codec) replicas(m *protocol.Submit) {
	if c.reading {
		m.Replicas = make([]protocol.Replica, len(m.Ops))
	}
	for i := range m.Replicas {
		random(c, &m.Replicas[i])
	}
}

func (c *codec) result(x *string) {
	if n := c.length(len(*x), protocol.MaxVoteResultBytes); c.reading {
		*x = string(c.take(n))
	} else {
		c.buf = append(c.buf, *x...)
	}
}

func (c *codec) results(r **protocol.Results) {
	if c.reading {
		*r = new(protocol.Results)
	}
	values := atMost(c, &(*r).Values, protocol.MaxServices)
	for i := range values {
		c.result(&values[i])
	}
}

func (c *codec) introduce(m *protocol.Introduce) { random(c, &m.Replica) }

func (c *codec) welcome(m *protocol.Welcome) { uvarint(c, &m.Retention) }

func (c *codec) request(m *protocol.Request) {
	random(c, &m.Tag)
	c.name(&m.Service)
	uvarint(c, &m.Replica)
	uvarint(c, &m.Affinity)
	c.bytes(&m.Body, protocol.MaxBodyBytes)
	c.text(&m.Client)
	uvarint(c, &m.From)
	c.span(&m.Span)
}

func (c *codec) response(m *protocol.Response) {
	random(c, &m.Tag)
	c.name(&m.Service)
	uvarint(c, &m.To)
	c.bytes(&m.Body, protocol.MaxBodyBytes)
	optional(c, &m.Why, (*codec).why)
}
