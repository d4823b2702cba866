package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// From [FirstLostZoneSeed] on, one power cut takes the last writes of two disks in a group of four or six. Of the other
// members, half had missed those writes, and half remember them and are slow to answer, for up to half a minute.
//
// No outcome may change, and six release every lock without an operator. Only the limit of package quorum is excused:
// an abort was accepted before the power cut, and every service has said since that it still holds its part.

// FirstLostZoneSeed is the first seed whose run has such a power cut.
const FirstLostZoneSeed = 3 * FirstEvenSeed

const (
	outcomesLostWithAZone = "lostZone.OutcomesLost"
	settledWithoutThem    = "lostZone.SettledByStandIns"
)

// lostZone is the world's side of that.
type lostZone struct {
	// unheard has the services that are yet to report a held part, for each transaction with an abort before the cut.
	unheard map[*transaction][]string
}

func (p *plan) withLostZone(d dice) {
	p.losesAZone, p.size, p.groupCount, p.retirements, p.storeCount = true, pick(d, 4, 6, 6), 1, 0, pick(d, 2, 3)
	p.hostileClient, p.hostileService, p.manyWipes, p.contentious = false, false, false, false
	p.stragglers, p.keys = 0, 250
	p.retention, p.transactionGap = time.Minute, max(p.transactionGap, 100*ms) // so that late lookups get answers
}

func (w *world) runLostZone() {
	w.enforce()
	w.startLoad()
	w.runFor(w.between(time.Second, 2*time.Second))
	members := shuffled(w.dice, w.acceptors)
	forgetful, absent, knowing := members[:2], members[2:w.size/2+1], members[w.size/2+1:]

	// Those who go away are left with proposals that the rest then outbid.
	begun := len(w.transactions)
	w.burst(12)
	w.runFor(w.between(2*w.link.Delay, 6*(w.link.Delay+w.syncTime)))
	away := fault{name: "kill", processes: processesOf(absent), kill: true}
	isolate := func(processes []*process) fault { return w.cut("isolate", processes, w.processes) }
	away = pick(w.dice, away, isolate(away.processes), isolate(away.processes))
	comeBack := w.inflict(away, time.Hour)
	w.runFor(w.between(us, 50*ms))
	before := []disk{forgetful[0].disk.clone(), forgetful[1].disk.clone()}
	w.askAgain(w.transactions[begun:], 500*ms)
	w.runFor(w.between(200*ms, 4*time.Second))

	// Some services miss the last outcomes, which then only a client has.
	w.burst(16)
	w.runFor(w.between(2*w.link.Delay, 6*(w.link.Delay+w.syncTime)))
	for _, s := range shuffled(w.dice, w.stores)[:w.rand.IntN(len(w.stores)+1)] {
		late := pick(w.dice, fault{name: "kill", processes: s.processes, kill: true}, isolate(s.processes))
		w.inflict(late, w.between(500*ms, 8*time.Second))
	}
	w.runFor(w.between(ms, 100*ms))

	slow, slowFor := processesOf(knowing), w.between(200*ms, 30*time.Second)
	w.inflict(fault{name: "power cut", processes: processesOf(forgetful), kill: true}, w.between(ms, 200*ms))
	w.inflict(pick(w.dice, fault{name: "pause", processes: slow, pause: true}, isolate(slow)), slowFor)
	for i, a := range forgetful {
		a.markBad()
		a.restore(before[i])
	}
	comeBack()
	w.noteLostOutcomes(begun)
	for range 2 {
		w.askAgain(w.transactions[begun:], slowFor)
	}
	cutAt, held := w.now, len(w.heldFrom(w.now))
	w.runFor(slowFor)
	if len(w.heldFrom(cutAt)) < held {
		w.count(settledWithoutThem)
	}

	w.loading = false
	w.healEverything()
	healed := w.now
	w.askAgain(w.transactions[begun:], 2*time.Second)
	w.runFor(settleTime)
	// Two disks that are found to be old are half of a group of four, which then waits for an operator.
	halfLost := w.size == 4 && forgetful[0].boot.Acceptor.DiskIsOld() && forgetful[1].boot.Acceptor.DiskIsOld()
	left := w.heldFrom(healed)
	if len(left) > 0 && !halfLost {
		w.violate("P4", "%s still holds %v, and everything was healed at %v", left[0].Service, left[0].ID, healed)
	}
	w.checkStores()
}

func processesOf(acceptors []*acceptor) (all []*process) {
	for _, a := range acceptors {
		all = append(all, a.process)
	}
	return all
}

// heldFrom is the parts that the stores took before a time, and still hold.
func (w *world) heldFrom(before time.Duration) (all []hold) {
	for _, s := range w.stores {
		all = append(all, s.held...)
	}
	return slices.DeleteFunc(all, func(h hold) bool { return h.since >= before })
}

func (w *world) noteLostOutcomes(firstLost int) {
	w.unheard = map[*transaction][]string{}
	for _, t := range w.transactions {
		if t.number >= firstLost && t.saved != protocol.Undecided {
			w.count(outcomesLostWithAZone)
		}
		aborting := false
		for _, x := range t.ballots {
			aborting = aborting || x.value == protocol.Aborted
		}
		for _, x := range w.closing(t.ID.Epoch).ballots {
			aborting = aborting || listed(x.value, t) == protocol.Aborted
		}
		for _, op := range t.Ops {
			if aborting {
				w.unheard[t] = append(w.unheard[t], op.Service)
			}
		}
	}
}

// noteStillHeld takes what a service tells an acceptor.
func (w *world) noteStillHeld(t *transaction, r protocol.Report) {
	if services, listed := w.unheard[t]; listed && r.State == protocol.PartHeld {
		w.unheard[t] = slices.DeleteFunc(services, func(name string) bool { return name == r.Service })
		t.exposed = len(w.unheard[t]) == 0
	}
}
