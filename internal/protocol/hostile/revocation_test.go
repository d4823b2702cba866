package hostile

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// suspect has one member's link report that another member has fallen silent, or answers again.
func (g *group) suspect(at, whom int, silent bool) {
	for peer, other := range g.members[at].peers {
		if other == g.members[whom] {
			g.members[at].Suspected(g.now, peer, silent)
		}
	}
}

// While member 0 is silent for a moment, a client that may address no real service asks member 1
// about epochs that member 0 has yet to open. Nothing confirms them, so a checkpoint spills them.
func TestEpochsAskedAboutInAdvanceStillTakeTransactions(t *testing.T) {
	t.Parallel()
	const first, count = 256, 8
	g := newGroup(t, brisk)
	g.service(0, "yard", "yard").willing()
	client, rogue := g.client(0, "web"), g.client(1, "rogue", "nothing")
	g.suspect(1, 0, true)
	for n := range uint32(count) {
		rogue.say(g.askAbout(protocol.Epoch{Series: client.epoch.Series, Number: first + n}, "nothing"))
	}
	g.run(20 * ms)
	g.suspect(1, 0, false)
	g.revoke("rogue")
	g.run(2000 * ms)
	for _, m := range g.members {
		m.Checkpoint(g.now)
	}
	if n := len(g.members[0].spilled); n != count {
		t.Fatalf("%d epochs were spilled in advance, and the test needs %d", n, count)
	}
	for client.epoch.Number < first+count {
		client.mustCommit(1, "yard")
	}
}

// An acceptor is away, and the vessel's veto is enough to abort. But a third service says something that leaves
// no value safe to propose.
func TestAFalseReportEndsWithItsRevocation(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]protocol.PartState{"forgotten": protocol.PartForgotten, "committed": protocol.PartCommitted} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, production)
			g.crash(2)
			yard, sessions := g.store("yard", 0, 1)
			ask := g.askAbout(sessions[0].epoch, "rogue", "yard", "vessel")
			yard.held[ask.ID] = protocol.Register{}
			for i := range sessions {
				rogue := g.service(i, "rogue", "rogue")
				rogue.react = func(m protocol.Message) {
					if _, ok := m.(protocol.Inquiry); ok {
						rogue.say(protocol.Report{ID: ask.ID, Service: "rogue", State: lie})
					}
				}
			}
			keepAsking := func(seconds int) {
				for i := range seconds {
					sessions[i%2].say(ask)
					g.run(time.Second)
				}
			}
			keepAsking(10)
			g.store("vessel", 0, 1)
			if keepAsking(10); g.decided[ask.ID] != protocol.Undecided {
				t.Fatal("the lie held nothing up, so this shows nothing")
			}
			g.revoke("rogue")
			if keepAsking(2); g.decided[ask.ID] != protocol.Aborted {
				t.Errorf("2 s after the revocation the transaction is %v", g.decided[ask.ID])
			}
		})
	}
}

// The thief says that the yard has a new store, or that its store has lost something, as the yard itself would say it.
func TestATakenNameComesBackWithTheNextGeneration(t *testing.T) {
	t.Parallel()
	for name, theft := range map[string][]protocol.Message{
		"it claims a later generation": {protocol.Claim{Store: 2, Generation: 2, Confirmed: true}},
		"it disputes the present one":  {protocol.Claim{Store: 2, Generation: 1, Confirmed: true}},
		"it says that the store has lost a mark": {
			protocol.Claim{Store: 1, Generation: 1, Confirmed: true},
			protocol.Post{Version: 1, Own: protocol.StoreMark{Writer: protocol.MarkSeries(3), Count: 1, State: protocol.Serving, Generation: 1 << 60}, Lacks: protocol.MarkSeries(3)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, production)
			var bound protocol.Binding
			g.members[0].onSend = func(m protocol.Message) {
				if b, ok := m.(protocol.Bound); ok {
					bound = b.Binding
				}
			}
			serve := func(generation uint64) {
				yard := g.service(0, "yard", "yard").willing()
				yard.say(protocol.Claim{Store: 1, Generation: generation, Confirmed: true})
				yard.say(protocol.Post{Version: 1, Own: protocol.StoreMark{Writer: protocol.MarkSeries(10 + generation), Count: 1, State: protocol.Serving}})
				g.run(5 * time.Second)
			}
			serve(1)
			thief := g.service(0, "thief", "yard")
			for _, m := range theft {
				thief.say(m)
			}
			g.run(time.Second)
			g.revoke("thief")
			if serve(1); bound.Store == 1 {
				t.Fatal("the revocation has changed which store has the name")
			}
			serve(bound.Generation + 1)
			g.client(0, "web").mustCommit(1, "yard")
		})
	}
}
