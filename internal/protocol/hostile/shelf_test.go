package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// bloatEpochs has a service fill epochs with aborts whose rosters take 4 KiB each, while member 2 is
// away. It returns the last transaction of each epoch, once they are all spilled.
func (g *group) bloatEpochs(epochs, each int) (ids []protocol.ID) {
	names := []string{"rogue"}
	for len(names) < protocol.MaxServices {
		names = append(names, fmt.Sprintf("%0*d", protocol.MaxNameBytes, len(names)))
	}
	_, rogues := g.store("rogue", 0, 1)
	for i := range epochs {
		e := g.members[0].Status().Notice.Epoch
		var ask protocol.Ask
		for range each {
			ask = g.askAbout(e, names...)
			rogues[i%2].say(ask)
		}
		ids = append(ids, ask.ID)
		g.run(g.epochs.Length)
	}
	g.run(25 * time.Second)
	for _, id := range ids {
		if n := len(g.members[0].spilled[id.Epoch].Transactions); n < each {
			g.Fatalf("an epoch was spilled with %d transactions", n)
		}
	}
	return ids
}

func TestLookupsOfSpilledEpochsWriteLittle(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	ids, rogue, m := g.bloatEpochs(30, 100), g.service(0, "rogue", "rogue"), g.members[0]

	const rounds, interval = 4, 1250 * ms // each epoch has gone back to the shelf by then
	before, written := len(m.log), 0
	for range rounds {
		for _, id := range ids {
			rogue.say(protocol.Ask{ID: id})
		}
		g.run(interval)
	}
	for _, record := range m.log[before:] {
		written += len(record)
	}
	if rate := written / int(rounds*interval/time.Second) >> 20; rate > 8 || len(rogue.told) < len(ids) {
		t.Errorf("lookups wrote %d MiB a second to the log, and %d of %d were answered", rate, len(rogue.told), len(ids))
	}
}

func TestABloatedEpochCostsOthersLittle(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	yard, client := g.service(0, "yard", "yard"), g.client(0, "web")
	var declined protocol.Prepare
	yard.react = func(m protocol.Message) {
		if p, ok := m.(protocol.Prepare); ok {
			declined = p
		}
	}
	client.submit("yard")
	g.run(10 * ms)
	g.members[0].onSend = func(m protocol.Message) { // its "no" comes after the aborts that fill its epoch
		if d, ok := m.(protocol.Decision); ok && d.ID != declined.ID {
			yard.say(protocol.Vote{ID: declined.ID, Service: "yard", Vetoed: true, Cause: protocol.Declined, Reason: "the yard is full"})
			g.members[0].onSend = nil
		}
	}
	ids := g.bloatEpochs(3, 1000)

	var why protocol.Why
	client.react = func(m protocol.Message) {
		if d, ok := m.(protocol.Decision); ok && d.ID == declined.ID {
			why = d.Why
		}
	}
	clear(client.told)
	for _, id := range []protocol.ID{declined.ID, ids[1], ids[2]} {
		client.say(protocol.Ask{ID: id})
	}
	if g.run(500 * ms); len(client.told) != 3 || why.Reason != "the yard is full" {
		t.Errorf("%d of 3 lookups were answered in half a second, and the yard's reason is %q", len(client.told), why.Reason)
	}
}

func TestAnEpochLeavesTheShelfOnceItIsClosed(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	ids := g.bloatEpochs(3, 10)
	g.start(2)
	g.run(5 * time.Second)
	for i, m := range g.members {
		if state := m.Inspect(ids[0]).Epoch; state != "closed" || len(m.spilled) > 0 {
			t.Errorf("at member %d the first epoch is %s, and %d are still on the shelf", i, state, len(m.spilled))
		}
	}
}

func TestAClosingThatLosesAMemberDoesNotPinTheLog(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	m := g.members[0]
	var closing *protocol.Close1a
	m.onSend = func(sent protocol.Message) {
		if request, ok := sent.(protocol.Close1a); ok && closing == nil {
			closing = &request
		}
	}
	for end := g.now + time.Minute; closing == nil; g.step(10 * ms) {
		if g.now > end {
			t.Fatal("no closing began")
		}
	}
	g.crash(2)
	written := uint64(len(m.log))
	g.run(50 * time.Second)
	if _, closed := m.lists[closing.Epoch]; closed {
		t.Fatal("the epoch closed before the crash, so this shows nothing")
	}
	if keepFrom := m.Checkpoint(g.now); keepFrom < written {
		t.Errorf("the log is still kept from record %d, and had %d at the crash", keepFrom, written)
	}
}

// docs/guides/sizing.md allows 0.5 GB for the log, which is about a minute of syncs.
func TestLookupsThatWaitInManyEpochsDoNotPinTheLog(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	m, client := g.members[0], g.client(0, "web")
	const interval, allowed = 5 * time.Second, time.Minute
	var ids []protocol.ID
	var lengths []uint64 // of the log, at each checkpoint
	for range 6 * time.Minute / interval {
		for range interval / time.Second {
			for _, opener := range g.members[:2] {
				ids = append(ids, g.mint(opener.Status().Notice.Epoch, nil, "customs").ID) // which is not running
			}
			for _, id := range ids {
				client.say(protocol.Ask{ID: id})
			}
			g.run(time.Second)
		}
		lengths = append(lengths, uint64(len(m.log)))
		keepFrom := m.Checkpoint(g.now)
		if n := len(lengths) - 1 - int(allowed/interval); n >= 0 && keepFrom < lengths[n] {
			t.Fatalf("with %d epochs in memory, over %v of the log is kept", m.Status().OpenEpochs, allowed)
		}
	}
	if open := m.Status().OpenEpochs; open < 200 {
		t.Fatalf("lookups wait in only %d epochs, so this shows nothing", open)
	}
}
