package sim

import (
	"fmt"
	"slices"
	"time"
)

const (
	// settleTime is P4's.
	settleTime   = 5 * time.Second
	pollInterval = 50 * ms
)

func (w *world) run() {
	w.loading, w.chaos = true, true
	w.enforce()
	w.takeSnapshots()
	w.load()
	w.after(w.between(10*ms, 2*time.Second), w.operate)
	w.after(w.between(ms, time.Second), w.makeTrouble)
	w.runFor(w.chaosTime)

	if !w.manyWipes {
		w.healMajority()
		w.demandProgress()
	}
	w.checkStores()
	if w.drains && !w.manyWipes {
		w.demandDraining()
		w.checkStores()
	}
}

// healMajority spares the clients, the participants, and the fewest acceptors that are owed
// progress. The others die, or go on suffering.
func (w *world) healMajority() {
	w.healing = true
	for _, p := range w.processes {
		p.spared = !p.listens
	}
	var rest []*process
	for _, g := range w.groups {
		members, enough := shuffled(w.dice, g.members), g.majority()
		// A bad disk never counts towards a bare majority.
		if slices.ContainsFunc(members[:enough], (*acceptor).harmed) {
			enough++
		}
		for _, a := range members[:enough] {
			w.logf("HEAL %s", a.name)
			a.spared = true
		}
		for _, a := range members[enough:] {
			rest = append(rest, a.process)
		}
	}
	w.enforce()
	if w.chance(0.4) {
		w.inflict(fault{name: "kill", processes: rest, kill: true}, time.Hour)
		return
	}
	for _, p := range rest {
		w.torment(p)
	}
}

// torment leaves an acceptor half alive, which can do the majority more harm than its death.
func (w *world) torment(p *process) {
	alone := []*process{p}
	for range 1 + w.rand.IntN(2) {
		f := pick(w.dice,
			fault{name: "kill", processes: alone, kill: true},
			fault{name: "pause", processes: alone, pause: true},
			fault{name: "slow disk", processes: alone, syncTime: w.between(100*ms, time.Minute)},
			w.cut("partial cut", alone, w.subset(pick(w.dice, 0.5, 1))),
			w.degrade(alone))
		if w.chance(0.5) {
			w.inflict(f, time.Hour)
		} else {
			w.flap(f, w.between(20*ms, 2*time.Second), w.between(5*ms, time.Second))
		}
	}
}

// demandProgress keeps up the load, and runs until everything that was pending has settled and
// something new has committed. Nothing may wait longer than P4 allows.
func (w *world) demandProgress() {
	healed, metAt := w.now, w.now
	for {
		w.runFor(pollInterval)
		since, what := w.longestWait()
		apart := w.estranged()
		if apart == "" {
			metAt = w.now
		}
		switch {
		case w.now > max(since, healed)+settleTime:
			w.violate("P4", "%s since %v, and a majority was healed at %v", what(), since, healed)
		case w.now > metAt+settleTime:
			w.violate("P4", "%s since %v, and a majority was healed at %v", apart, metAt, healed)
		case since > healed && w.lastCommit > healed && apart == "":
			return
		case w.now > healed+4*settleTime:
			w.violate("P4", "nothing has committed since a majority was healed at %v", healed)
		}
	}
}

// estranged names two healed members that have no session. Even if the others do without it for
// now, P4 would then be one failure from breaking.
func (w *world) estranged() string {
	for _, a := range w.acceptors {
		if !a.spared || a.switchedOff {
			continue
		}
		for _, peer := range a.boot.Acceptor.Status().Peers {
			if other := a.group.members[peer.Member]; other.spared && !peer.Reachable {
				return fmt.Sprintf("%s cannot reach %s", a.name, other.name)
			}
		}
	}
	return ""
}

// longestWait finds the oldest lock or call.
func (w *world) longestWait() (since time.Duration, what func() string) {
	since = w.now
	for _, s := range w.stores {
		if len(s.held) > 0 && s.held[0].since < since {
			h := s.held[0]
			since, what = h.since, func() string { return fmt.Sprintf("%s holds %v", h.Service, h.ID) }
		}
	}
	for _, c := range w.clients {
		if len(c.calls) > 0 && c.calls[0].since < since {
			call := c.calls[0]
			since, what = call.since, func() string { return fmt.Sprintf("%s waits for %v", c.name, call.Submit.ID) }
		}
	}
	return since, what
}
