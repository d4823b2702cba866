package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// This file decides who "can talk", in the words of P4. It goes by the faults in force, and never by
// whether the processes have a session or think well of each other.

// A link or a disk that is worse than this is as good as cut or hung.
const (
	worstLoss     = 0.2
	worstJitter   = 200 * ms
	worstSyncTime = 200 * ms
)

// worstRoundTrip is the guarantees' own bound, which holds by itself, and so on a link that loses nothing.
const worstRoundTrip = 600 * ms

func usable(l *netfault.Link) bool {
	return !l.Cut && (l.Loss <= worstLoss && l.Jitter <= worstJitter || l.Loss == 0 && 2*(l.Delay+l.Jitter) <= worstRoundTrip)
}

func (p *process) working() bool {
	return p.up() && !p.paused && p.heldUntil <= p.w.now && !p.diskFails && p.syncTime <= worstSyncTime
}

func (w *world) linked(a, b *process) bool {
	return a.working() && b.working() && usable(w.links[a.index][b.index]) && usable(w.links[b.index][a.index])
}

// canTalk also asks that a client or a participant can find out the address. That is in doubt only for
// a group or a machine that was added after its profile was made. Members must always find each other.
func (w *world) canTalk(p *process, a *acceptor) bool {
	return w.linked(p, a.process) && (p.listens || p.hasAddress(a) || slices.ContainsFunc(w.acceptors, func(guide *acceptor) bool {
		return guide != a && w.linked(p, guide.process) && p.hasAddress(guide) && guide.hasAddress(a)
	}))
}

func (p *process) hasAddress(a *acceptor) bool {
	if p == a.process || a.replaces == nil && a.group.id <= p.youngestSeed {
		return true
	}
	g, ok := p.machine.Layout().Group(a.group.id)
	return ok && (a.replaces == nil || g.Hosts[a.member].Generation >= a.generation)
}

// noteWhoCanTalk follows every change to a process or a link.
func (w *world) noteWhoCanTalk() {
	for _, a := range w.acceptors {
		for _, p := range w.processes {
			if other, ok := p.program.(*acceptor); ok && other.group != a.group {
				continue
			}
			if since := &w.talkingSince[p.index][a.index]; w.canTalk(p, a) {
				*since = min(*since, w.now)
			} else {
				*since = protocol.Never
			}
		}
	}
}

// talkingToAll is since when a process has been able to talk to each of some acceptors.
func (w *world) talkingToAll(p *process, members []*acceptor) (since time.Duration) {
	for _, a := range members {
		since = max(since, w.talkingSince[p.index][a.index])
	}
	return since
}

// anyTalkingToAll is the same for the best placed of some replicas.
func (w *world) anyTalkingToAll(replicas []*process, members []*acceptor) time.Duration {
	since := protocol.Never
	for _, p := range replicas {
		since = min(since, w.talkingToAll(p, members))
	}
	return since
}

// subsets lists every choice of n of the group's members.
func (g *group) subsets(n int) (all [][]*acceptor) {
	for mask := range 1 << len(g.members) {
		var subset []*acceptor
		for i, a := range g.members {
			if mask&(1<<i) != 0 {
				subset = append(subset, a)
			}
		}
		if len(subset) == n {
			all = append(all, subset)
		}
	}
	return all
}
