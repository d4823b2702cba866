package transport

import "github.com/keelwright/keelwright/internal/spare"

const (
	// relistEvery is how many fetches a list of memory serves for. Buffers and spare objects move, but slowly.
	relistEvery = 32

	// A turn looks at each session, and a service has one to each acceptor of a group or two.
	fewHotSessions = 6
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

// warmUp comes before a turn. A borrower's follows a sync, in which it has slept and perhaps moved to another core.
func (l *Loop) warmUp() {
	if w := &l.warming; w.list != nil && (l.lendable || l.isLent()) {
		w.set.Fetch()
		w.uses++
	}
}

// relist ends a turn, when all that it reads has just been used.
func (l *Loop) relist() {
	w, s := &l.warming, &l.warming.set
	if w.uses < relistEvery {
		return
	}
	w.uses = 0
	s.Clear()
	l.socket.listHot(s)
	l.endpoint.listHot(s)
	spare.HotFunc(s, l.step)
	w.list(s)
	spare.HotFunc(s, l.emit)
	spare.HotStart(s, l.sender.batch.packets)
	spare.HotStart(s, l.sender.batch.memory)
	s.AddBoxed(l.sender.writer)
	spare.Hot(s, l.alarm)
	spare.Hot(s, l.watchdog)
}

func (e *Endpoint) listHot(s *spare.HotSet) {
	spare.Hot(s, &e.cfg)
	spare.Hot(s, &e.byPeer)
	spare.Hot(s, &e.byID)
	spare.Hot(s, &e.frameIn[0])
	spare.Hot(s, &e.frameOut[0])
	spare.Hot(s, &e.packetOut[0])
	spare.Hot(s, &e.port.origin)
	spare.HotStart(s, e.dials)
	for _, d := range e.dials[:min(len(e.dials), fewHotSessions)] {
		spare.Hot(s, &d.attempt)
	}
	for _, session := range e.timers[:min(len(e.timers), fewHotSessions)] {
		spare.Hot(s, &session.heardAt)
	}
	if n := len(e.buffers.free); n > 0 {
		spare.Hot(s, &e.buffers.free[n-1])
		spare.HotStart(s, e.buffers.free[n-1])
	}
}

// ListSession adds the memory of p's session to a set.
func (e *Endpoint) ListSession(s *spare.HotSet, p Peer) {
	if session := e.byPeer.Get(p); session != nil {
		spare.Hot(s, session)
		spare.Hot(s, &session.sealer)
		spare.Hot(s, &session.out[laneUrgent])
		spare.Hot(s, &session.rtt)
		spare.HotStart(s, session.out[laneUrgent].queue)
		s.AddBoxed(session.opener.cached[0].aead)
		s.AddBoxed(session.sealer.cached[0].aead)
	}
}
