package transport

import (
	"crypto/cipher"

	"github.com/keelwright/keelwright/internal/spare"
)

const (
	// relistEvery is how many turns a list of memory serves for. Buffers and spare objects move, but slowly.
	relistEvery = 24

	// A turn looks at each session, and a service has one to each acceptor of a group or two.
	fewHotSessions = 6

	// smallPacket is about the size of one with a prepare and an outcome.
	smallPacket = 320
)

// warming is a Loop's list of the memory that its turns use; see [spare.HotSet].
type warming struct {
	list func(*spare.HotSet) // nil unless the owner has given one
	uses int
	set  spare.HotSet
}

// KeepWarm is called from step. From then on the goroutine that watches the socket fetches the Loop's memory before
// its turns, and whatever list adds. That is called in turns.
func (l *Loop) KeepWarm(list func(*spare.HotSet)) { l.warming.list = list }

// Warm fetches that memory. A borrower calls it after a sync, in which it has slept and perhaps moved to another core.
// It may be called from any goroutine.
func (l *Loop) Warm() { l.warming.set.Fetch() }

// relist ends a turn, when all that it reads has just been used.
func (l *Loop) relist() {
	w, s := &l.warming, &l.warming.set
	if w.uses++; w.list == nil || w.uses < relistEvery {
		return
	}
	w.uses = 0
	s.Clear()
	spare.HotFields(s, l, &w.set)
	l.socket.listHot(s)
	l.endpoint.listHot(s)
	spare.HotFunc(s, l.step)
	w.list(s)
	spare.HotFunc(s, l.emit)
	spare.HotFirst(s, l.sender.batch.packets, 2)
	spare.HotFirst(s, l.sender.batch.memory, smallPacket)
	spare.HotMethods(s, l.sender.writer)
	s.AddBoxed(l.sender.writer)
	spare.Hot(s, l.alarm)
	spare.Hot(s, l.watchdog)
}

func (e *Endpoint) listHot(s *spare.HotSet) {
	spare.HotFields(s, e, &e.refused)
	spare.Hot(s, &e.buffers)
	spare.HotFirst(s, e.frameIn[:], smallPacket)
	spare.HotFirst(s, e.frameOut[:], smallPacket/2)
	spare.HotFirst(s, e.packetOut[:], smallPacket/2)
	spare.Hot(s, &e.port.origin)
	spare.HotMethods(s, e.handler)
	spare.HotStart(s, shortLink.steps)
	spare.Hot(s, &burstPackets)
	spare.HotStart(s, e.dials)
	for _, d := range e.dials[:min(len(e.dials), fewHotSessions)] {
		spare.Hot(s, d)
	}
	for _, session := range e.timers[:min(len(e.timers), fewHotSessions)] {
		spare.Hot(s, &session.e)
		spare.HotFields(s, &session.heardAt, &session.sealer)
		spare.Hot(s, &session.out[laneUrgent].prompt)
		spare.Hot(s, &session.out[laneBulk].prompt)
		spare.HotFields(s, &session.rtt, &session.dirty)
	}
	if n := len(e.buffers.free); n > 0 {
		spare.Hot(s, &e.buffers.free[n-1])
		spare.HotFirst(s, e.buffers.free[n-1], smallPacket/2)
	}
}

// ListSession adds the memory of p's session to a set.
func (e *Endpoint) ListSession(s *spare.HotSet, p Peer) {
	if session := e.byPeer.Get(p); session != nil {
		spare.HotFields(s, session, &session.sealer)
		spare.HotFields(s, &session.sealer, &session.dirty)
		spare.HotFirst(s, session.out[laneUrgent].queue, 2)
		for _, aead := range [...]cipher.AEAD{session.opener.cached[0].aead, session.sealer.cached[0].aead} {
			spare.HotMethods(s, aead)
			s.AddBoxed(aead)
		}
	}
}
