// Safety: a mistake in this file can give a wrong answer.

package participant

import "github.com/keelwright/keelwright/internal/protocol"

// A store that counts its failovers cannot tell us that its tables were put back under us. If they go back past a mark, that shows.
// If not, they lose every commit of some stretch of time. So with each mark we look for the first and the last commit of every
// sampleInterval since the one before. No longer stretch can have a commit and none of those.
type samples struct {
	parts   []protocol.Part
	ends    protocol.Time // the present interval
	hasLast bool          // of that interval, at the end of parts
}

func (x *samples) note(now protocol.Time, part protocol.Part) {
	switch {
	case now >= x.ends || len(x.parts) == 0:
		x.parts, x.ends, x.hasLast = append(x.parts, part), now+sampleInterval, false
	case x.hasLast:
		x.parts[len(x.parts)-1] = part
	default:
		x.parts, x.hasLast = append(x.parts, part), true
	}
}

func (p *Participant) noteApplied(part protocol.Part) {
	if s := p.sharing; s != nil && s.counted && s.admitted && !p.isNeighbours(part) && len(s.samples.parts) < maxPending {
		s.samples.note(p.Now, part)
	}
}
