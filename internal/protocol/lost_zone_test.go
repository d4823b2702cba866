package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A lostZone is a power cut that takes the last writes of A and D. Some had missed those, and the rest remember.
type lostZone struct {
	*rig
	missed, knowing []string
	restarts        bool // those who missed them were down, and not just cut off
}

// withLostZone plays a story in each way that it can happen. In the control both disks come back whole.
func withLostZone(t *testing.T, story func(z lostZone, cutPower func())) {
	t.Parallel()
	for name, z := range map[string]lostZone{
		"four":                    {missed: []string{"B"}, knowing: []string{"C"}},
		"six":                     {missed: []string{"B", "E"}, knowing: []string{"C", "F"}},
		"six, with four restarts": {missed: []string{"B", "E"}, knowing: []string{"C", "F"}, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			withControl(t, "the disks are whole", func(t *testing.T, isControl bool) {
				z := z
				z.rig = startRig(t, rigSetup{members: 2 + 2*len(z.missed)})
				for _, name := range []string{"A", "D"} {
					z.process(name).backup = z.process(name).log.clone()
				}
				story(z, func() { z.cutPower(!isControl) })
			})
		})
	}
}

func (z lostZone) leave() {
	if z.restarts {
		z.down(z.missed...)
	}
	for _, name := range z.missed {
		z.isolate(name)
	}
}

// cutPower also brings back those who had left, and cuts off those who remember.
func (z lostZone) cutPower(losesWrites bool) {
	z.down("A", "D")
	z.lose()
	clear(z.cuts)
	for _, name := range z.knowing {
		z.isolate(name)
	}
	for _, name := range []string{"A", "D"} {
		if p := z.process(name); losesWrites {
			p.log = p.backup
		}
		z.up(name)
	}
	if z.restarts {
		z.up(z.missed...)
	}
}

func (r *rig) stopService(name string) {
	r.process(name).store.disk = r.process(name).store.memory.clone()
	r.down(name)
}

// commitUnheardBy has t1 committed without those who have left.
func (z lostZone) commitUnheardBy(services string) {
	z.leave()
	z.delay(services, "Decision")
	z.submit("C")
	z.require("client is told t1 committed")
}

// abortBehindB has t1 aborted without B, which had every vote and has accepted the commit.
func (z lostZone) abortBehindB(unheardBy string) {
	z.delay("A C D E F", "Phase2a")
	z.submit("B")
	z.leave()
	z.down("client")
	z.lose()
	z.delay(unheardBy, "Decision")
	z.up("client")
	z.lookUp()
	z.requireAbortTold()
}

func TestALostZoneDoesNotOutvoteThoseWhoRemember(t *testing.T) {
	withLostZone(t, func(z lostZone, cutPower func()) {
		z.commitUnheardBy("port")
		z.stopService("vessel")
		cutPower()
		z.run(20 * time.Second)
		z.requireOneOutcome()
		z.up("vessel")
		z.run(5 * time.Second)
		z.require("port applies t1")
	})
}

// No service is there to speak for the commit until long after the epoch was due to close.
func TestALostZoneKeepsACommitThatOnlyItsClientKnows(t *testing.T) {
	withLostZone(t, func(z lostZone, cutPower func()) {
		z.commitUnheardBy("port vessel")
		z.stopService("port")
		z.stopService("vessel")
		cutPower()
		z.lookUp()
		z.run(20 * time.Second)
		z.up("port", "vessel")
		z.run(5 * time.Second)
		z.requireOneOutcome()
		z.require("port applies t1", "vessel applies t1")
	})
}

func TestALostZoneRevivesNoCommitThatWasOutbid(t *testing.T) {
	withLostZone(t, func(z lostZone, cutPower func()) {
		z.abortBehindB("port")
		z.require("vessel discards t1")
		cutPower()
		z.run(20 * time.Second)
		z.requireOneOutcome()
	})
}

// Only the client and those who remember know of the abort. They are back before the services are asked.
func TestALostZoneWaitsAMomentForThoseWhoRemember(t *testing.T) {
	withLostZone(t, func(z lostZone, cutPower func()) {
		z.abortBehindB("port vessel")
		cutPower()
		z.run(900 * time.Millisecond)
		z.heal()
		z.run(5 * time.Second)
		z.requireOneOutcome()
	})
}

// The same, but they stay away. Those who answer look just as they would if the commit had been told.
func TestALostZoneKeepsAnAbortThatOnlyItsClientKnows(t *testing.T) {
	withOpenBug(t, "core-8", "the disks are whole", func(t *testing.T, isControl bool) {
		z := lostZone{rig: startRig(t, six), missed: []string{"B", "E"}, knowing: []string{"C", "F"}}
		z.backUp()
		z.process("D").backup = z.process("D").log.clone()
		z.abortBehindB("port vessel")
		z.cutPower(!isControl)
		z.run(5 * time.Second)
		z.requireOneOutcome()
	})
}

// outbidAClosing has only C accept the epoch's list, which leaves t1 out, and the services commit after the power cut.
func (z lostZone) outbidAClosing(id protocol.ID, cutPower func()) {
	z.delay("A C D F", "Phase1a")
	z.delay("A D F", "Close2a")
	z.down("client")
	for z.process("C").acceptor().Inspect(id).Accepted == nil && z.now < time.Minute {
		z.run(100 * time.Millisecond)
	}
	if z.process("C").acceptor().Inspect(id).Accepted == nil {
		z.t.Fatal("C has accepted no list")
	}
	cutPower()
	z.delay("port", "Decision")
	z.run(5 * time.Second)
	z.require("vessel applies t1")
	z.down("port", "B") // whose memory would give the outcome away
	z.up("B")
	z.lose()
	z.heal()
	z.run(20 * time.Second)
	z.up("port", "client")
	z.lookUp()
	z.requireOneOutcome()
}

// The list has a far higher ballot than the others recall.
func TestTheServicesOutbidWhatALostZoneHadPromised(t *testing.T) {
	withLostZone(t, func(z lostZone, cutPower func()) {
		z.leave()
		z.delay("A B C D E F", "Vote Ask")
		z.outbidAClosing(z.submit("C"), cutPower)
	})
}

// B and E have restarted before, so the list's ballot is above one in which the services were to stand in.
func TestTheServicesOutbidWhatALostZoneHadPromisedAfterEarlierRestarts(t *testing.T) {
	withControl(t, "the disks are whole", func(t *testing.T, isControl bool) {
		z := lostZone{rig: startRig(t, six), missed: []string{"B", "E"}, knowing: []string{"C", "F"}}
		z.backUp()
		z.process("D").backup = z.process("D").log.clone()
		z.isolate("A")
		z.isolate("D")
		z.delay("A B C D E F", "Vote Ask Report")
		id := z.submit("C")
		z.down("B", "E")
		z.up("B", "E")
		z.run(5 * time.Second)
		clear(z.cuts)
		z.leave()
		z.outbidAClosing(id, func() { z.cutPower(!isControl) })
	})
}

// A, B and C lose their writes, and E had missed the commit. Only F remembers, and five answer without it.
func TestThreeOldDisksOfSixAbortNothingThatAServiceHasApplied(t *testing.T) {
	withControl(t, "C's is whole", func(t *testing.T, isControl bool) {
		r := startRig(t, six)
		old := []string{"A", "B", "C"}
		for _, name := range old {
			r.process(name).backup = r.process(name).log.clone()
		}
		r.isolate("D")
		r.isolate("E")
		r.delay("port", "Decision")
		r.submit("F")
		r.require("vessel applies t1")
		r.stopService("vessel")
		r.down(old...)
		r.lose()
		clear(r.cuts)
		r.isolate("F")
		for _, name := range old {
			if p := r.process(name); name != "C" || !isControl {
				p.log = p.backup
			}
		}
		r.up(old...)
		r.run(20 * time.Second)
		r.requireOneOutcome()
	})
}

// The price, with every disk whole: one zone restarts while another is down, and so is a service. C2 replaces C.
func TestAZoneThatRestartsBesideADeadOneWaitsForAServiceOrAMember(t *testing.T) {
	t.Parallel()
	for _, returns := range []string{"vessel", "C", "C2"} {
		t.Run(returns, func(t *testing.T) {
			r := startRig(t, six)
			r.delay("A B C D E F", "Phase2b")
			r.submit("C")
			r.down("A", "C", "D", "F", "vessel")
			r.lose()
			r.up("A", "D")
			r.requireWaitUntil(func() { r.up(returns) }, "port applies t1")
		})
	}
}

// C remembered the abort, and comes back empty while F is away. That is a third bad disk, and one too many.
func TestALostZoneRevivesNoCommitBesideAnEmptiedDisk(t *testing.T) {
	withOpenBug(t, "core-7002", "the zone's disks are whole", func(t *testing.T, isControl bool) {
		z := lostZone{rig: startRig(t, six), missed: []string{"B", "E"}, knowing: []string{"C", "F"}}
		z.backUp()
		z.process("D").backup = z.process("D").log.clone()
		z.abortBehindB("port")
		z.require("vessel discards t1")
		z.cutPower(!isControl)
		z.down("C")
		z.lose()
		clear(z.cuts)
		z.isolate("F")
		z.wipe("C")
		z.up("C")
		z.run(20 * time.Second)
		z.requireOneOutcome()
	})
}
