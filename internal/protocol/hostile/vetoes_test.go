package hostile

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// A slowService is the real participant for the yard, with a store that declines everything. Like a
// service behind the agent it takes its recoveries in order, a few in each step.
type slowService struct {
	*participant.Participant
	g        *group
	sessions map[protocol.Peer]*visitor
	prepares []protocol.Part
	recovers []protocol.Part
	syncing  bool
}

func (g *group) slowService(at ...int) *slowService {
	s := &slowService{g: g, sessions: map[protocol.Peer]*visitor{}}
	s.Participant = participant.New(len(g.members), s, s, nil)
	for _, i := range at {
		v := g.service(i, "yard", "yard")
		s.sessions[v.peer] = v
		s.Connected(g.now, v.peer, protocol.Identity{Role: protocol.RoleAcceptor, Member: protocol.Member(i)})
		v.react = func(m protocol.Message) { s.Receive(g.now, v.peer, m) }
		v.react(g.members[i].Status().Notice)
	}
	return s
}

func (s *slowService) Send(to protocol.Peer, m protocol.Message)       { s.sessions[to].say(m) }
func (*slowService) RoundTrip(protocol.Peer) time.Duration             { return ms }
func (*slowService) Distance(protocol.Peer) time.Duration              { return 0 }
func (*slowService) Behind(protocol.Time, protocol.Peer) time.Duration { return 0 }

func (s *slowService) Prepare(part protocol.Part, _ []byte, _ protocol.Roster, _ uint64, _ *protocol.Span, _ string) {
	s.prepares = append(s.prepares, part)
}

func (*slowService) Confirm(protocol.Part) {}

func (s *slowService) Recover(part protocol.Part, _ protocol.Register) {
	s.recovers = append(s.recovers, part)
}

func (s *slowService) Sync()                                { s.syncing = true }
func (*slowService) Interrupt(protocol.Part)                {}
func (*slowService) Finish(protocol.Part, protocol.Outcome) {}
func (*slowService) Review([]protocol.Epoch)                {}

// run is [group.run], with the store doing 800 recoveries a second.
func (s *slowService) run(d time.Duration) {
	for end := s.g.now + d; s.g.now < end; s.g.step(10 * ms) {
		for _, part := range s.prepares {
			s.Prepared(s.g.now, part, &protocol.Why{Cause: protocol.Declined})
		}
		n := min(8, len(s.recovers))
		done := s.recovers[:n]
		s.prepares, s.recovers = nil, s.recovers[n:]
		for _, part := range done {
			s.Recovered(s.g.now, part, protocol.Record{State: protocol.PartVetoed}, true)
		}
		if s.Tick(s.g.now); s.syncing {
			s.syncing = false
			s.Synced(s.g.now)
		}
	}
}

func TestInventedVetoesDoNotDelayRealOnes(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	e := g.blackout()
	yard, rogue, client := g.slowService(0, 1), g.service(0, "rogue", "rogue"), g.client(0, "web")
	for range 4000 {
		rogue.say(g.askAbout(e, "yard", "rogue"))
	}
	yard.run(300 * ms)
	if n := len(rogue.told); n == 0 || n > 1000 {
		t.Fatalf("%d invented transactions have been vetoed, so the yard is not busy with them", n)
	}

	// The yard's "no" is final only once it is vetoed.
	declined := client.submit("yard")
	// The vessel holds a part whose Prepare never reached the yard, and only the yard's veto can free it.
	vessel, sessions := g.store("vessel", 0)
	orphan := g.askAbout(e, "vessel", "yard")
	vessel.held[orphan.ID] = protocol.Register{}
	sessions[0].say(orphan)

	yard.run(300 * ms)
	if got := g.decided[declined]; got != protocol.Aborted {
		t.Errorf("a transaction that the yard declined is %v", got)
	}
	if got := g.decided[orphan.ID]; got != protocol.Aborted {
		t.Errorf("a transaction that another service recovers is %v", got)
	}
}
