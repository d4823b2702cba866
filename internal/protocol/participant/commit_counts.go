// Safety: a mistake in this file can give a wrong answer.

package participant

import "slices"

// An operator's pause compares these counts before and after its command; see package ops/pause.

// CommitCount returns how many commits of a service's parts this process has begun to apply since it was first asked.
// settled is false while it awaits the outcome of a part that may commit, which another replica could have applied.
func (p *Participant) CommitCount(service string) (n uint64, settled bool) {
	if _, counting := p.commitCounts[service]; !counting && slices.Contains(p.Services, service) {
		p.commitCounts[service] = 0
	}
	for _, tx := range p.schedule.Scheduled() {
		mayCommit := func(s *localPart) bool { return s.service == service && s.state == waiting && !s.votedNo() }
		if !tx.expired && slices.ContainsFunc(tx.parts, mayCommit) {
			return p.commitCounts[service], false
		}
	}
	return p.commitCounts[service], true
}

// countCommit comes before the store is told, so that no store shows a commit that has not been counted.
func (p *Participant) countCommit(service string) {
	if _, counting := p.commitCounts[service]; counting {
		p.commitCounts[service]++
	}
}
