package hostile

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// The vessel never answers, so whatever the flooder gets in stays in.
func TestOneClientCannotShutOutAnother(t *testing.T) {
	t.Parallel()
	for name, flood := range map[string]struct {
		sessions, each, payload int
		again                   bool
		services                []string // one in each transaction, by turns
		victim                  string
	}{
		"with large payloads":            {sessions: 1, each: 512, payload: protocol.MaxPayloadBytes, services: []string{"vessel"}, victim: "yard"},
		"through many sessions":          {sessions: 400, each: 8, services: services[3:], victim: "yard"},
		"with what claims to be resent":  {sessions: 1, each: 3000, again: true, services: services[3:], victim: "yard"},
		"at a service that both may use": {sessions: 1, each: 1500, again: true, services: []string{"yard"}, victim: "yard"},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, production)
			g.service(0, "silent", services[1:]...)
			yard, honest := g.service(0, "yard", "yard"), g.client(0, "web")
			payload, n := make([]byte, flood.payload), 0
			for range flood.sessions {
				flooder := g.client(0, "flooder", flood.services...)
				for range flood.each {
					m := g.mint(flooder.epoch, payload, flood.services[n%len(flood.services)])
					m.Again, n = flood.again, n+1
					flooder.say(m)
				}
			}
			g.step(0)
			yard.willing()
			honest.mustCommit(200, flood.victim)
		})
	}
}

func TestACredentialThatIsAloneMayHaveEverything(t *testing.T) {
	t.Parallel()
	admitted := func(holders ...string) int {
		g := newGroup(t, production)
		g.service(0, "silent", services...)
		var clients []*visitor
		for _, holder := range holders {
			clients = append(clients, g.client(0, holder))
		}
		for i := range 4000 {
			clients[i%len(clients)].submit(services[i%len(services)])
		}
		g.step(0)
		return g.members[0].Status().InFlight
	}
	if shared, separate := admitted("a", "a", "a", "a"), admitted("a", "b", "c", "d"); shared != separate || shared == 0 || shared == 4000 {
		t.Errorf("four clients got %d in with one credential, and %d with four", shared, separate)
	}
}

// A transaction waits for a slow vote, well within its deadline, while its epoch is flooded.
func TestFloodingAnEpochDoesNotCloseItOnOthers(t *testing.T) {
	t.Parallel()
	for name, flood := range map[string]func(*visitor, protocol.Epoch){
		"with invented ids": func(v *visitor, e protocol.Epoch) { v.say(protocol.Ask{ID: v.at.g.invent(e)}) },
		"with hoarded ids":  func(v *visitor, e protocol.Epoch) { v.say(v.at.g.mint(e, nil, "rogue")) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, production)
			honest, vessel := g.client(0, "web"), g.service(0, "vessel", "vessel")
			early := g.mint(honest.epoch, nil, "vessel")
			id := honest.submit("vessel")
			var flooders []*visitor
			for i := range g.members {
				g.service(i, "rogue", "rogue").willing()
				flooders = append(flooders, g.client(i, "flooder", "rogue"))
			}
			for range 140 {
				for i := range 1200 {
					flood(flooders[i%len(flooders)], id.Epoch)
				}
				g.run(20 * ms)
			}
			vessel.willing().say(protocol.Vote{ID: id, Service: "vessel", Prepared: true})
			honest.say(early)
			g.run(50 * ms)
			if honest.told[id] != protocol.Committed || honest.told[early.ID] != protocol.Committed {
				t.Errorf("one that was under way is %v, and one that was minted before the flood is %v", honest.told[id], honest.told[early.ID])
			}
			g.wantOffender(0, "flooder")
			g.run(25 * time.Second)
			if got := honest.lookUp(id); got != protocol.Committed || g.members[0].Inspect(id).Epoch != "closed" {
				t.Errorf("later it is %v, and its epoch is %s", got, g.members[0].Inspect(id).Epoch)
			}
		})
	}
}

// wantOffender requires that one credential, and no other, has been turned away and counted.
func (g *group) wantOffender(at int, holder string) {
	g.Helper()
	st := g.members[at].Status()
	r := st.Rationed
	if len(st.Offenders) != 1 || st.Offenders[0].Holder != holder || st.Offenders[0].TurnedAway != r.Submissions+r.Recoveries+r.Lookups+r.Reports+r.Claims {
		g.Errorf("the status has %+v and %+v, and should blame %s alone", st.Offenders, r, holder)
	}
}

// While an acceptor is away, a transaction cannot be aborted without one of its services.
func TestTransactionsThatWaitForDeadServicesLeaveRoomForOthers(t *testing.T) {
	g := newGroup(t, production)
	g.crash(2)
	g.service(0, "yard", "yard").willing()
	dead, web := g.service(0, "dead", services[3:7]...), g.client(0, "web")
	for i := range 2000 {
		web.submit(services[3+i%4])
	}
	g.run(10 * ms)
	dead.leave()
	g.run(3 * time.Second)
	web.mustCommit(100, "yard")
	if g.run(10 * time.Second); g.members[0].Status().InFlight > 0 {
		t.Errorf("%d are still pending, though nobody asks about them", g.members[0].Status().InFlight)
	}
}

// The acceptors are short of CPU, so they hold back some of a thousand recoveries.
func TestOnlyItsOwnTransactionsGiveWayToACredentialsLookups(t *testing.T) {
	t.Parallel()
	const offered = 200
	for name, c := range map[string]struct {
		asker  string
		locked bool
		want   int
	}{
		"another's lookups":            {asker: "curious", want: offered},
		"its own lookups":              {asker: "web", want: flow.LeastInFlight},
		"parts that a service has too": {asker: "curious", locked: true, want: flow.LeastInFlight},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, production)
			g.service(0, "yard", "yard").willing()
			vessel, asker, web := g.service(0, "vessel", "vessel"), g.client(0, c.asker), g.client(0, "web")
			g.members[0].queueing = 100 * ms
			for range 1000 {
				ask := g.askAbout(web.epoch, "vessel")
				if asker.say(protocol.Ask{ID: ask.ID}); c.locked {
					vessel.say(ask)
				}
			}
			g.run(300 * ms)
			for range offered {
				web.submit("yard")
			}
			if g.run(50 * ms); len(web.told) != c.want {
				t.Errorf("%d of %d were let in, want %d", len(web.told), offered, c.want)
			}
		})
	}
}

func TestAFloodOfLookupsSlowsDownOnlyBesideAnothersTransactions(t *testing.T) {
	t.Parallel()
	const lookups = 400
	for submitter, slowed := range map[string]bool{"web": true, "curious": false} {
		g := newGroup(t, production)
		g.service(0, "yard", "yard") // which never votes, so the transaction stays in flight
		curious := g.client(0, "curious")
		g.client(0, submitter).submit("yard")
		g.members[0].queueing = 40 * ms
		for range lookups {
			curious.say(protocol.Ask{ID: g.invent(curious.epoch)})
		}
		if g.run(2 * time.Second); len(curious.told) < lookups != slowed {
			t.Errorf("beside a transaction of %s, %d of %d were answered in two seconds", submitter, len(curious.told), lookups)
		}
		g.client(0, submitter).submit("yard")
		if g.run(3 * time.Second); len(curious.told) < lookups {
			t.Errorf("beside a transaction of %s, only %d of %d were answered in five seconds", submitter, len(curious.told), lookups)
		}
	}
}
