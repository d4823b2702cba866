package hostile

import (
	"math"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// In each of these the real vessel votes, and is then away until retention has passed. If its list
// has been dropped by then, it is told "expired" and aborts what the yard has committed.
func TestAStolenKeysClaimEndsWithItsRevocation(t *testing.T) {
	t.Parallel()
	claim := func(g *group, series protocol.SeriesID) {
		for i := range g.members {
			g.service(i, "stolen", "vessel").say(protocol.Settled{Below: []protocol.Epoch{{Series: series, Number: math.MaxUint32}}})
		}
		g.run(10 * ms)
	}
	for name, attack := range map[string]struct {
		before, after func(*group, protocol.SeriesID)
	}{
		// It is not even revoked here, so that only the bound on a claim can help.
		"for epochs to come": {before: func(g *group, s protocol.SeriesID) {
			claim(g, s)
			g.revoke("stolen")
			clear(g.revoked)
		}},
		"for epochs that are closed": {after: func(g *group, s protocol.SeriesID) {
			claim(g, s)
			g.revoke("stolen")
		}},
		"that was saved, and replayed": {after: func(g *group, s protocol.SeriesID) {
			claim(g, s)
			g.revoke("stolen")
			for i, m := range g.members {
				m.Checkpoint(g.now)
				m.sync()
				g.start(i)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, settings{epochs: acceptor.DefaultEpochs, retention: 10 * time.Second})
			client := g.client(0, "web")
			series := client.epoch.Series
			if attack.before != nil {
				attack.before(g, series)
			}
			vessel := g.service(0, "vessel", "vessel").willing()
			id := client.mustCommit(1, "vessel")
			vessel.leave()
			g.run(25 * time.Second)
			if attack.after != nil {
				attack.after(g, series)
			}
			g.run(20 * time.Second)

			vessel = g.service(0, "vessel", "vessel")
			if got := vessel.lookUp(id); got != protocol.Committed {
				t.Fatalf("the vessel is told %v", got)
			}
			vessel.say(protocol.Settled{Below: []protocol.Epoch{{Series: series, Number: id.Epoch.Number + 1}}})
			if g.run(time.Second); vessel.lookUp(id) != protocol.Expired {
				t.Error("the list is kept after the vessel itself has settled it")
			}
		})
	}
}

func TestAServiceThatNeverSettlesLeavesFewGaps(t *testing.T) {
	t.Parallel()
	const epochs = 2000
	g := newGroup(t, settings{retention: time.Second, epochs: acceptor.EpochConfig{Length: 20 * ms, Transactions: 2048, SubmitWindow: 100 * ms, LogRecords: 1 << 30}})
	client, rogue := g.client(0, "web"), g.service(0, "rogue", "rogue").willing()
	for last := client.epoch; last.Number < epochs; g.step(10 * ms) {
		if e := client.epoch; e != last {
			if last = e; e.Number%2 == 0 {
				client.submit("rogue")
			}
		}
	}
	g.run(2 * time.Second)
	if n := g.members[0].mostRanges; n > 80 {
		t.Fatalf("after %d epochs the series is gossiped with %d ranges", epochs, n)
	}
	kept := func() (n int) {
		for _, svc := range g.members[0].Status().Services {
			n += svc.KeptLists
		}
		return n
	}
	if kept() < epochs/2 {
		t.Errorf("the status blames services for %d lists", kept())
	}

	rogue.say(protocol.Settled{Below: []protocol.Epoch{client.epoch}})
	g.run(20 * time.Second)
	for n := range uint32(epochs) {
		if _, ok := g.members[1].lists[protocol.Epoch{Series: client.epoch.Series, Number: n}]; ok || kept() > 0 {
			t.Fatalf("list %d is kept after the service has settled: %v; %d are blamed on it", n, ok, kept())
		}
	}
}

// A service asks about a roster of itself alone in every epoch, says that it holds the part, and never
// settles. Only a submission is refused when it keeps too many lists, so this would have no bound.
func TestAServiceKeepsNoListsWithoutAClient(t *testing.T) {
	t.Parallel()
	s := brisk
	s.retention, s.epochs.SubmitWindow = time.Second, 300*ms
	g := newGroup(t, s)
	rogue, m := g.service(0, "rogue", "rogue"), g.members[0]
	m.onSend = func(m protocol.Message) {
		if p, ok := m.(protocol.Phase1a); ok && !p.Ballot.IsZero() {
			rogue.say(protocol.Report{ID: p.ID, Service: "rogue", State: protocol.PartHeld})
		}
	}
	const asked = 100
	for range asked {
		rogue.say(g.askAbout(m.Status().Notice.Epoch, "rogue"))
		g.run(s.epochs.Length)
	}
	g.run(5 * time.Second)
	if st := m.Status(); st.Aborted != asked {
		t.Errorf("of %d transactions that nobody submitted, %d aborted and %d committed", asked, st.Aborted, st.Committed)
	}
	for _, svc := range m.Status().Services {
		if svc.KeptLists > 0 {
			t.Errorf("%d lists are kept for %s", svc.KeptLists, svc.Name)
		}
	}
}

func TestAFloodOfClaimsIsIgnored(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	rogue := g.service(0, "rogue", services...)
	for range 1000 {
		rogue.say(protocol.Settled{Below: []protocol.Epoch{rogue.epoch}})
	}
	if g.step(0); g.members[0].Status().Rationed.Claims < 900 {
		t.Errorf("%d of 1000 were ignored", g.members[0].Status().Rationed.Claims)
	}
	g.wantOffender(0, "rogue")
}
