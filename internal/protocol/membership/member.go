package membership

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Member is what a member last said of its incarnation and its disk. It is kept while the member is away.
type Member struct {
	protocol.Hello
	ordinal uint64 // how many incarnations of all members we had heard of, once we had heard of this one
}

// Update takes in what the member says. incarnationsKnown counts the incarnations of all members that we have heard
// of, and its new value is returned.
func (m *Member) Update(said protocol.Hello, incarnationsKnown uint64) uint64 {
	if m.Incarnation != said.Incarnation {
		incarnationsKnown++
		m.ordinal = incarnationsKnown
	}
	m.Hello = said
	return incarnationsKnown
}

// Holds reports whether the member's disk claims to hold the writes of an incarnation.
func (m *Member) Holds(b protocol.Incarnation) bool {
	return m.Incarnation == b || slices.Contains(m.Lineage, b) || m.Earlier.Has(b)
}

// LostIn reports whether the member, whose number is i, is known to have lost writes since a
// series opened. It has not if its disk holds any incarnation that the opener had heard of, for
// then the disk is older than the series.
func (m *Member) LostIn(s *protocol.Series, i protocol.Member) bool {
	switch {
	case m.Incarnation == 0:
		return false // we have yet to hear from it
	case s.Incarnations == nil:
		return !m.Informed || !m.Era.Includes(s.ID)
	}
	return !m.Holds(s.Incarnations[i]) && !slices.ContainsFunc(s.Unconfirmed, m.Holds)
}
