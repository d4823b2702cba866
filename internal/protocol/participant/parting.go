// Progress: a mistake in this file can only cost time.

package participant

import "github.com/keelwright/keelwright/internal/protocol"

// parting is the wait of a process that is leaving for its last mark, which tells the store from any backup made while it ran.
type parting struct {
	owesMark bool
	partBy   protocol.Time
}

func (p *Participant) raiseLastMark() {
	if s := p.sharing; s != nil && s.admitted {
		s.worked, s.raiseAt, s.parting = true, 0, parting{true, p.Now + partingWait}
	}
}

func (p *Participant) awaitsLastMark() bool {
	s := p.sharing
	if s == nil || p.Now >= s.partBy || !p.SpeaksForItsServices() || !p.anyMajority(s.hasSaved) {
		return false
	}
	hasLatest := func(a protocol.AcceptorID) bool { return s.boards[a].Post == s.post.Version }
	return s.owesMark || s.busy || s.post.Own.Count < s.own.Count || !p.anyMajority(hasLatest)
}
