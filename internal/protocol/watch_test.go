package protocol_test

import (
	"maps"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// In these stories a store's tables are put back under its processes. No call fails, and no mark is lost.

func TestALostCommitIsFoundThoughItsTablesWentBackByAMoment(t *testing.T) {
	t.Parallel()
	for lost := range uint32(4) { // the last is the control
		c, data := afterADeath(1)
		n := c.serveVolume(data, 0)
		p := n.Machine.(*participant.Participant)
		c.heal()
		for i := range uint32(3) {
			part := nthPart(i)
			c.offer(c.acceptors[0], n, part)
			p.Prepared(c.now, part, nil)
			p.SyncBegan()
			p.Synced(c.now)
			c.hand(c.acceptors[0], n, protocol.Decision{ID: part.ID, Outcome: protocol.Committed})
			if p.Finished(c.now, part, true); i != lost {
				data[seriesOf(part)] = 1
			}
		}
		c.loses = func(protocol.Message) bool { return true }
		if c.pass(time.Second); n.hasEveryKey() != (lost == 3) {
			t.Errorf("of three commits it lacks number %d, and whether a key is free is %t", lost, n.hasEveryKey())
		}
	}
}

// The replica that made the commit is frozen, or has died unseen, so only the acceptors can tell of it.
func TestALostCommitIsFoundThoughAnotherReplicaAppliedIt(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"control", "lost", "lost after a mark had found it held"} {
		c, data := afterADeath(1)
		n, part := c.serveVolume(data, 0), nthPart(1)
		c.heal()
		c.accept(part, c.acceptors...)
		if data[seriesOf(part)] = 1; story != "lost" {
			n.marker.held = []protocol.Part{part}
			c.run(3 * time.Second)
		}
		if n.marker.held = nil; story != "control" {
			delete(data, seriesOf(part))
		}
		if c.run(2 * time.Second); c.stopsFor(n, part) == (story == "control") {
			t.Errorf("%s: whether the service stops is %t", story, story == "control")
		}
	}
}

// Another replica has discarded the part, whose vote is still listed.
func TestAnotherReplicasAbortHoldsUpNoKey(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(1)
	n := c.serveVolume(data, 0)
	c.heal()
	c.accept(nthPart(1), c.acceptors[0])
	for range 300 {
		if c.run(10 * time.Millisecond); !n.hasEveryKey() {
			t.Fatal("keys wait, with no sign of a loss")
		}
	}
}

// Every acceptor loses power just as the write is confirmed.
func TestABackupIsRefusedOnceAWriteOutsideTransactionsIsOnRecord(t *testing.T) {
	t.Parallel()
	c, data := newContest(1, 1), volume{}
	n := c.serveVolume(data, 0)
	p := n.Machine.(*participant.Participant)
	for range 100 { // far more than a session may otherwise post at once
		write := p.WroteOutside()
		if c.heal(); p.OnRecord() < write {
			t.Fatalf("write %d waits for a timer", write)
		}
	}
	backup, write := maps.Clone(data), p.WroteOutside()
	for synced := 0; p.OnRecord() < write; synced++ {
		if synced > 0 {
			c.acceptors[synced-1].sync()
		}
		for range 100 {
			n.step()
			c.deliver(c.links[c.IntN(len(c.links))], c.IntN(2))
		}
	}
	c.remove(n)
	for _, a := range c.acceptors {
		c.restart(a)
	}
	old := c.serveVolume(backup, 0)
	if c.runAmong(3*time.Second, c.acceptors[1:]); !old.refused {
		t.Error("the backup is not refused")
	}
}

// A whole group has gone, and one member returns. It lists a part that the service has long since discarded.
func TestALostGroupsMemberLeavesNoKeyWaitingInSilence(t *testing.T) {
	t.Parallel()
	for _, voted := range []bool{false, true} {
		c, data := afterADeath(2)
		n, part := c.serveVolume(data, 0), partIn(1, 1)
		c.heal()
		for _, a := range c.acceptors[3:] {
			c.isolate(a)
		}
		if c.acceptors[3].logged(identity.ShownRecord(part)); voted {
			c.accept(part, c.acceptors[3])
		}
		c.runAmong(3*time.Second, c.acceptors[:4])
		if why := n.Machine.(*participant.Participant).Awaits(); n.hasEveryKey() == voted || (why != "") != voted {
			t.Errorf("whether it lists a vote is %t, whether keys are free is %t, and callers are told %q", voted, n.hasEveryKey(), why)
		}
	}
}

// A copy of the store may be beside the other group.
func TestNoWriteIsOnRecordUntilEveryGroupHasCheckedTheStore(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(2)
	p := c.serveVolume(data, 0).Machine.(*participant.Participant)
	write := p.WroteOutside()
	c.runAmong(3*time.Second, c.acceptors[:3])
	early := p.OnRecord()
	if c.heal(); early == write || p.OnRecord() != write {
		t.Errorf("with a group away, %d writes are on record, and then %d", early, p.OnRecord())
	}
}
