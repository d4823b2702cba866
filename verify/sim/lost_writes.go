package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// From [FirstLostWritesSeed] on, every acceptor's disk loses its last writes in one power cut, and some stores come back
// late. That is more than F bad disks, so the transactions of the older series are exposed. They are still owed this:
//
//   - Nobody is told of an abort if any service has applied its part, whether or not that service is up.
//   - No commit is forced against an abort that anybody is told of afterwards.
//   - With an operator's help, every lock is released.
//
// Meanwhile acceptors restart, one loses its disk, and the operator may take longer than the retention.

// FirstLostWritesSeed is the first seed whose run has such a power cut.
const FirstLostWritesSeed = 8_000_000_000

const (
	commitsLostEverywhere = "lostWrites.CommitsLost"
	commitsForced         = "lostWrites.CommitsForced"
	forcedPastRetention   = "lostWrites.ForcedPastRetention"
	witnessesAway         = "lostWrites.OnlyWitnessAway"
	abortsPresumed        = "lostWrites.AbortsTold"
)

// lostWrites is the world's side of that.
type lostWrites struct {
	lostSeries  map[protocol.SeriesID]bool
	toldAborted map[*transaction]bool // since the power cut
	forced      map[*transaction]bool // to commit
}

func (p *plan) withLostWrites() {
	p.losesWrites, p.groupCount, p.retirements, p.storeCount = true, 1, 0, 3
	p.hostileClient, p.hostileService, p.manyWipes, p.contentious = false, false, false, false
	p.stragglers, p.storeErrors, p.slowPrepares, p.keys = 0, 0, 0, 250 // so that a service which is up does answer
	p.retention, p.transactionGap = 16*time.Second, max(p.transactionGap, 100*ms)
	p.epochs.SubmitWindow, p.epochs.Transactions = 5*time.Second, 64 // no list is lost, and so no floor has risen too soon
}

func (w *world) runLostWrites() {
	w.enforce()
	w.startLoad()
	w.runFor(w.between(time.Second, 3*time.Second))
	var before []disk
	var acceptors []*process
	for _, a := range w.acceptors {
		before, acceptors = append(before, a.disk.clone()), append(acceptors, a.process)
	}
	begun, stores := len(w.transactions), shuffled(w.dice, w.stores)
	w.burst(8)
	w.runFor(w.between(100*ms, 500*ms))
	w.burst(16)
	w.runFor(w.between(w.link.Delay+w.syncTime, 4*(w.link.Delay+w.syncTime)))

	late := stores[:pick(w.dice, 1, 1, 2, 3)]
	for _, s := range late {
		w.inflict(fault{name: "kill", processes: s.processes, kill: true}, w.between(w.retention/8, w.retention/2))
	}
	w.runFor(w.between(ms, 300*ms))
	w.inflict(fault{name: "power cut", processes: acceptors, kill: true}, w.between(ms, time.Second))
	for i, a := range w.acceptors {
		a.markBad()
		a.restore(before[i])
	}
	w.exposeEverything(stores[len(late):])
	for range 3 {
		w.askAgain(w.transactions[begun:], w.retention)
	}

	w.runFor(w.retention / 2)
	wiped := pick(w.dice, w.acceptors...)
	for range pick(w.dice, 1, 10) {
		w.runFor(w.between(2*time.Second, 4*time.Second))
		a := pick(w.dice, w.acceptors...)
		if w.inflict(fault{name: "kill", processes: []*process{a.process}, kill: true}, w.between(ms, time.Second)); a == wiped {
			a.markBad()
			a.wipe()
		}
	}
	w.loading = false
	w.healEverything()
	w.forceWhatIsHeld()
}

func (w *world) exposeEverything(up []*store) {
	w.lostWrites = lostWrites{map[protocol.SeriesID]bool{}, map[*transaction]bool{}, map[*transaction]bool{}}
	for id := range w.incarnations {
		w.lostSeries[id] = true
	}
	for _, t := range w.transactions {
		if t.exposed = true; appliedByAny(t, up) {
			w.count(commitsLostEverywhere)
		} else if appliedByAny(t, w.stores) {
			w.count(witnessesAway)
		}
	}
}

func appliedByAny(t *transaction, stores []*store) bool {
	return slices.ContainsFunc(stores, func(s *store) bool {
		return slices.ContainsFunc(t.Ops, func(op protocol.Op) bool { return s.applied[protocol.Part{ID: t.ID, Service: op.Service}] > 0 })
	})
}

// tellAfterLostWrites takes the place of [world.tell] for an exposed transaction.
func (w *world) tellAfterLostWrites(who string, t *transaction, outcome protocol.Outcome) {
	if outcome != protocol.Aborted {
		return
	}
	if appliedByAny(t, w.stores) || w.forced[t] {
		w.violate("a witness is heard", "%s is told that %v aborted, though a service has applied it", who, t.ID)
	}
	w.toldAborted[t] = true
	w.count(abortsPresumed)
}

// forceWhatIsHeld is an operator who takes the services' word, and never asks a client.
func (w *world) forceWhatIsHeld() {
	var held []hold
	for range 4 {
		w.runFor(settleTime)
		held = nil
		for _, s := range w.stores {
			held = append(held, s.held...)
		}
		if len(held) == 0 {
			return
		}
		for _, h := range held {
			w.force(w.byID[h.ID])
		}
	}
	w.violate("an operator can release every lock", "%s still holds %v", held[0].Service, held[0].ID)
}

func (w *world) force(t *transaction) {
	if slices.ContainsFunc(w.acceptors, func(a *acceptor) bool { return !a.up() || !a.boot.Acceptor.Inspect(t.ID).Undecidable }) {
		return
	}
	commit := appliedByAny(t, w.stores)
	if w.forced[t] = commit; commit {
		expired := w.acceptors[0].boot.Acceptor.Inspect(t.ID).Epoch == "expired"
		if w.count(commitsForced); expired {
			w.count(forcedPastRetention)
		} else if w.toldAborted[t] {
			w.violate("force overrules no abort", "%v can be forced to commit, and somebody has been told that it aborted", t.ID)
		}
	}
	for _, a := range w.acceptors {
		a.do(func() { a.boot.Acceptor.Force(a.clock(), t.ID, commit, func(error) {}) })
	}
}
