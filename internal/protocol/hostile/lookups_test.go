package hostile

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// history commits one transaction in each of some short epochs, at member 0.
func (g *group) history(epochs int) (ids []protocol.ID) {
	g.service(0, "yard", "yard").willing()
	client := g.client(0, "web")
	for range epochs {
		ids = append(ids, client.mustCommit(1, "yard"))
	}
	g.run(5 * time.Second)
	return ids
}

var brisk = settings{retention: time.Hour, epochs: acceptor.EpochConfig{Length: 20 * ms, Transactions: 2048, SubmitWindow: 100 * ms, LogRecords: 1 << 30}}

func TestLookupsShareTheArchiveByCredential(t *testing.T) {
	t.Parallel()
	g := newGroup(t, brisk)
	ids := g.history(100)
	flooder, honest, m := g.client(0, "flooder", "nothing"), g.client(0, "web"), g.members[0]
	before := m.reads
	for i := range 50_000 {
		flooder.say(protocol.Ask{ID: g.invent(ids[i%len(ids)].Epoch)})
	}
	honest.say(protocol.Ask{ID: ids[50]})
	if g.step(0); honest.told[ids[50]] != protocol.Committed {
		t.Error("another credential's lookup had to wait")
	}
	if g.run(100 * ms); m.reads-before > 500 {
		t.Errorf("%d lookups in %d epochs read %d lists", 50_000, len(ids), m.reads-before)
	}
	if ignored := m.Status().Rationed.Lookups; len(flooder.told)+int(ignored) != 50_000 || len(flooder.told) < 10_000 {
		t.Errorf("%d were answered, and %d counted as ignored", len(flooder.told), ignored)
	}
	g.wantOffender(0, "flooder")
}

// Two disks are replaced at once, which leaves nothing in their old epochs decidable.
func TestLookupsThatCannotEndLeaveRoomAndEndWithTheirAsker(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	ruined := g.client(2, "web").epoch
	for i := range 2 {
		g.wipe(i)
	}
	for i := range 2 {
		g.start(i)
	}
	g.run(2 * time.Second)
	g.service(2, "yard", "yard").willing()
	rogue := g.service(2, "rogue", "rogue")
	for range 70_000 {
		rogue.say(protocol.Ask{ID: g.invent(ruined)})
	}
	g.run(100 * ms)
	if g.members[2].Status().InFlight == 0 {
		t.Fatal("no lookup is waiting, so this shows nothing")
	}
	g.client(2, "web").mustCommit(100, "yard")
	g.wantOffender(2, "rogue")
	g.revoke("rogue")
	if g.run(7 * time.Second); g.members[2].Status().InFlight > 0 {
		t.Errorf("%d lookups have outlasted their credential", g.members[2].Status().InFlight)
	}
}

func TestInventedIDsStopCostingAnythingWhileTheirEpochIsOpen(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	flooder, m := g.client(0, "flooder", "nothing"), g.members[0]
	e := flooder.epoch
	flood := func(seconds int) (records int) {
		before := len(m.log)
		for range 4 * seconds {
			for range 2000 {
				flooder.say(protocol.Ask{ID: g.invent(e)})
			}
			g.run(250 * ms)
		}
		return len(m.log) - before
	}
	const most = 52_000 // two records for each id, until the epoch is crowded and the flooder has had its share
	first := flood(19)
	if second := flood(1); first < 2000 || first > most || second > 100 || m.Status().InFlight > 0 || m.Inspect(g.invent(e)).Epoch != "open" {
		t.Errorf("two floods wrote %d and %d records, and left %d in flight in an epoch that is %s", first, second, m.Status().InFlight, m.Inspect(g.invent(e)).Epoch)
	}
}
