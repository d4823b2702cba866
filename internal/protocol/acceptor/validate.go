// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// The reasons for refusing a request that names a service.
const (
	mayNotAddress = "this client's credential may not address it"
	noSuchService = "the acceptors know of no credential for it: check the name, or issue one and start the service"
)

// A Hashed is a submission whose id has been checked, which one thread can do for another. It has no encoding, so no peer can send one.
type Hashed struct {
	protocol.Submit
	roster    protocol.Roster
	services  []string
	certified bool // the id is the one that the transaction has
}

// Hash returns what [Acceptor.Receive] takes in place of a submission.
func Hash(m protocol.Submit) *Hashed {
	roster, services := m.Roster(), make([]string, len(m.Ops))
	for i, op := range m.Ops {
		services[i] = op.Service
	}
	return &Hashed{m, roster, services, roster.ID(m.ID.Epoch) == m.ID}
}

// validate checks that a transaction is what its id says, and that its sender may submit it. It appends to parts.
func (co *collector) validate(
	from *session, m protocol.Submit, certified bool, parts []part,
) ([]part, *protocol.Refusal) {
	invalid := func(service, reason string) ([]part, *protocol.Refusal) {
		return nil, &protocol.Refusal{ID: m.ID, Why: protocol.Why{Cause: protocol.Invalid, Service: service, Reason: reason}}
	}
	if err := protocol.CheckOps(m.Ops); err != nil {
		return invalid("", err.Error())
	}
	if !certified {
		return invalid("", "the id does not match the transaction")
	}
	for i, op := range m.Ops {
		parts = append(parts, part{Op: op, service: co.peers.services[op.Service]})
		if !from.mayAddress(op.Service) {
			co.misconduct.Forbidden++
			return invalid(op.Service, mayNotAddress)
		}
		if parts[i].service == nil {
			return nil, &protocol.Refusal{ID: m.ID, Why: co.peers.whyUnknown(op.Service)}
		}
	}
	return parts, nil
}

// certify returns the participants in a roster, if it is the transaction's and the sender's
// credential gives it a part in that.
func (s *session) certify(id protocol.ID, roster protocol.Roster) []string {
	services := roster.Services(id)
	forbidden := func(name string) bool { return !s.mayAddress(name) }
	if s.Role == protocol.RoleParticipant && !slices.ContainsFunc(services, s.has) || s.Role == protocol.RoleClient && slices.ContainsFunc(services, forbidden) {
		return nil
	}
	return services
}
