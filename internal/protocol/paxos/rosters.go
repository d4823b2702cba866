package paxos

import "github.com/keelwright/keelwright/internal/protocol"

// Services names every service that has a part in an accepted commit.
func (in *Instances) Services() []string { return in.services }

// Roster returns a transaction's services, as positions in [Instances.Services], or nil if its commit was never accepted here.
func (in *Instances) Roster(d protocol.Digest) []uint32 {
	if en := in.find(d); en.rosterSize > 0 {
		return in.rosters[en.from:][:en.rosterSize]
	}
	return nil
}
