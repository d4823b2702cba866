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

// The thief says that the yard has a new store, as an operator would have it say.
func TestATakenNameComesBackWithTheRevocation(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, generation uint64) {
		g := newGroup(t, production)
		honest := protocol.Claim{Store: 1, Generation: 1, Confirmed: true}
		g.service(0, "yard", "yard").willing().say(honest)
		g.run(time.Second)
		g.service(0, "thief", "yard").say(protocol.Claim{Store: 2, Generation: generation, Confirmed: true})
		g.run(time.Second)
		g.revoke("thief")
		g.service(0, "yard", "yard").willing().say(honest)
		g.run(5 * time.Second)
		g.client(0, "web").mustCommit(1, "yard")
	}
	t.Run("control, it claims an old generation", func(t *testing.T) { run(t, 0) })
	t.Run("fault", func(t *testing.T) { run(t, 2) })
	t.Run("it disputes the present one", func(t *testing.T) { run(t, 1) })
}

// The thief posts a mark that no store has. One replica of the yard finds it dead, just as the other finds it alive.
func TestAThiefsMarkDoesNotSetTheRealReplicasAgainstEachOther(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	claim := protocol.Claim{Store: 1, Confirmed: true}
	mark := func(n uint64, state protocol.MarkState) protocol.StoreMark {
		return protocol.StoreMark{Writer: protocol.MarkSeries(n), Count: 1, State: state}
	}
	one, other, thief := g.service(0, "yard", "yard").willing(), g.service(0, "yard", "yard").willing(), g.service(0, "thief", "yard")
	one.say(claim)
	other.say(claim)
	thief.say(claim)
	thief.say(protocol.Post{Version: 1, Own: mark(3, protocol.Serving)})
	g.run(time.Second)
	one.say(protocol.Post{Version: 1, Own: mark(1, protocol.Serving), Others: []protocol.StoreMark{mark(3, protocol.Lost)}})
	other.say(protocol.Post{Version: 1, Own: mark(2, protocol.Serving), Fork: protocol.MarkSeries(3)})
	g.run(time.Second)
	g.revoke("thief")
	g.run(5 * time.Second)
	g.client(0, "web").mustCommit(1, "yard")
}
