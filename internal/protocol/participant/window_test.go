package participant

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

const ms = time.Millisecond

// A pacedStore is a store in virtual time, and a coordinator that commits whatever it prepares. Its Sync is immediate, as a database's is.
type pacedStore struct {
	syncCounter
	prepare, finish           time.Duration // of the store's one processor
	handler, decision, commit time.Duration // which any number spend at once
	stall                     time.Duration // from the fifth second on
	burst                     int           // if set, so many come in the fifth second, and otherwise one in 200 ms
	stranded                  int           // so many parts come at once in the fifth second, and get no outcome

	p           *Participant
	now, freeAt protocol.Time
	events      map[protocol.Time][]func()
	heldSince   map[protocol.ID]protocol.Time

	offered, committed int
	longestHold        time.Duration
	longestWait        time.Duration // in line
}

func (s *pacedStore) after(work, delay time.Duration, f func()) {
	at := s.now
	if at >= 5*time.Second {
		at = max(at, 5*time.Second+s.stall)
	}
	if work > 0 {
		s.freeAt = max(s.freeAt, at) + work
		at = s.freeAt
	}
	at = (at + delay).Truncate(ms) + ms
	s.events[at] = append(s.events[at], f)
}

func (s *pacedStore) Prepare(part protocol.Part, sentAt []byte, _ protocol.Roster, _ uint64, _ *protocol.Span, _ string) {
	s.longestWait = max(s.longestWait, s.now-protocol.Time(binary.BigEndian.Uint64(sentAt)))
	s.after(s.prepare, s.handler, func() {
		s.heldSince[part.ID] = s.now
		s.p.Prepared(s.now, part, nil)
	})
}

func (s *pacedStore) Finish(part protocol.Part, _ protocol.Outcome) {
	s.after(s.finish, s.commit, func() {
		s.committed, s.longestHold = s.committed+1, max(s.longestHold, s.now-s.heldSince[part.ID])
		s.p.Finished(s.now, part, true)
	})
}

func (s *pacedStore) Sync() { s.after(0, 0, func() { s.p.Synced(s.now) }) }

func (s *pacedStore) Send(to protocol.Peer, m protocol.Message) {
	if v, ok := m.(protocol.Vote); ok && v.Prepared {
		if s.now >= 5*time.Second && s.stranded > 0 {
			s.stranded--
		} else {
			s.after(0, s.decision, func() { s.p.Receive(s.now, to, protocol.Decision{ID: v.ID, Outcome: protocol.Committed}) })
		}
	}
}

// offer sends a new process the first burst of three coordinators, and then so many parts in each millisecond for ten seconds.
func (s *pacedStore) offer(perMs int) {
	s.events, s.heldSince = map[protocol.Time][]func(){}, map[protocol.ID]protocol.Time{}
	s.p = New(3, s, s, nil)
	s.p.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
	s.p.Receive(0, 1, protocol.Notice{Version: 1, Serving: true})
	for n := 3 * flow.RestingPerService; s.now < 10*time.Second || len(s.events) > 0; n = perMs {
		if s.now += ms; s.now == 5*time.Second {
			n += s.stranded
		}
		if s.burst > 0 && s.now == 5*time.Second {
			n = s.burst
		} else if s.burst > 0 && s.now%(200*ms) != 0 {
			n = 0
		}
		for ; n > 0 && s.now < 10*time.Second; n-- {
			s.offered++
			m := protocol.Prepare{Op: protocol.Op{Service: "yard", Payload: binary.BigEndian.AppendUint64(nil, uint64(s.now))}, Roster: protocol.Roster{0}}
			binary.BigEndian.PutUint64(m.ID.Digest[:], uint64(s.offered)*0x9e3779b97f4a7c15)
			s.p.Receive(s.now, 1, m)
		}
		for _, f := range s.events[s.now] {
			f()
		}
		delete(s.events, s.now)
		s.p.Tick(s.now)
	}
}

// Each store can commit 200 a second, and is offered 1,000.
func TestAStoreIsGivenOnlyWhatItCanFinishInTime(t *testing.T) {
	for name, s := range map[string]*pacedStore{
		"prepares and outcomes share a queue": {prepare: 2500 * time.Microsecond, finish: 2500 * time.Microsecond},
		"only outcomes are slow":              {finish: 5 * ms},
		"and come from far away":              {finish: 5 * ms, decision: 300 * ms},
		"and follow a short handler":          {finish: 5 * ms, handler: 50 * ms},
	} {
		if s.offer(1); s.longestHold > flow.LockTime || s.committed < 1800 {
			t.Errorf("%s: a part was held for %v, and %d committed", name, s.longestHold, s.committed)
		}
	}
}

// The test above is the control. Until its first outcomes return, this store looks like one that applies any number at once.
func TestAFirstBurstIsFinishedInTimeByAStoreThatCommitsFiftyASecond(t *testing.T) {
	knownbug.Fails(t, "open-26")
	s := &pacedStore{finish: 20 * ms}
	if s.offer(0); s.longestHold > flow.LockTime {
		t.Errorf("a part was held for %v", s.longestHold)
	}
}

func TestAStoreThatKeepsUpIsRefusedNothing(t *testing.T) {
	for name, c := range map[string]struct {
		pacedStore
		perMs   int
		maxWait time.Duration
	}{
		"it is quick":                        {pacedStore{prepare: 20 * time.Microsecond, finish: 20 * time.Microsecond, decision: 5 * ms}, 14, 100 * ms},
		"its handlers take two seconds":      {pacedStore{handler: 2 * time.Second}, 4, 150 * ms},
		"outcomes come from far away":        {pacedStore{decision: 300 * ms}, 4, 500 * ms},
		"a burst follows a trickle":          {pacedStore{handler: time.Second, commit: 300 * ms, burst: 1000}, 1, 250 * ms},
		"it stalls for two seconds":          {pacedStore{stall: 2 * time.Second}, 2, 2100 * ms},
		"slow handlers meet a stall":         {pacedStore{handler: 2 * time.Second, stall: 500 * ms}, 2, 600 * ms},
		"a whole burst waits for an outcome": {pacedStore{stranded: 3 * flow.RestingPerService}, 1, 100 * ms},
	} {
		if c.offer(c.perMs); len(c.heldSince) < c.offered || c.longestWait > c.maxWait {
			t.Errorf("%s: %d of %d were prepared, and one waited for %v", name, len(c.heldSince), c.offered, c.longestWait)
		}
	}
}

// On a starved machine each round of calls takes long, so a few vetoes at a time would keep the other services' locks for half a minute.
func TestPartsThatFoundNoRoomAreVetoedWithoutWaitingTheirTurn(t *testing.T) {
	const parts = 2000
	store := &recoverRecorder{}
	p := New(3, store, store, nil)
	p.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
	p.Receive(0, 1, protocol.Notice{Version: 1, Serving: true})
	for n := range uint64(parts) {
		var id protocol.ID
		binary.BigEndian.PutUint64(id.Digest[:], n)
		p.Receive(0, 1, protocol.Prepare{ID: id, Op: protocol.Op{Service: "yard"}})
		p.Receive(0, 1, protocol.Inquiry{ID: id, Service: "yard"})
	}
	if len(store.asked) != parts {
		t.Errorf("the store was asked about %d of %d", len(store.asked), parts)
	}
}
