package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
)

// An operator takes the steps of package growth: it lets each later group in, and may then retire
// the earlier ones and switch them off. It is more reckless than the real one, whose other
// checks only protect progress.
type operator struct {
	known protocol.Layout
	saved map[*acceptor]protocol.Layout // each one's last answer
}

const operatorInterval = 100 * ms

// founding is a group's entry in the profiles of its own members.
func (g *group) founding() protocol.Group {
	entry := protocol.Group{ID: g.id, Token: uint64(g.id)}
	if g.id == 0 {
		entry.Stage = protocol.Active
	}
	for _, a := range g.members {
		entry.Hosts = append(entry.Hosts, protocol.Host{Address: a.founder().address.String()})
	}
	return entry
}

// seeds is the acceptors in a profile that was made when a group was the youngest.
func (w *world) seeds(youngest protocol.GroupID) (seeds []config.Acceptor) {
	for _, a := range w.acceptors {
		if a.group.id <= youngest {
			seeds = append(seeds, config.Acceptor{ID: uint16(a.group.id.Acceptor(a.member)), Address: a.founder().address.String()})
		}
	}
	return seeds
}

// youngestInProfile is the last group in the profile that a client or a participant starts with.
// That is not renewed until it has to be.
func (w *world) youngestInProfile() protocol.GroupID {
	if !slices.ContainsFunc(w.groups, func(g *group) bool { return g.switchedOff }) {
		return 0
	}
	return protocol.GroupID(len(w.groups) - 1)
}

func (w *world) noteRetirements() {
	for _, a := range w.acceptors {
		if a.up() && a.group.successor == nil {
			if own, _ := a.machine.Layout().Group(a.group.id); own.Stage == protocol.Retired {
				a.group.successor = w.groups[own.Successor]
			}
		}
	}
}

func (p *process) dial(to config.Acceptor) (hangUp func()) {
	return p.node.Endpoint.Dial(netip.MustParseAddrPort(to.Address), to.ServerName()).HangUp
}

func (w *world) operate() {
	change, done := w.nextChange()
	if done {
		return
	}
	w.after(operatorInterval, w.operate)
	for _, a := range w.acceptors {
		if w.chance(0.5) {
			a.do(func() {
				must(a.boot.Acceptor.Amend(a.clock(), protocol.Layout{Groups: change}, func(l protocol.Layout) {
					w.saved[a] = l
					w.known, _ = w.known.Merge(l)
				}))
			})
		}
	}
}

func (w *world) nextChange() (change []protocol.Group, done bool) {
	for _, g := range w.groups[1:] {
		entry := g.founding()
		if !w.allSaved(w.groups[:g.id], g, protocol.Joining) {
			return []protocol.Group{entry}, false
		}
		if entry.Stage = protocol.Active; !w.allSaved(w.groups[g.id:g.id+1], g, protocol.Active) {
			return []protocol.Group{entry}, false
		}
	}
	done = true
	for _, g := range w.groups[:w.retirements] {
		successor := w.known.Successor(g.id, protocol.Retired)
		switch entry := g.founding(); {
		case g.switchedOff:
			continue
		case successor == g.id:
			entry.Stage, entry.Successor = protocol.Retiring, g.id+1
			change = append(change, entry)
		case w.allSaved(w.groups[successor:successor+1], g, protocol.Retired):
			w.switchOff(g)
		}
		done = false
	}
	return change, done
}

// addAgain is what docs/guides/operating.md prescribes for the last group in service, when every running
// member has lost its disk, and none knows that it was let in. A member that kept its disk must remember.
func (w *world) addAgain() {
	i := slices.IndexFunc(w.groups, func(g *group) bool { return !g.switchedOff })
	if i <= 0 || !w.manyWipes {
		return
	}
	g := w.groups[i]
	running := slices.DeleteFunc(slices.Clone(g.members), func(a *acceptor) bool { return !a.spared || !a.up() })
	if slices.ContainsFunc(running, func(a *acceptor) bool {
		own, _ := a.machine.Layout().Group(g.id)
		return own.Stage != protocol.Joining || !a.bad
	}) {
		return
	}
	w.logf("group %d is added again", g.id)
	entry := g.founding()
	entry.Stage = protocol.Active
	for _, a := range running {
		a.do(func() {
			must(a.boot.Acceptor.Amend(a.clock(), protocol.Layout{Groups: []protocol.Group{entry}}, func(protocol.Layout) {}))
		})
	}
}

// allSaved reports whether a majority of each of some groups has saved that one reached a stage.
func (w *world) allSaved(groups []*group, subject *group, stage protocol.Stage) bool {
	return !slices.ContainsFunc(groups, func(g *group) bool {
		n := 0
		for _, a := range g.members {
			if entry, ok := w.saved[a].Group(subject.id); ok && entry.Stage >= stage {
				n++
			}
		}
		return n < g.majority()
	})
}

// switchOff ends a group for good. Whoever has not yet heard of its successor is given a new profile.
func (w *world) switchOff(g *group) {
	w.logf("group %d is switched off", g.id)
	w.count(groupsRetired)
	g.owedAtTheEnd = map[waitKey]time.Duration{}
	for _, x := range w.waits(w.now) {
		for x.unmarked = range len(w.marked) + 1 {
			g.owedAtTheEnd[x.key()] = w.owedBy(g, x)
		}
	}
	g.disksLostAtTheEnd = map[protocol.SeriesID]int{}
	for series := range w.incarnations {
		for _, a := range g.members {
			if !a.soundIn(series) {
				g.disksLostAtTheEnd[series]++
			}
		}
	}
	g.switchedOff, g.switchedOffAt, g.successor = true, w.now, w.groups[w.known.Successor(g.id, protocol.Retired)]
	for _, a := range g.members {
		a.switchedOff = true
	}
	w.enforce()
	for _, p := range w.processes {
		if p.up() && !p.listens {
			if _, knows := p.machine.Layout().Group(w.known.Successor(g.id, protocol.Retired)); !knows {
				p.end()
				p.program.start()
			}
		}
	}
}
