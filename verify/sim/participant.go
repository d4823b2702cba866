package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	coreparticipant "github.com/keelwright/keelwright/internal/protocol/participant"
)

// A participant runs the protocol's jobs on a model store, as the SDK's Serve does on a real one.
type participant struct {
	*process
	hosting
	store   *store
	machine *coreparticipant.Participant
	word    uint64        // the generation that this life was given
	spoke   bool          // for its services, in this life
	began   bool          // a prepare, in this turn
	hung    []hold        // prepares that end only when they are interrupted
	freeAt  time.Duration // when it will have done its jobs; see plan.jobTime
}

func (w *world) addParticipant(s *store) {
	p := &participant{store: s}
	p.process = w.addProcess(p, pki.RoleService, fmt.Sprintf("store-%d.%d", len(w.stores)-1, len(s.replicas)), s.services)
	s.replicas, s.processes = append(s.replicas, p), append(s.processes, p.process)
}

func (p *participant) start() {
	n := node.New(p.transport())
	n.IsService = true
	p.machine = coreparticipant.New(p.w.largestInProfile(), n, p, func(part protocol.Part, prepared bool) { p.w.onVote(p.store, part, prepared) })
	p.machine.Services = p.store.services
	p.machine.OnInDoubt = func(part protocol.Part) { p.w.onInDoubt(p.store, part) }
	if p.w.steps == 0 {
		p.begin(n, p.machine, p.w.youngestInProfile())
		if p.w.claims {
			p.claim()
		}
		return
	}
	p.begin(n, p.startHosting(n), p.w.youngestInProfile())
	p.every(100*ms, p.expireLeases)
}

func (p *participant) stepped() {
	if p.w.syncsAhead && p.began {
		p.began = false
		p.machine.SyncNow()
	}
	if p.w.claims {
		p.checkServed()
	}
}

func (p *participant) stop() {
	p.hung = nil
	p.stopHosting()
}

// losePower takes the store down, and with it the other replica: its next Sync would fail.
func (p *participant) losePower() {
	p.store.losePower()
	for _, other := range p.store.replicas {
		if other.up() {
			other.end()
			other.start()
		}
	}
}

// job has an effect on the store after a delay, and reports after another. As in a database,
// the effect may land although the process has died meanwhile.
func (p *participant) job(delay time.Duration, effect, report func()) {
	w, life, power := p.w, p.life, p.store.power
	if w.jobTime > 0 {
		p.freeAt = max(p.freeAt, w.now) + w.jobTime
		delay += p.freeAt - w.now
	}
	if p.store.suffers(hangs) {
		delay += p.store.outageEnds - w.now
	}
	w.after(delay+w.between(10*us, 2*ms), func() {
		if p.store.power != power || p.life != life && w.chance(0.5) {
			return
		}
		if effect(); p.life == life {
			p.later(w.between(10*us, 2*ms), report)
		}
	})
}

// Prepare and the methods after it implement [protocol.Store].
func (p *participant) Prepare(part protocol.Part, payload []byte, roster protocol.Roster, _ uint64, _ *protocol.Span, client string) {
	w := p.w
	w.onPrepare(part)
	p.began = true
	if p.store.cannotWrite() {
		p.job(0, func() {}, func() { p.machine.Prepared(p.clock(), part, &protocol.Why{Cause: protocol.Failed}) })
		return
	}
	var delay time.Duration
	if t := w.byID[part.ID]; t.takes > 0 && t.Ops[0].Service == part.Service {
		delay = t.takes
	}
	if w.chance(w.slowPrepares/5) || w.byID[part.ID].stuck == part.Service {
		p.hung = append(p.hung, hold{Part: part, since: w.now})
		return
	}
	if w.chance(w.slowPrepares) {
		delay = w.between(5*ms, 4*time.Second)
	}
	if client != "" {
		p.prepareWork(part, payload, roster, client, delay)
		return
	}
	key := sharedKey
	if len(payload) > 0 {
		key = int(payload[0])
	}
	var no *protocol.Why
	p.job(delay, func() { no = p.store.prepare(part, key, roster) }, func() { p.machine.Prepared(p.clock(), part, no) })
}

func (p *participant) Interrupt(part protocol.Part) {
	if i := slices.IndexFunc(p.hung, func(h hold) bool { return h.Part == part }); i >= 0 {
		p.hung = slices.Delete(p.hung, i, i+1)
		p.w.count(preparesInterrupted)
		p.job(0, func() {}, func() { p.machine.Prepared(p.clock(), part, &protocol.Why{Cause: protocol.Failed}) })
	}
}

func (p *participant) Finish(part protocol.Part, outcome protocol.Outcome) {
	w := p.w
	// A thief has claimed this store's number, so its victim's parts pass for a neighbour's. The SDK only notes those.
	if part.Service == w.stolen && !slices.Contains(p.store.services, w.stolen) && p.machine.Lacks(part) {
		w.tell(p.name, w.byID[part.ID], outcome)
		p.job(0, func() {}, func() { p.machine.Finished(p.clock(), part, true) })
		return
	}
	w.onLearn(p, part, outcome)
	if p.store.cannotWrite() {
		p.job(0, func() {}, func() { p.machine.Finished(p.clock(), part, false) })
		return
	}
	ok, lost := !w.chance(w.storeErrors), false
	noted := ok && w.claims && !w.uncounted && outcome == protocol.Aborted && p.machine.MayBeListed(part)
	p.job(0, func() {
		if noted && !p.store.belowFloor(part) {
			p.store.note(abortOf(part.ID), note{vetoed: true})
		}
		if lost = outcome == protocol.Committed && !p.store.has(part); ok || w.chance(0.5) {
			p.store.finish(part, outcome)
		}
	}, func() {
		if ok && lost {
			p.machine.Lost(part)
		} else if !ok && part.ID.Digest[2]%4 == 0 { // some errors come of a failover, which loses nothing
			w.count(failovers)
			p.machine.FailedOver()
		}
		p.machine.Finished(p.clock(), part, ok)
	})
}

func (p *participant) Recover(part protocol.Part, raise protocol.Register) {
	ok := !p.w.chance(p.w.storeErrors) && !p.w.recoveriesFail && !p.store.cannotWrite()
	var r protocol.Record
	p.job(p.w.answerTime, func() {
		if ok {
			r = p.store.recover(part, raise)
		} else if !p.store.cannotWrite() && p.w.chance(0.5) {
			p.store.recover(part, raise)
		}
	}, func() { p.machine.Recovered(p.clock(), part, r, ok) })
}

func (p *participant) Confirm(part protocol.Part) {
	p.job(p.w.answerTime, func() {}, func() { p.machine.Confirmed(p.clock(), part, p.store.applied[part] > 0, true) })
}

func (p *participant) Sync() {
	if !p.w.syncsAhead {
		p.beginSync()
		return
	}
	p.later(p.w.between(10*us, 5*ms), func() { // most prepares have reported by then, and some have not
		p.machine.SyncBegan()
		p.beginSync()
	})
}

func (p *participant) beginSync() {
	through := p.store.synced + len(p.store.unsynced)
	p.awaitDisk(func() {
		p.job(0, func() { p.store.syncThrough(through) }, func() { p.machine.Synced(p.clock()) })
	})
}

func (p *participant) Review(floors []protocol.Epoch) {
	ok := !p.w.chance(p.w.storeErrors) && !p.store.suffers(refusesCalls) && !p.store.suffers(failsReviews)
	var held []protocol.Part
	p.job(0, func() {
		if ok {
			p.store.forget(floors)
		}
	}, func() {
		p.job(0, func() {
			for _, h := range p.store.held {
				held = append(held, h.Part)
			}
		}, func() { p.machine.Reviewed(p.clock(), held, ok) })
	})
}
