// Safety: a mistake in this file can give a wrong answer.

package participant

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// No acceptor hears of a write outside any transaction. Only a later mark tells the store from a backup that lacks it, so
// such a write is on record once a majority has saved a mark that was raised after it.

// outsideWrites has the number of the latest at each stage. One mark serves all that have come before it.
type outsideWrites struct {
	written, raising, raised, posted, recorded uint64

	postedIn uint32        // the version of that post
	partBy   protocol.Time // when a process that is leaving stops waiting
}

// WroteOutside takes a write that the store has made, and returns the number that [Participant.OnRecord] must reach.
func (p *Participant) WroteOutside() uint64 {
	s := p.sharing
	s.outside.written++
	s.changed = true
	return s.outside.written
}

// OnRecord returns how many of those writes no store can lack unnoticed.
func (p *Participant) OnRecord() uint64 {
	s := p.sharing
	for o := &s.outside; o.recorded < o.posted && p.MayBegin() && p.anyMajority(p.hasRecorded); {
		o.recorded = o.posted
		s.notePosted()
	}
	return s.outside.recorded
}

// hasRecorded leaves out the groups that a newcomer does not ask.
func (p *Participant) hasRecorded(a protocol.AcceptorID) bool {
	s := p.sharing
	serves := func(m protocol.StoreMark) bool { return m.Writer == s.own.Writer && m.State == protocol.Serving }
	unasked := func(g protocol.Group) bool { return g.ID == a.Group() && !hasARecord(g) }
	return s.boards[a].Post >= s.outside.postedIn && slices.ContainsFunc(s.boards[a].Marks, serves) && !slices.ContainsFunc(p.Layout().Groups, unasked)
}

// notePosted waits for one post at a time, or a stream of writes would keep the first waiting for ever.
func (s *sharing) notePosted() {
	if o := &s.outside; o.recorded == o.posted && s.post.Own.Floor() == s.own.Floor() {
		o.posted, o.postedIn = o.raised, s.postedToAll
	}
}

// raiseLastMark tells the store from any backup made while the process ran, whatever its application has written.
func (p *Participant) raiseLastMark() {
	if s := p.sharing; s != nil && s.admitted {
		p.WroteOutside()
		s.outside.partBy = p.Now + partingWait
	}
}

func (p *Participant) awaitsLastMark() bool {
	s := p.sharing
	return s != nil && p.Now < s.outside.partBy && p.SpeaksForItsServices() && p.anyMajority(s.hasSaved) && p.OnRecord() < s.outside.written
}
