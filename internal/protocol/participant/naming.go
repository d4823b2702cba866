// Safety: a mistake in this file can give a wrong answer.

package participant

import (
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// Two majorities may share no disk that remembers a name. So a majority lets a store finish and veto parts, but it
// begins none until a wide quorum has saved its name and a serving mark. Every later majority then has a good disk that
// turns another store away. The store keeps a note of that for each name and generation, so a restart needs only a
// majority. See [identity.Naming].

type naming struct {
	cluster    string
	generation uint64 // that the rest is about

	read    bool            // the store's notes have been
	noted   identity.Naming // the least of them
	due     identity.Naming // what they must be raised to
	seeking bool            // the running job reads them,
	served  bool            // and began after another process had served in this generation
}

// SetCluster may come before [Participant.Claim]. It keeps a store's notes of one cluster from counting in another.
func (p *Participant) SetCluster(name string) { p.sharing.naming.cluster = name }

// isNamed reports whether the store has noted that a wide quorum has saved its names.
func (s *sharing) isNamed() bool { return s.naming.noted == identity.Named }

// nameNotes returns the note of each service.
func (p *Participant) nameNotes(state identity.Naming) (notes []protocol.Epoch) {
	n := &p.sharing.naming
	for _, service := range p.Services {
		notes = append(notes, state.Mark(n.cluster, service, p.claim.Store, n.generation))
	}
	return notes
}

// planNaming reports whether the notes have to be written or read. A newcomer does both before it posts that it is
// serving, or the next process would find a store that has served and has no note.
func (p *Participant) planNaming(view identity.View) (write, read bool) {
	s, n := p.sharing, &p.sharing.naming
	if s.own.Count == 0 { // a new mark may be on another database server
		*n = naming{cluster: n.cluster}
		return false, false
	}
	generation := max(p.claim.Generation, view.Generation())
	if !s.admitted && generation != n.generation {
		*n = naming{cluster: n.cluster, generation: generation}
	}
	if s.admitted && n.due < identity.Named && p.isWidelySaved() {
		n.due = identity.Named
	}
	n.served = view.HasServedIn(n.generation)
	return n.noted < n.due, !n.read
}

// isWidelySaved reports whether a wide quorum has saved that we serve, in the group that could give the names to
// another store.
func (p *Participant) isWidelySaved() bool {
	return slices.ContainsFunc(p.Online, func(a protocol.AcceptorID) bool {
		return p.Layout().GivesNames(a.Group()) && len(p.unsavedIn(a.Group())) <= p.spareIn(a.Group())
	})
}

// spareIn is how many of a group's members a wide quorum can do without.
func (p *Participant) spareIn(g protocol.GroupID) int {
	return p.SizeOf(g) - quorum.WideSize(p.SizeOf(g))
}

// unsavedIn returns the members of a group that do not count towards that quorum. One whose session has ended may have
// lost its disk since it answered, and caught up from members that had yet to hear of us.
func (p *Participant) unsavedIn(g protocol.GroupID) (unsaved []protocol.AcceptorID) {
	s, size := p.sharing, p.SizeOf(g)
	serves := func(m protocol.StoreMark) bool {
		return m.Writer == s.own.Writer && m.State == protocol.Serving && m.Generation >= s.own.Generation
	}
	for m := range protocol.Member(size) {
		a := g.Acceptor(m)
		// A later offer, even to our own store, takes the place of our confirmation.
		bound := p.claim.answers[a].Binding
		named := bound.Confirmed && bound.Store == p.claim.Store
		saved := named && slices.Contains(p.Online, a) && slices.ContainsFunc(s.boards[a].Marks, serves)
		if !saved || !identity.VouchesForNames(size, s.boards[a].NewDisk) {
			unsaved = append(unsaved, a)
		}
	}
	return unsaved
}

// addNameNotes completes a job that is about to start. The notes are written with our own mark, so whoever has that has
// them. Until they say that the store is named they are read with every job, since another replica may reach more
// acceptors.
func (p *Participant) addNameNotes() {
	s, n := p.sharing, &p.sharing.naming
	n.seeking = s.own.Count > 0 && !s.isNamed()
	if !n.seeking {
		return
	}
	if len(s.look.Raise) > 0 && n.noted < n.due {
		s.look.Raise = append(s.look.Raise, p.nameNotes(n.due)...)
	}
	s.look.Marks = slices.Concat(s.look.Marks, p.nameNotes(identity.Unnamed), p.nameNotes(identity.Named))
}

// takeNameNotes takes them out of a job that has succeeded.
func (p *Participant) takeNameNotes(missing []protocol.Epoch) {
	s, n := p.sharing, &p.sharing.naming
	if !n.seeking {
		return
	}
	s.look.Marks = s.look.Marks[:len(s.look.Marks)-2*len(p.Services)]
	notes := make([]identity.Naming, len(p.Services))
	for _, state := range []identity.Naming{identity.Unnamed, identity.Named} {
		for i, note := range p.nameNotes(state) {
			if !slices.Contains(missing, note) {
				notes[i] = state
			}
		}
	}
	n.noted = slices.Min(notes)
	if !n.read {
		n.read, n.due = true, identity.FirstNaming(notes, n.served)
	}
}

// awaitsName says which acceptors keep the store from being named, or is empty if none does.
func (p *Participant) awaitsName() string {
	const refusal = "a new or restored store takes no work until"
	if p.sharing.isNamed() || p.sharing.naming.due == identity.Named {
		return ""
	}
	for _, g := range p.Layout().Groups {
		unsaved := p.unsavedIn(g.ID)
		if p.Layout().GivesNames(g.ID) && len(unsaved) > p.spareIn(g.ID) {
			advice := "Start or replace any that is away"
			if quorum.Even(p.SizeOf(g.ID)) {
				advice += ". A new disk counts once it has met every member"
			}
			return fmt.Sprintf("%s %d more of the acceptors %v can save its name. %s",
				refusal, len(unsaved)-p.spareIn(g.ID), unsaved, advice)
		}
	}
	return refusal + " the oldest active group can save its name"
}
