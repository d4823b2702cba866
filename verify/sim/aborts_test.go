package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// This is the story of the seeds 13064000187 and 13077000011. A coordinator accepts a commit and is cut off, the others
// abort, and a store that keeps no notes discards its part. Everybody restarts, and too few disks are left for another
// ballot.
func TestAStoreThatKeepsNoNotesHearsOfAnAbortAgainWithoutABallot(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, func(p *plan) {
		p.size, p.claims, p.uncounted, p.keys, p.epochs.SubmitWindow = 6, true, true, 250, time.Hour
	})
	w.play(t, func() {
		w.demandNames()
		w.spare(false)
		s, tx := w.stores[0], w.mint(w.clients[0].epochs[0], w.services)
		coordinator := w.acceptors[tx.ID.Epoch.Series.Opener()]
		others := slices.DeleteFunc(slices.Clone(w.acceptors), func(a *acceptor) bool { return a == coordinator })
		cutOff := fault{name: "cut"}
		for _, a := range others {
			cutOff.links = append(cutOff.links, [2]*process{coordinator.process, a.process})
		}
		cutOff.conditions.Cut = true
		rejoin := w.inflict(cutOff, time.Hour)
		w.submitNow(tx)
		w.runFor(20 * ms)
		if len(s.held) != 1 || coordinator.boot.Acceptor.Inspect(tx.ID).Accepted == nil {
			t.Fatalf("the store holds %v, and the coordinator has %+v", s.held, coordinator.boot.Acceptor.Inspect(tx.ID))
		}
		bringBack := w.keepAway(coordinator)
		w.clients[0].end() // or it would have the others commit
		if w.runFor(settleTime); len(s.held) > 0 || len(s.applied) > 0 {
			t.Fatalf("the store holds %v, and has applied %v", s.held, s.applied)
		}

		rejoin()
		bringBack()
		w.spare(true)
		oneMoreIsBack := w.keepAway(others[3])
		w.keepAway(others[4])
		for _, p := range w.processes {
			p.end()
		}
		others[0].comeBackEmpty()
		p, part, doubted := s.replicas[0], protocol.Part{ID: tx.ID, Service: w.services[0]}, false
		for end := w.now + settleTime; w.now < end; w.runFor(100 * us) {
			doubted = doubted || p.machine.Lacks(part)
		}
		if !doubted || p.machine.Lacks(part) {
			t.Fatalf("whether the part was in doubt is %t, and whether it still is is %t", doubted, p.machine.Lacks(part))
		}
		// New work waits for a fourth disk that has the stores' record.
		if oneMoreIsBack(); !w.commitsSoon() {
			t.Errorf("nothing commits, and the service awaits %q", s.replicas[0].machine.Awaits())
		}
	})
}
