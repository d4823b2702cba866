package wire

import "github.com/keelwright/keelwright/internal/protocol"

func (c *codec) run(m *protocol.Run) {
	c.epochName(&m.Epoch)
	if c.bytes((*[]byte)(&m.Commits), protocol.MaxRunBytes); c.reading {
		commits := m.Commits.Count()
		c.require(commits > 0 && c.count(commits))
	}
}

// runAsProposals writes what [codec.phase2a] would for each commit of a run.
func (c *codec) runAsProposals(m protocol.Run) {
	const ballotZero, noneAborted = 0, 0
	for digest, names := range m.Commits.All() {
		c.tag(tagPhase2a)
		c.id(&protocol.ID{Epoch: m.Epoch, Digest: digest})
		c.buf = append(append(append(c.buf, ballotZero), names...), noneAborted)
	}
}

func (c *codec) runAccepted(m *protocol.RunAccepted) {
	c.epochName(&m.Epoch)
	for i := range each(c, &m.Digests, len(protocol.Digest{})) {
		c.fixed(m.Digests[i][:])
	}
	c.bool(&m.UnknownSeries)
}
