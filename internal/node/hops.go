package node

import (
	"github.com/keelwright/keelwright/internal/hop"
	"github.com/keelwright/keelwright/internal/protocol"
)

func (n *Node) trace(m protocol.Message, in int) {
	switch m := m.(type) {
	case protocol.Submit:
		hop.Note(m.ID.Digest[:], hop.SubmitOut+in, "", 0)
	case protocol.Prepare:
		if m.ID.Digest[0]&15 == 0 {
			hop.Note(m.ID.Digest[:], hop.PrepareOut+in, m.Op.Service, n.Endpoint.Stamp())
		}
	case protocol.Vote:
		hop.Note(m.ID.Digest[:], hop.VoteOut+in, m.Service, 0)
	case protocol.Phase2a:
		hop.Note(m.ID.Digest[:], hop.AOut+in, "", 0)
	case protocol.Phase2b:
		hop.Note(m.ID.Digest[:], hop.BOut+in, "", 0)
	case protocol.Decision:
		if hop.Role == 2 {
			hop.Note(m.ID.Digest[:], hop.DecisionIn, "", 0)
		}
	}
}
