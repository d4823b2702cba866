package sim

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// A store may begin work only once a wide quorum has had its name on disk, and it has a note of that. Only while it has
// no such note, and no such quorum has been healed, may it abort everything.

const namesAwaited = "rival.NamesAwaited"

// A savedName is a confirmed binding that has been on an acceptor's disk.
type savedName struct {
	protocol.Binding
	by *acceptor
}

func (w *world) noteBindings(a *acceptor, bindings []protocol.Binding) {
	for _, b := range bindings {
		if saved := (savedName{b, a}); b.Confirmed && !slices.Contains(w.savedNames, saved) {
			w.savedNames = append(w.savedNames, saved)
		}
	}
}

// hasNote reports whether the store has noted that it is named, in its process's generation.
func (p *participant) hasNote() bool {
	generation, _ := p.machine.Generation()
	note := identity.Named.Mark("", p.store.services[0], p.store.identity(), generation)
	return p.store.floors[note.Series] >= note.Number
}

// checkNamed follows each turn of a process whose store claims its names.
func (p *participant) checkNamed() {
	generation, mayBegin := p.machine.Generation()
	if !mayBegin || p.store.namedBelow > generation {
		return
	}
	p.store.namedBelow = generation + 1
	savedWidely := func(g *group) bool {
		var members protocol.Members
		for _, saved := range p.w.savedNames {
			ours := saved.Service == p.store.services[0] && saved.Store == p.store.identity()
			if ours && saved.Generation >= generation && saved.by.group == g {
				members.Add(saved.by.member)
			}
		}
		return members.Count() >= quorum.WideSize(len(g.members))
	}
	if !slices.ContainsFunc(p.w.groups, savedWidely) || !p.hasNote() {
		p.w.violate("one name has one store", "%s begins work with no note that a wide quorum has its name", p.name)
	}
}

// everyStoreAwaitsItsName reports whether the rule keeps all the stores that have been healed from new work, and they
// say so.
func (w *world) everyStoreAwaitsItsName() bool {
	for _, s := range w.stores {
		for _, p := range s.replicas {
			if p.spared && !p.awaitsItsName() {
				return false
			}
		}
	}
	return true
}

func (p *participant) awaitsItsName() bool {
	if !p.w.claims || p.hasNote() || p.machine.Awaits() == "" {
		return false
	}
	return !slices.ContainsFunc(p.w.groups, func(g *group) bool {
		return p.machine.Layout().GivesNames(g.id) && g.hasHealedAWideQuorum()
	})
}

func (g *group) hasHealedAWideQuorum() bool {
	healed := 0
	for _, a := range g.members {
		if a.spared && a.up() && (!g.even() || a.boot.Acceptor.Status().Informed) {
			healed++
		}
	}
	return healed >= quorum.WideSize(len(g.members))
}
