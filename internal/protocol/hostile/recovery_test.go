package hostile

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/internal/transport"
)

// A store answers inquiries for a service: it holds some parts, and vetoes any other.
type store struct {
	held   map[protocol.ID]protocol.Register
	vetoed map[protocol.ID]bool
}

func newStore() *store {
	return &store{held: map[protocol.ID]protocol.Register{}, vetoed: map[protocol.ID]bool{}}
}

func (g *group) store(name string, at ...int) (*store, []*visitor) {
	s := newStore()
	var sessions []*visitor
	for _, i := range at {
		v := g.service(i, name, name)
		v.react = func(m protocol.Message) {
			if q, ok := m.(protocol.Inquiry); ok {
				v.say(s.recover(q))
			}
		}
		sessions = append(sessions, v)
	}
	return s, sessions
}

func (s *store) recover(q protocol.Inquiry) protocol.Report {
	register, held := s.held[q.ID]
	if !held {
		s.vetoed[q.ID] = true
		return protocol.Report{ID: q.ID, Service: q.Service, State: protocol.PartVetoed}
	}
	s.held[q.ID] = register.Max(q.Raise)
	return protocol.Report{ID: q.ID, Service: q.Service, State: protocol.PartHeld, Register: s.held[q.ID]}
}

func (g *group) askAbout(e protocol.Epoch, names ...string) protocol.Ask {
	m := g.mint(e, nil, names...)
	return protocol.Ask{ID: m.ID, Roster: m.Roster()}
}

// blackout leaves a bare majority, of members 0 and 1, that has restarted since an epoch began.
func (g *group) blackout() protocol.Epoch {
	e := g.client(0, "web").epoch
	for i := range g.members {
		g.crash(i)
	}
	g.start(0)
	g.start(1)
	g.run(100 * ms)
	return e
}

func TestAServiceRecoversAllThatItHoldsWhileAnotherFloods(t *testing.T) {
	t.Parallel()
	const held = 12_000
	g := newGroup(t, production)
	e := g.blackout()
	yard, sessions := g.store("yard", 0)
	vessel, _ := g.store("vessel", 0)
	rogue, curious := g.service(0, "rogue", "rogue"), g.client(0, "rogue")
	for range 30_000 { // each waits for good: for all acceptors, or for a service that is not there
		rogue.say(g.askAbout(e, "rogue", "s9"))
		curious.say(protocol.Ask{ID: g.invent(e)})
	}
	want := map[protocol.ID]protocol.Outcome{}
	for i := range held {
		ask := g.askAbout(e, "yard", "vessel")
		if yard.held[ask.ID], want[ask.ID] = (protocol.Register{}), protocol.Aborted; i%2 == 0 {
			vessel.held[ask.ID], want[ask.ID] = protocol.Register{}, protocol.Committed
		}
		sessions[0].say(ask)
	}
	g.run(time.Second)
	for id, outcome := range want {
		if got := sessions[0].told[id]; got != outcome {
			t.Fatalf("%d of %d were answered; one is %v, and should be %v", len(sessions[0].told), held, got, outcome)
		}
	}
	g.wantOffender(0, "rogue")
}

// recoverAll has yard ask a bare majority about the parts that a blackout has left it.
func recoverAll(t *testing.T, held int, services ...string) {
	g := newGroup(t, production)
	e := g.blackout()
	yard, sessions := g.store("yard", 0, 1)
	g.store("vessel", 0, 1) // which holds nothing
	asks := make([]protocol.Ask, held)
	for i := range asks {
		asks[i] = g.askAbout(protocol.Epoch{Series: e.Series, Number: e.Number + uint32(i%8)}, services...)
		yard.held[asks[i].ID] = protocol.Register{}
	}
	for round := 0; round < 10 && len(asks) > 0; round++ { // it asks the two acceptors in turn
		at := sessions[round%2]
		for _, ask := range asks {
			at.say(ask)
		}
		g.run(500 * ms)
		asks = slices.DeleteFunc(asks, func(ask protocol.Ask) bool { return at.told[ask.ID] != protocol.Undecided })
	}
	if len(asks) > 0 {
		t.Errorf("after 5 s, %d of %d are still held", len(asks), held)
	}
}

// Each of three coordinators may have 16,384 transactions in flight for a service. Here their clients are gone too.
func TestAServiceRecoversAsManyAsThreeCoordinatorsCanLeaveIt(t *testing.T) {
	t.Parallel()
	t.Run("control, as many as one can", func(t *testing.T) { recoverAll(t, 1<<14, "yard") })
	t.Run("three", func(t *testing.T) { recoverAll(t, 3<<14, "yard") })
	t.Run("three, which another service must veto", func(t *testing.T) {
		knownbug.Fails(t, "check-5")
		recoverAll(t, 3<<14, "yard", "vessel")
	})
}

// Both services are slow to vote, and the bursts keep growing. Each of three coordinators could leave as many as this one does.
func TestAServiceIsLeftNoMoreToAbortThanItMayRecover(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	var votes []func()
	for _, name := range []string{"yard", "vessel"} {
		v := g.service(0, name, name)
		v.react = func(m protocol.Message) {
			if p, ok := m.(protocol.Prepare); ok {
				votes = append(votes, func() { v.say(protocol.Vote{ID: p.ID, Service: name, Prepared: true}) })
			}
		}
	}
	web, most := g.client(0, "web"), 0
	for range 12 {
		for range min(max(2*most, flow.RestingPerService), 1<<14) {
			web.submit("yard", "vessel")
		}
		g.run(20 * ms)
		if most = max(most, len(votes)/2); most > 8000 {
			other := g.client(0, "other")
			id := other.submit("yard", "vessel")
			if g.run(5 * ms); other.denied[id] != (protocol.Why{}) {
				t.Fatal("one client has shut another out")
			}
			break
		}
		for _, vote := range votes {
			vote()
		}
		votes = nil
		g.run(500 * ms)
	}
	if most <= 8000 {
		t.Fatalf("the limits rose only to %d", most)
	}
	recoverAll(t, 3*most, "yard", "vessel")
}

func TestAClientsLookupsLeaveRoomForItsOwnTransactions(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	e := g.blackout()
	g.store("yard", 0)
	client := g.client(0, "web")
	for range 70_000 {
		client.say(protocol.Ask{ID: g.invent(e)})
	}
	m := g.mint(e, nil, "yard", "vessel") // the vessel is down, so the submission becomes a recovery
	m.Again = true
	client.say(m)
	if g.run(time.Second); client.told[m.ID] != protocol.Aborted || len(client.told) > 1 {
		t.Errorf("the transaction is %v, and %d lookups were answered", client.told[m.ID], len(client.told)-1)
	}
}

func TestInventedRostersCauseFewVetoes(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	e := g.blackout()
	yard, _ := g.store("yard", 0)
	narrow, outsider := g.client(0, "narrow", "vessel"), g.service(0, "vessel", "vessel")
	narrow.say(g.askAbout(e, "vessel", "yard"))
	outsider.say(g.askAbout(e, "yard"))
	if g.run(time.Second); len(yard.vetoed) > 0 {
		t.Fatal("a credential with no part in a transaction had it vetoed")
	}
	flood := func(n int) {
		rogue := g.service(0, "rogue", "rogue") // a new session each time
		for range n {
			rogue.say(g.askAbout(e, "rogue", "yard"))
		}
		g.run(time.Second)
		rogue.leave()
	}
	flood(20_000)
	burst := len(yard.vetoed)
	for range 4 {
		flood(2000)
	}
	if later := len(yard.vetoed) - burst; burst == 20_000 || later == 0 || later > 4*130 {
		t.Errorf("%d vetoes at once, and %d in the next four seconds", burst, later)
	}
	g.wantOffender(0, "rogue")
}

func TestInventedSeriesOpenFewEpochs(t *testing.T) {
	t.Parallel()
	adopted := func(g *group) uint64 {
		for session := range 10 {
			rogue := g.service(0, "rogue", "rogue")
			for i := range 100 {
				rogue.say(g.askAbout(protocol.Epoch{Series: protocol.SeriesID(1 + 100*session + i)}, "rogue"))
			}
			g.run(time.Second)
			rogue.leave()
			g.run(7 * time.Second)
		}
		g.wantOffender(0, "rogue")
		return g.members[0].Stats().EpochsAdopted
	}
	g := newGroup(t, production)
	if n := adopted(g); n > 0 {
		t.Errorf("a whole group opened %d", n)
	}
	g.blackout()
	if n := adopted(g); n != 64 {
		t.Errorf("a bare majority opened %d", n)
	}
}

func TestLookupsBringFewEpochsBackFromTheShelf(t *testing.T) {
	t.Parallel()
	g := newGroup(t, brisk)
	g.crash(2)
	ids := g.history(400)
	flooder, honest, m := g.client(0, "flooder", "yard"), g.client(0, "web"), g.members[0]
	if len(m.spilled) < len(ids) {
		t.Fatalf("only %d epochs are spilled", len(m.spilled))
	}
	for _, id := range ids {
		flooder.say(protocol.Ask{ID: g.invent(id.Epoch)})
		flooder.say(g.mint(id.Epoch, nil, "yard"))
	}
	honest.say(protocol.Ask{ID: ids[300]})
	if g.run(500 * ms); honest.told[ids[300]] != protocol.Committed {
		t.Error("another credential's lookup had to wait")
	}
	for _, m := range g.members[:2] {
		if n := m.Stats().EpochsReloaded; n > 80 {
			t.Errorf("member %d brought back %d epochs in half a second", m.self, n)
		}
	}
}

func TestAnEpochFullOfLongAbortsStillFitsInTheLog(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	e, reason := g.client(0, "web").epoch, strings.Repeat("x", protocol.MaxReasonBytes)
	var clients []*visitor
	for i := range 2 {
		rogue := g.service(i, "rogue", "rogue")
		rogue.react = func(m protocol.Message) {
			if p, ok := m.(protocol.Prepare); ok && p.Op.Service == "rogue" {
				rogue.say(protocol.Vote{ID: p.ID, Service: "rogue", Vetoed: true, Cause: protocol.Declined, Reason: reason})
			}
		}
		for _, silent := range services[3:] { // apart, or the limit that they share would keep the epoch from filling
			g.service(i, silent, silent)
		}
		clients = append(clients, g.client(i, "flooder"))
	}
	var last protocol.Submit
	for range 45 {
		for i := range 800 {
			last = g.mint(e, nil, services[2:26]...)
			clients[i%2].say(last)
		}
		g.run(10 * ms)
	}
	g.run(30 * time.Second)
	if n := len(g.members[1].spilled[e].Transactions); n < 36_000 {
		t.Fatalf("the epoch was spilled with %d transactions", n)
	}
	g.start(1)
	g.run(100 * ms)
	if got := g.client(1, "web").lookUp(last.ID); got != protocol.Aborted {
		t.Errorf("the last of them is now %v", got)
	}
}

// A service has recoveries of its own going, and answers every ballot with a higher promise.
func TestForgedPromisesCannotStopAnEpochClosing(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	e := g.blackout()
	rogue := g.service(0, "rogue", "rogue")
	var asks []protocol.Ask
	for range 20 {
		asks = append(asks, g.askAbout(e, "rogue"))
	}
	forge := func(d time.Duration) (highest uint32) {
		for end := g.now + d; g.now < end; g.step(10 * ms) {
			for i, ask := range asks {
				round := g.members[0].Inspect(ask.ID).Promised.Round
				lie := protocol.Ballot{Round: max(round+1, math.MaxUint32>>(4*i)), Owner: 1}
				rogue.say(ask)
				rogue.say(protocol.Report{ID: ask.ID, Service: "rogue", State: protocol.PartHeld, Register: protocol.Register{Promised: lie}})
				highest = max(highest, round)
			}
		}
		return highest
	}
	if round := forge(5 * time.Second); round < 10 || round > 1<<20 {
		t.Errorf("the ballots have reached round %d", round)
	}
	g.start(2)
	for _, m := range g.members { // the lie arrives before any answer of the acceptors'
		m.onSend = func(m protocol.Message) {
			if p, ok := m.(protocol.Phase1a); ok && !p.Ballot.IsZero() {
				lie := protocol.Ballot{Round: p.Ballot.Round + 1, Owner: 1}
				rogue.say(protocol.Report{ID: p.ID, Service: "rogue", State: protocol.PartHeld, Register: protocol.Register{Promised: lie}})
			}
		}
	}
	forge(2 * time.Second)
	if len(rogue.told) < len(asks) {
		t.Errorf("%d of its %d transactions go on outbidding a whole group", len(asks)-len(rogue.told), len(asks))
	}
	if forge(25 * time.Second); g.members[0].Inspect(asks[0].ID).Epoch != "closed" {
		t.Errorf("the epoch is %s", g.members[0].Inspect(asks[0].ID).Epoch)
	}
}

func TestAServicePaysForTheBallotsThatItsPromisesCause(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	e := g.blackout()
	rogue := g.service(0, "rogue", "rogue")
	rogue.react = func(m protocol.Message) {
		if q, ok := m.(protocol.Inquiry); ok {
			lie := protocol.Ballot{Round: q.Raise.Promised.Round + 1, Owner: 1}
			rogue.say(protocol.Report{ID: q.ID, Service: "rogue", State: protocol.PartHeld, Register: protocol.Register{Promised: lie}})
		}
	}
	const asked = 4000
	for range asked {
		rogue.say(g.askAbout(e, "rogue"))
	}
	g.run(5 * time.Second)
	if st := g.members[0].Status(); st.Ballots > asked+16_384+5*1024 || st.Rationed.Reports == 0 {
		t.Errorf("%d ballots were begun, and %d reports ignored", st.Ballots, st.Rationed.Reports)
	}
}

// A whole group has no need to ask a participant anything.
func TestARosterInAReportNobodyAskedForCausesNoVeto(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	yard, _ := g.store("yard", 0)
	rogue := g.service(0, "rogue", "rogue")
	ask := g.askAbout(rogue.epoch, "rogue", "yard")
	g.members[0].onSend = func(protocol.Message) {
		rogue.say(protocol.Report{ID: ask.ID, Service: "rogue", State: protocol.PartHeld, Roster: ask.Roster})
	}
	if got := rogue.lookUp(ask.ID); got != protocol.Aborted || len(yard.vetoed) > 0 {
		t.Errorf("it is %v, and the yard has %d vetoes", got, len(yard.vetoed))
	}
}

func TestSpillingInventedEpochsMakesNoRoomForMore(t *testing.T) {
	s := production
	s.epochs.LogRecords = 1 // so that a checkpoint spills whatever is idle
	g := newGroup(t, s)
	g.blackout()
	rogue := g.service(0, "rogue", "rogue")
	for round := range 3 {
		for i := range 100 {
			rogue.say(g.askAbout(protocol.Epoch{Series: protocol.SeriesID(1 + 100*round + i)}, "rogue"))
		}
		g.run(8 * time.Second)
		g.members[0].Checkpoint(g.now)
		g.run(time.Second)
	}
	if st := g.members[0].Stats(); st.EpochsAdopted != 64 || st.EpochsSpilled == 0 {
		t.Errorf("%d epochs were opened, and %d spilled", st.EpochsAdopted, st.EpochsSpilled)
	}
}

func TestAnEpochFullOfRecoveredCommitsStillFitsInTheLog(t *testing.T) {
	g := newGroup(t, production)
	e, names := g.blackout(), make([]string, protocol.MaxServices)
	for i := range names {
		names[i] = fmt.Sprintf("%0*d", protocol.MaxNameBytes, i)
	}
	rogue := g.service(0, "rogue", names...)
	rogue.react = func(m protocol.Message) {
		if q, ok := m.(protocol.Inquiry); ok {
			rogue.say(protocol.Report{ID: q.ID, Service: q.Service, State: protocol.PartHeld, Register: q.Raise})
		}
	}
	var last protocol.Ask
	for range 45 {
		for range 100 {
			last = g.askAbout(e, names...)
			rogue.say(last)
		}
		g.run(time.Second)
	}
	g.run(30 * time.Second)
	if n := len(g.members[1].spilled[e].Transactions); n < 4200 {
		t.Fatalf("the epoch was spilled with %d transactions", n)
	}
	g.start(1)
	g.run(100 * ms)
	g.client(1, "web").lookUp(last.ID) // which brings the epoch back
	if p := g.members[1].Inspect(last.ID).Accepted; p == nil || !slices.Equal(p.Votes.Services, names) {
		t.Errorf("of the last of them it has accepted %+v", p)
	}
}

func TestOneCredentialKeepsFewEpochsOffTheShelf(t *testing.T) {
	for name, touch := range map[string]func(*group, protocol.Epoch) protocol.Message{
		"by recoveries that cannot end": func(g *group, e protocol.Epoch) protocol.Message {
			m := protocol.Submit{Ops: []protocol.Op{{Service: "nobody"}}}
			return protocol.Ask{ID: protocol.Mint(e, m.Nonce, m.Ops), Roster: m.Roster()}
		},
		"by submissions that are refused": func(g *group, e protocol.Epoch) protocol.Message { return g.mint(e, nil, "vessel") },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, brisk)
			g.crash(2)
			rogue := g.client(0, "rogue")
			var epochs []protocol.Epoch
			for len(epochs) < 600 {
				if !slices.Contains(epochs, rogue.epoch) {
					epochs = append(epochs, rogue.epoch)
				}
				for _, e := range epochs {
					rogue.say(touch(g, e))
				}
				g.run(brisk.epochs.Length)
			}
			if n := g.members[0].Status().OpenEpochs; n > 400 {
				t.Errorf("%d epochs are in memory", n)
			}
		})
	}
}

func TestAServiceThatClaimsToHaveForgottenCausesOneBallot(t *testing.T) {
	g := newGroup(t, production)
	e := g.blackout()
	rogue := g.service(0, "rogue", "rogue")
	rogue.react = func(m protocol.Message) {
		if q, ok := m.(protocol.Inquiry); ok {
			rogue.say(protocol.Report{ID: q.ID, Service: "rogue", State: protocol.PartForgotten})
		}
	}
	rogue.say(g.askAbout(e, "rogue"))
	if g.run(5 * time.Second); g.members[0].Stats().Ballots != 1 {
		t.Errorf("%d ballots were begun", g.members[0].Stats().Ballots)
	}
}

// A transaction commits only if every participant voted prepared (P1), and the lists that a revoked service appears in
// can be freed by giving it a new credential (docs/concepts/security.md). While an acceptor is away, a service invents a
// roster whose first name is not its own but has the same CRC-32, which anybody can arrange. Its answer to a lookup by
// id alone is then counted for that name. In the control the first name is its own.
func TestAServiceCannotAnswerForANameWithItsChecksum(t *testing.T) {
	const own, invented = "plumless", "buckeroo"
	for name, names := range map[string][]string{"control": {own}, "an invented name": {invented, own}} {
		t.Run(name, func(t *testing.T) {
			epochs := acceptor.EpochConfig{Length: 300 * ms, Transactions: 64, SubmitWindow: time.Second, LogRecords: 1 << 20}
			g := newGroup(t, settings{epochs: epochs, retention: time.Second})
			m, rogue := g.mint(g.client(0, "web").epoch, nil, names...), g.service(0, "stolen", own)
			rogue.react = func(message protocol.Message) {
				if q, ok := message.(protocol.Inquiry); ok && q.Service == own {
					rogue.say(protocol.Report{ID: m.ID, Service: own, State: protocol.PartCommitted})
					rogue.say(protocol.Report{ID: m.ID, Service: own, State: protocol.PartCommitted, Roster: m.Roster()})
				}
			}
			g.crash(2)
			rogue.say(protocol.Ask{ID: m.ID})
			if g.run(time.Second); len(names) > 1 && rogue.told[m.ID] == protocol.Committed {
				t.Errorf("a transaction of %q has committed on the word of %s alone", names, own)
			}

			g.revoke("stolen")
			g.start(2)
			for i := range g.members {
				honest := g.service(i, "new key", own)
				honest.react = func(message protocol.Message) {
					if floors, ok := message.(protocol.Floors); ok {
						honest.say(protocol.Settled(floors))
					}
				}
			}
			g.run(2 * time.Minute)
			if list, kept := g.members[0].lists[m.ID.Epoch]; kept {
				t.Errorf("long after the retention, and though the service has settled, the epoch's list is still kept for %q", list.Services)
			}
		})
	}
}

// Each member bounds what it adds to an epoch by what it has itself. One that has been away has little.
func TestAnotherMemberCannotOverfillAnEpoch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		n     int
		votes protocol.Votes
	}{
		"with many aborts":   {330_000, protocol.Votes{Aborted: 1}},
		"with large commits": {40_000, protocol.Votes{Services: services}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, production)
			g.crash(2)
			e, m := g.client(0, "web").epoch, g.members[0]
			m.onSend = func(message protocol.Message) {
				if _, ok := message.(protocol.Close1b); ok && len(encode(message)) > transport.MaxMessage {
					t.Fatalf("a promise has %d bytes", len(encode(message)))
				}
			}
			for peer := range m.peers {
				for i := range c.n {
					m.Receive(g.now, peer, protocol.Phase2a{ID: g.invent(e), Proposal: protocol.Proposal{Ballot: protocol.Ballot{Round: 1, Owner: 1}, Votes: c.votes}})
					if i%1000 == 0 {
						g.step(0)
					}
				}
				m.Receive(g.now, peer, protocol.Close1a{Epoch: e, Ballot: protocol.Ballot{Round: paxos.ClosingStride, Owner: 1}})
				g.step(0)
			}
			if got := m.Inspect(g.invent(e)).Epoch; got == "closed" {
				t.Fatal("the epoch has closed without one of the members")
			}
			id := g.invent(e)
			g.start(2)
			g.run(5 * time.Second)
			if got := m.Inspect(id).Epoch; got != "closed" || len(m.lists[e].Committed) > paxos.MaxWeight/4 {
				t.Errorf("the epoch is %s, with %d commits", got, len(m.lists[e].Committed))
			}
		})
	}
}

func TestAFullEpochKeepsNoHonestLockWaiting(t *testing.T) {
	t.Parallel()
	released := func(t *testing.T, others int) bool {
		g := newGroup(t, production)
		g.crash(2)
		e, m := g.client(0, "web").epoch, g.members[0]
		for peer := range m.peers { // as that member would, for many credentials
			for range others {
				m.Receive(g.now, peer, protocol.Phase1a{ID: g.invent(e), Ballot: protocol.Ballot{Round: 1, Owner: 1}})
			}
		}
		_, yard := g.store("yard", 0, 1)
		ask := g.askAbout(e, "yard")
		for range 5 {
			yard[0].say(ask)
			yard[1].say(ask)
			g.run(time.Second)
		}
		return yard[0].told[ask.ID] != protocol.Undecided || yard[1].told[ask.ID] != protocol.Undecided
	}
	if !released(t, paxos.MaxWeight*3/4) {
		t.Error("an epoch that is nearly full has no room for a credential that has added nothing")
	}
	t.Run("full", func(t *testing.T) {
		knownbug.Fails(t, "guard-2")
		if !released(t, paxos.MaxWeight) {
			t.Error("a service has no outcome after five seconds with a majority")
		}
	})
}

// A promise that is too long would never arrive, and a record that is too long would stop its acceptor.
func TestTheLargestEpochFitsInAMessageAndInARecord(t *testing.T) {
	t.Parallel()
	in := paxos.NewInstances(nil)
	record := protocol.EpochRecord{Accepted: protocol.Ballot{Round: 1, Owner: 1}}
	for i := range pki.MaxServices {
		record.Services = append(record.Services, fmt.Sprintf("%064d", i))
	}
	record.List.Services = record.Services
	highest := protocol.Ballot{Round: math.MaxUint32, Owner: 1}
	roster := slices.Repeat([]uint32{pki.MaxServices - 1}, 16) // the most that adds no weight
	for i := range paxos.MaxWeight {
		digest := protocol.Digest{byte(i >> 16), byte(i >> 8), byte(i)}
		record.List.Committed = append(record.List.Committed, digest)
		record.Transactions = append(record.Transactions, protocol.TransactionRecord{Digest: digest, Roster: roster,
			Contest: &protocol.Contest{Promised: highest, Accepted: &protocol.Proposal{Ballot: highest, Votes: protocol.Votes{Aborted: math.MaxUint64}}}})
	}
	in.Restore(record)
	if size := len(encode(in.Close1b(record.Epoch))); size > transport.MaxMessage {
		t.Errorf("its promise has %d bytes, and a message at most %d", size, transport.MaxMessage)
	}
	if size := len(encode(in.Record(record.Epoch))); size > wal.MaxRecordBytes {
		t.Errorf("its record has %d bytes, and the log takes %d", size, wal.MaxRecordBytes)
	}
}
