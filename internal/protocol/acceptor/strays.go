// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"maps"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A service may hold a part whose epoch no disk knows, or a retired group has lost. Nobody coordinates such a
// transaction, and only an operator can release it. So the services' questions are kept for [Acceptor.Pending].

// maxStrays bounds them for each credential. More appear as those are forced.
const maxStrays = 1 << 10

type stray struct {
	since, askedAt protocol.Time
	services       []string // nil if the question had no roster
	holders        []string
}

// noteStray follows a service's request for a recovery that we did not take up.
func (rs *responder) noteStray(from *session, m protocol.Ask, services []string) {
	strays := from.account.strays
	if from.Role != protocol.RoleParticipant || m.Age < unknownEpochWait || len(strays) >= maxStrays {
		return
	}
	s := stray{since: rs.now - m.Age, askedAt: rs.now, services: services}
	for _, name := range services {
		if from.has(name) {
			s.holders = append(s.holders, name)
		}
	}
	strays[m.ID] = s
}

func (acct *account) pruneStrays(now protocol.Time) {
	maps.DeleteFunc(acct.strays, func(_ protocol.ID, s stray) bool { return now >= s.askedAt+maxHoldersSilence })
}

// strays yields those that still wait, and that we have not taken up since.
func (a *Acceptor) strays(yield func(protocol.ID, stray) bool) {
	for _, acct := range a.admission.unpruned {
		for id, s := range acct.strays {
			if a.findings.Case(id).Order == protocol.Undecided && a.underWay.find(id) == nil && !yield(id, s) {
				return
			}
		}
	}
}
