// Progress: a mistake in this file can only cost time.

package participant

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A process at work raises its mark every second. To post each count to every acceptor, and be sent a board for each
// replica in return, would grow with processes times acceptors. So a post that only raises the count goes to the store's
// two home groups, where the replicas see each other's, and to any other acceptor for which it has news.
//
// That only withholds messages. A commit stays listed until a post covers it, and a process that starts reads the boards of
// every group before it begins any work. journal/home-groups.md has the measurements.

// A sentPost is what an acceptor was last told, of the things that differ between them.
type sentPost struct {
	check, vetted uint32
	covers        uint64
}

// onlyRaisesCount reports whether a post that is about to be sent has nothing else to say, and nobody waits for it.
func (s *sharing) onlyRaisesCount(post protocol.Post) bool {
	was := s.post
	was.Own.Count = post.Own.Count
	return s.admitted && s.cleared && max(s.since, s.askedIn) <= was.Version && !s.reach.unposted && !post.Awaited &&
		post.Own == was.Own && post.Former == was.Former && post.Lacks == was.Lacks && post.Doubted == was.Doubted &&
		post.Failing == was.Failing && post.Unnamed == was.Unnamed && slices.Equal(post.Others, was.Others)
}

// homeGroups are chosen by rendezvous hashing, so that few stores move when a group comes or goes. There are two, so that
// a count outlasts the loss of either. There are none while we cannot hear a majority of both.
func (p *Participant) homeGroups() (homes []protocol.GroupID) {
	if p.ImaginedHomes != nil {
		return p.ImaginedHomes
	}
	for _, g := range p.Layout().Groups {
		if g.Stage == protocol.Active {
			homes = append(homes, g.ID)
		}
	}
	score := func(g protocol.GroupID) uint64 { return rand.NewPCG(uint64(p.claim.Store), uint64(g)).Uint64() }
	slices.SortFunc(homes, func(a, b protocol.GroupID) int { return cmp.Compare(score(b), score(a)) })
	homes = homes[:min(len(homes), 2)]
	heard := func(a protocol.AcceptorID) bool { return !p.ContactOf(a).Suspect() }
	if slices.ContainsFunc(homes, func(g protocol.GroupID) bool { return !p.majorityOf(g, heard) }) {
		return nil
	}
	return homes
}

// hasNewsFor reports whether an acceptor needs the latest post for more than its count. One that does not list our parts
// may be waiting to hear that we have vetted its board.
func (s *sharing) hasNewsFor(a protocol.AcceptorID) bool {
	post, sent := s.postFor(a), s.listOf(a).sent
	return post.Check != sent.check || post.Covers != sent.covers || post.Vetted != sent.vetted && !s.boards[a].Lists
}

func (p *Participant) postTo(a protocol.AcceptorID) {
	post := p.sharing.postFor(a)
	p.sharing.listOf(a).sent = sentPost{post.Check, post.Vetted, post.Covers}
	p.Send(a, post)
}
