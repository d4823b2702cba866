package hostile

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// The acceptors are short of CPU. The vessel asks about transactions that nobody has submitted, and has no part in the
// web's.
func TestAServicesInventedTransactionsShutOutNobodyElse(t *testing.T) {
	t.Parallel()
	const offered = 200
	play := func(t *testing.T, invented int, away ...int) {
		g := newGroup(t, production)
		for _, i := range away {
			g.crash(i)
		}
		g.service(0, "yard", "yard").willing()
		vessel, web := g.service(0, "vessel", "vessel"), g.client(0, "web")
		g.members[0].queueing = 100 * ms
		for range invented {
			vessel.say(g.askAbout(web.epoch, "vessel"))
		}
		g.run(300 * ms)
		web.mustCommit(offered, "yard")
	}
	t.Run("control, it asks about one", func(t *testing.T) { play(t, 1) })
	t.Run("it asks about thousands", func(t *testing.T) { play(t, 2000) })
	t.Run("control, about one while an acceptor is away", func(t *testing.T) { play(t, 1, 2) })
	t.Run("about thousands while an acceptor is away", func(t *testing.T) {
		play(t, 2000, 2)
	})
}

// An acceptor is away, so the vessel may hold all that it asks about. Only the vessel's own new work gives way to that.
func TestAServiceIsBelievedOfAFixedShareOfUnknownParts(t *testing.T) {
	t.Parallel()
	const share, offered = 4 * flow.RestingPerService, 200
	g := newGroup(t, production)
	g.crash(2)
	g.service(0, "yard", "yard").willing()
	vessel, web := g.service(0, "vessel", "vessel"), g.client(0, "web")
	inquiredAbout := map[protocol.ID]bool{}
	vessel.react = func(m protocol.Message) {
		switch m := m.(type) {
		case protocol.Inquiry:
			inquiredAbout[m.ID] = true
			vessel.say(protocol.Report{ID: m.ID, Service: m.Service, State: protocol.PartVetoed})
		case protocol.Prepare:
			vessel.say(protocol.Vote{ID: m.ID, Service: m.Op.Service, Prepared: true})
		}
	}
	g.members[0].queueing = 40 * ms
	for range 3 * share {
		vessel.say(g.askAbout(web.epoch, "vessel"))
	}
	for end := g.now + 4*time.Second; g.now < end; {
		web.mustCommit(1, "yard")
	}
	if n := len(inquiredAbout); n < share || n > share+600 {
		t.Errorf("%d were recovered in four seconds, want its share of %d and about a hundred a second", n, share)
	}
	before := len(web.told)
	for range offered {
		web.submit("vessel")
	}
	if g.run(30 * ms); len(web.told)-before != flow.LeastInFlight {
		t.Errorf("%d of %d new transactions for the vessel were let in", len(web.told)-before, offered)
	}
}
