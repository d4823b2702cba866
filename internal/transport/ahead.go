package transport

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/spare"
)

// A listener with hundreds of sessions finds each one's memory gone from its cache, and would wait for it line by line.
// So it first asks for that of a few sessions side by side, and then for what they point to. None of this changes
// anything but the cache. journal/runs.md has the measurements.

// Ahead is how many sessions to ask for at once.
const Ahead = 16

// looksAhead is false of a process with a few sessions, which has its own list of them; see hot.go.
func (e *Endpoint) looksAhead() bool { return e.byPeer.Len() > 2*fewHotSessions && !NoAhead.Load() }

// fetch leaves out the rings of bits, most of which are not read.
func (s *session) fetch() {
	spare.FetchBefore(s, &s.opener.seen)
	spare.FetchBefore(&s.lossIn, &s.dirty)
}

func (s *session) fetchQueue() {
	o := &s.out[laneUrgent]
	spare.FetchAll(o.queue[o.head:min(len(o.queue)+1, cap(o.queue))])
	if s.account != nil {
		spare.FetchStart(s.account)
	}
}

func (s *session) fetchParty() {
	if s.account != nil {
		spare.Fetch(s.account.Party)
	}
}

// aeadBytes is about the size of AES-GCM's keys and tables.
const aeadBytes = 768

func (k *keyring) fetch(counter uint64) {
	spare.FetchBoxed(k.cached[counter>>generationBits%uint64(len(k.cached))].aead, aeadBytes)
}

// receiveAll is [Endpoint.Receive] for each of some packets.
func (e *Endpoint) receiveAll(now time.Duration, packets []Packet) {
	for few := range slices.Chunk(packets, Ahead) {
		if e.looksAhead() {
			e.foreseePackets(few)
		}
		for _, p := range few {
			e.Receive(now, p.Addr, p.Data)
		}
	}
}

func (e *Endpoint) foreseePackets(packets []Packet) {
	sessions := make([]*session, 0, Ahead)
	for _, p := range packets {
		if k, id, _, _ := parseHeader(p.Data); k == kindData {
			if s := e.byID.Get(id); s != nil && !slices.Contains(sessions, s) {
				s.fetch()
				spare.FetchBefore(&s.opener.seen, &s.in[laneUrgent].bitmap)
				sessions = append(sessions, s)
			}
		}
	}
	foreseer, _ := e.handler.(Foreseer)
	for _, s := range sessions {
		s.opener.fetch(s.opener.largest)
		if s.fetchQueue(); foreseer != nil {
			foreseer.ForeseeMessage(s.peer)
		}
	}
	for _, s := range sessions {
		s.fetchParty()
	}
}

// A Foreseer is a [Handler] that gains from being told who is about to send it a message.
type Foreseer interface{ ForeseeMessage(Peer) }

// ForeseeSends says that up to [Ahead] peers are about to be sent something.
func (e *Endpoint) ForeseeSends(peers []Peer) {
	if !e.looksAhead() {
		return
	}
	sessions := make([]*session, 0, Ahead)
	for _, p := range peers {
		if s := e.byPeer.Get(p); s != nil {
			s.fetch()
			sessions = append(sessions, s)
		}
	}
	for _, s := range sessions {
		s.fetchQueue()
	}
	for _, s := range sessions {
		s.fetchParty()
	}
}

// foreseeTimers asks for the sessions whose timers are due, which lie at the top of the heap.
func (e *Endpoint) foreseeTimers(now time.Duration) {
	if !e.looksAhead() || e.timers[0].deadline > now {
		return
	}
	places := append(make([]int, 0, 2*Ahead+1), 0)
	sessions := make([]*session, 0, Ahead)
	for i := 0; i < len(places) && len(sessions) < Ahead; i++ {
		s := e.timers[places[i]]
		if s.deadline > now {
			continue
		}
		for child := 2*places[i] + 1; child < min(2*places[i]+3, len(e.timers)); child++ {
			spare.Fetch(&e.timers[child].deadline)
			places = append(places, child)
		}
		s.fetch()
		sessions = append(sessions, s)
	}
	for _, s := range sessions {
		s.sealer.fetch(s.sealer.counter)
		s.fetchQueue()
	}
	for _, s := range sessions {
		o := &s.out[laneUrgent]
		unsent := o.queue[o.head+o.sent:]
		for i := range unsent[:min(len(unsent), Ahead)] {
			spare.FetchAll(unsent[i].data)
		}
	}
}

var NoAhead atomic.Bool
