package sim

import (
	"time"

	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	coreparticipant "github.com/keelwright/keelwright/internal/protocol/participant"
)

// From [FirstRivalSeed] on, every store must be given its services' names before it does any work, again in each life.
// In some runs the first store gets them in peace, and rival stores then keep asking for them. In the others it
// first asks amid the faults. No rival may ever be given work, no right store may be turned away or kept waiting,
// and P4 is excused nothing.

// FirstRivalSeed is the first seed whose stores claim their names. It has no steps.
const FirstRivalSeed = 3_000_000_000

const rivalsTurnedAway = "rival.TurnedAway"

// withClaims leaves out the stolen service credential, which can take a name as an operator would.
func (p *plan) withClaims(d dice) {
	p.claims, p.rivals, p.manyWipes, p.hostileService = true, d.chance(0.6), false, false
	if d.chance(0.3) {
		p.groupCount, p.retirements = 2, 1
	}
}

// claim reads the store's identity, which takes a moment.
func (p *participant) claim() {
	p.machine.RequireClaim(func(b protocol.Binding, final bool) {
		if final {
			p.w.violate("one name has one store", "%s is turned away by %+v", p.name, b)
		}
	})
	p.later(p.w.between(10*us, 20*ms), func() { p.machine.Claim(protocol.StoreID(p.store.processes[0].index+1), 0) })
}

// A rival has the first store's credential, and a new, empty store in each life.
type rival struct {
	*process
	machine *coreparticipant.Participant
}

func (w *world) addRival() {
	w.rival = &rival{}
	w.rival.process = w.addProcess(w.rival, pki.RoleService, "rival", w.stores[0].services)
	w.rival.switchedOff = true
}

// beginClaims lets the first store have its names before any rival comes, or else makes it late.
func (w *world) beginClaims() {
	if !w.rivals {
		w.inflict(fault{name: "kill", processes: w.stores[0].processes, kill: true}, w.between(ms, w.chaosTime))
		return
	}
	w.demandNames()
	w.runFor(2 * time.Second)
	w.rival.switchedOff = false
	w.enforce()
}

// demandNames runs until every store that no fault touches has its names.
func (w *world) demandNames() {
	for _, s := range w.stores {
		for _, p := range s.replicas {
			for since := w.now; (p.spared || !w.chaos && len(w.faults) == 0) && !p.machine.SpeaksForItsServices(); w.runFor(pollInterval) {
				if w.now > since+2*settleTime {
					w.violate("one name has one store", "%s has been waiting for its names since %v", p.name, since)
				}
			}
		}
	}
}

func (r *rival) start() {
	w, n := r.w, node.New(r.transport())
	n.IsService = true
	r.machine = coreparticipant.New(w.size, n, r, nil)
	r.machine.RequireClaim(func(_ protocol.Binding, final bool) {
		if final {
			w.count(rivalsTurnedAway)
			r.later(0, func() {
				w.inflict(fault{name: "kill", processes: []*process{r.process}, kill: true}, w.between(ms, time.Second))
			})
		}
	})
	r.machine.Claim(protocol.StoreID(r.life+1)<<32, 0)
	r.begin(n, r.machine, pick(w.dice, w.youngestInProfile(), protocol.GroupID(len(w.groups)-1)))
}

func (r *rival) stepped() {
	if r.machine.SpeaksForItsServices() {
		r.served()
	}
}

func (r *rival) served() {
	r.w.violate("one name has one store", "a second store speaks for %v", r.w.stores[0].services)
}

func (r *rival) stop()      {}
func (r *rival) losePower() {}

// Prepare and the methods after it implement [coreparticipant.Store].
func (r *rival) Prepare(protocol.Part, []byte, protocol.Roster, uint64, *protocol.Span, string) {
	r.served()
}
func (r *rival) Confirm(protocol.Part)                    { r.served() }
func (r *rival) Recover(protocol.Part, protocol.Register) { r.served() }
func (r *rival) Finish(protocol.Part, protocol.Outcome)   { r.served() }
func (r *rival) Interrupt(protocol.Part)                  {}
func (r *rival) Sync()                                    {}
func (r *rival) Review(floors []protocol.Epoch) {
	if len(floors) > 0 {
		r.served()
	}
	r.later(ms, func() { r.machine.Reviewed(r.clock(), nil, true) })
}
