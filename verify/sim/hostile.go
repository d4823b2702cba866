package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// In some runs a client's or a service's credential is in hostile hands until it is revoked. Its
// holder overhears every message in the cluster, and sends whatever it likes (forge.go).
//
// A hostile client is excused nothing: every promise holds even for the transactions that it
// submits. A hostile service has a credential for a service that an honest store also serves. It
// can lie about that service's part, so the transactions that name the service and were begun before
// the revocation are exposed: beside a bad disk they may have two outcomes, and P4 is timed from the revocation. Even
// they commit only if every other service voted prepared, and are told only what F+1 disks have held.

// hostility is the world's side of that.
type hostility struct {
	hostiles   []*hostile
	hadBadDisk bool          // at any time of the run
	stolen     string        // the hostile service's name, if there is one
	revokedAt  time.Duration // [protocol.Never] until then
	overheard  overheard

	replacedKeys map[string]bool // revoked too, though nobody stole them; see rivals.go
}

type hostile struct {
	*process
	role     protocol.Role
	services []string // that its credential names
	key      string   // by which the acceptors know it
	layout   protocol.Layout
	gap      time.Duration // the mean, between its messages
}

func (w *world) addHostiles() {
	w.revokedAt, w.replacedKeys = protocol.Never, map[string]bool{}
	if w.hostileService {
		w.addStore() // so that some service is out of its reach
		w.stolen = pick(w.dice, w.services...)
		w.addHostile(protocol.RoleParticipant, pki.RoleService, w.stolen)
	}
	if w.hostileClient {
		w.addHostile(protocol.RoleClient, pki.RoleClient, pick(w.dice, w.services...))
	}
}

func (w *world) addHostile(role protocol.Role, credential pki.Role, service string) {
	h := &hostile{role: role, services: []string{service}, gap: w.between(10*ms, 100*ms)}
	h.process = w.addProcess(h, credential, "hostile-"+credential.String(), h.services)
	h.key = string(pki.KeyOf(h.certificate))
	h.switchedOff = w.claims && w.hostileService // until the stores have their names
	w.hostiles = append(w.hostiles, h)
}

// revoke does what a new trust list does: no session with the credential lasts, and none begins.
func (w *world) revoke() {
	if w.revokedAt != protocol.Never {
		return
	}
	w.logf("the hostile credentials are revoked")
	w.count(credentialsRevoked)
	w.revokedAt = w.now
	for _, h := range w.hostiles {
		if h.switchedOff = true; h.up() {
			h.sayGoodbye()
		}
	}
	w.enforce()
}

func (w *world) isRevoked(key string) bool { return w.isStolen(key) || w.replacedKeys[key] }

func (w *world) isStolen(key string) bool {
	return w.revokedAt != protocol.Never && slices.ContainsFunc(w.hostiles, func(h *hostile) bool { return h.key == key })
}

func (h *hostile) start() {
	h.layout = protocol.Layout{}
	h.begin(node.New(h.transport()), h, h.w.youngestInProfile())
	h.attack()
}

func (h *hostile) stepped()   {}
func (h *hostile) stop()      {}
func (h *hostile) losePower() {}

func (h *hostile) attack() {
	w := h.w
	h.later(w.around(h.gap), h.attack)
	if len(h.peers) == 0 {
		return
	}
	peers := slices.Sorted(maps.Keys(h.peers))
	for range pick(w.dice, 1, 1, 1, 1, 2, 4, 32) {
		m := h.forge(nil)
		if w.claims && h.role == protocol.RoleParticipant && w.chance(0.1) {
			m = h.steal()
		}
		for _, to := range pick(w.dice, peers, []protocol.Peer{pick(w.dice, peers...)}) {
			h.send(to, m)
		}
	}
}

// overhear lets the hostile peers answer what was not meant for them. They favour the rare kinds of
// message, which are those of a recovery.
func (w *world) overhear(from protocol.Role, m protocol.Message) {
	heard := w.overheard.note(from, m)
	if from != protocol.RoleAcceptor || !w.chance(10/float64(heard+20)) {
		return
	}
	h := pick(w.dice, w.hostiles...)
	h.later(0, func() {
		for range 4 {
			forged := h.forge(m)
			for _, to := range slices.Sorted(maps.Keys(h.peers)) {
				h.send(to, forged)
			}
		}
	})
}

func (h *hostile) send(to protocol.Peer, m protocol.Message) {
	if m == nil {
		return
	}
	h.w.count(messagesForged)
	// It may send a transaction that an honest client has, or had refused. If its credential covers
	// that transaction, it is one more client that submits it.
	if s, ok := m.(protocol.Submit); ok && h.maySubmit(s) {
		h.w.transaction(s.ID).custody = shared
	}
	h.node.Send(to, m)
}

func (h *hostile) maySubmit(m protocol.Submit) bool {
	return h.role == protocol.RoleClient && len(m.Ops) == 1 && m.Ops[0].Service == h.services[0] && m.ID == m.Roster().ID(m.ID.Epoch)
}

// Receive and the methods after it implement [machine].
func (h *hostile) Receive(_ protocol.Time, from protocol.Peer, m protocol.Message) {
	switch m := m.(type) {
	case protocol.Layout:
		h.layout, _ = h.layout.Merge(m)
	case protocol.Decision:
		if m.Outcome != protocol.Expired {
			h.w.tell(h.name, h.w.transaction(m.ID), m.Outcome)
		}
	case protocol.Refusal, protocol.Notice:
	default: // it is being asked something, and its answers may contradict each other
		for range h.w.rand.IntN(3) {
			h.send(from, h.forge(m))
		}
	}
}

func (h *hostile) Layout() protocol.Layout                                   { return h.layout }
func (h *hostile) Connected(protocol.Time, protocol.Peer, protocol.Identity) {}
func (h *hostile) Disconnected(protocol.Time, protocol.Peer)                 {}
func (h *hostile) Suspected(protocol.Time, protocol.Peer, bool)              {}
func (h *hostile) Tick(protocol.Time) protocol.Time                          { return protocol.Never }

// mayHaveTwoOutcomes reports whether a lie may have met a bad disk.
func (w *world) mayHaveTwoOutcomes(t *transaction) bool {
	return t.exposed && !w.restores && (w.losesWrites || w.hadBadDisk)
}

func (w *world) noteSecondOutcome(t *transaction, outcome protocol.Outcome) {
	bug := splitByALie
	if w.losesWrites || w.losesAZone {
		bug = changedAfterLostWrites
	}
	if t.firstOfTwo = cmp.Or(t.firstOfTwo, t.saved, outcome); t.firstOfTwo != outcome {
		w.violateAs(bug, t, "%v was saved as %v, and now as %v", t.ID, t.firstOfTwo, outcome)
	}
}
