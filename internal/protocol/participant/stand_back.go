// Progress: a mistake in this file can only cost time.

package participant

// StandBack asks the acceptors to give new work to the service's other replicas, or withdraws that. Unlike after
// [Participant.Leave], they still give it here if there is no other, and the participant takes whatever comes.
func (p *Participant) StandBack(back bool) {
	if s := p.sharing; s != nil && s.standsBack != back {
		s.standsBack, s.reach.unposted = back, true
	}
}
