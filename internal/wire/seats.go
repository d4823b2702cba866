package wire

import "github.com/keelwright/keelwright/internal/protocol"

func (c *codec) host(h *protocol.Host) {
	c.text(&h.Address)
	c.name(&h.Zone)
	uvarint(c, &h.Generation)
}

func (c *codec) seatChange(m *protocol.SeatChange) {
	uvarint(c, &m.Seat)
	c.host(&m.Host)
}

func (c *codec) seatBallot(m *protocol.SeatBallot) {
	uvarint(c, &m.Turn)
	c.ballot(&m.Ballot)
	c.seatChange(&m.Change)
	c.bool(&m.Accept)
	c.bool(&m.Finishing)
}

func (c *codec) seatVote(m *protocol.SeatVote) {
	uvarint(c, &m.Turn)
	c.ballot(&m.Promised)
	c.ballot(&m.Accepted)
	c.seatChange(&m.Change)
}
