// Progress: a mistake in this file can only cost time.

package participant

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Unapplied lists the parts whose outcome the store has yet to apply, or that wait for an
// operator. The oldest come first.
func (p *Participant) Unapplied(now protocol.Time) (parts []protocol.Unapplied) {
	for _, tx := range p.schedule.Scheduled() {
		for _, s := range tx.parts {
			if s.state == finishing || s.state == stuck || s.inDoubt {
				parts = append(parts, protocol.Unapplied{Part: s.part(), Outcome: cmp.Or(tx.outcome, protocol.Expired), Age: now - tx.since})
			}
		}
	}
	slices.SortFunc(parts, func(x, y protocol.Unapplied) int { return cmp.Compare(y.Age, x.Age) })
	return parts
}
