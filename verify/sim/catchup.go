package sim

import (
	"fmt"
	"slices"
	"time"

	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// The bad disk moves on to another member as soon as an operator would believe that the group has
// its slack back. That goes by what the members' status shows and by nothing else, so a status that
// says so too soon ends in a broken promise.

const (
	statusInterval = 100 * ms
	// steadyTime is how long the members must have been together. Those that have only just met
	// have yet to tell each other what they know.
	steadyTime = time.Second
	// catchUpTime is generous, as drainTime is.
	catchUpTime = 60 * time.Second
)

// survey reads each member's status. It names a member that is away, and one that is behind.
func (g *group) survey() (away, behind string) {
	for _, a := range g.members {
		if !a.up() || a.paused {
			return a.name + " does not answer", ""
		}
		st := a.boot.Acceptor.Status()
		if st.Stalled || !st.Joined || slices.ContainsFunc(st.Peers, func(p coreacceptor.PeerStatus) bool { return !p.Reachable }) {
			return a.name + " has a stalled disk, or has not heard from every peer", ""
		}
		if st.LostEpochs > 0 && !a.w.manyWipes {
			a.w.violate("F bad disks lose nothing", "%s has given up on %d epochs", a.name, st.LostEpochs)
		}
		if st.MissingLists > 0 || st.EpochsBeforeRestart > 0 {
			behind = fmt.Sprintf("%s misses %d lists, and has %d epochs open from before a restart", a.name, st.MissingLists, st.EpochsBeforeRestart)
		}
	}
	return "", behind
}

func (w *world) watchCatchingUp() {
	if w.manyWipes || w.resumes {
		return
	}
	w.after(statusInterval, w.watchCatchingUp)
	for _, g := range w.groups {
		if !g.hasBadDisk() {
			continue
		}
		if away, behind := g.survey(); away != "" {
			g.apartAt = w.now
		} else if behind == "" && w.now >= g.apartAt+steadyTime {
			w.moveBadDisk(g)
		}
	}
}

func (w *world) moveBadDisk(g *group) {
	first := g.victim
	for _, a := range g.members {
		a.bad = false
	}
	w.chooseVictims(g, pick(w.dice, slices.DeleteFunc(slices.Clone(g.members), func(a *acceptor) bool { return a == first })...))
	w.logf("%s has caught up, and %s is next", first.name, g.victim.name)
	w.count(badDisksMoved)
}

// demandCatchingUp runs, with everything healed, until each bad disk has caught up.
func (w *world) demandCatchingUp() {
	deadline := w.now + catchUpTime
	for _, g := range w.groups {
		for g.hasBadDisk() && g.successor == nil && !w.resumes {
			if w.runFor(statusInterval); w.now > deadline {
				away, behind := g.survey()
				w.violate("a bad disk catches up", "%s has not: %s", g.victim.name, away+behind)
			}
		}
	}
}
