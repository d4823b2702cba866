package sim

import (
	"fmt"
	"testing"
	"time"
)

// unnamedWorld is a group that has been whole, and whose store has yet to start. Its last few members are away.
func unnamedWorld(seed uint64, size, away int) (_ *world, bringBack func()) {
	w := newCalmWorld(seed, func(p *plan) { p.size, p.claims, p.keys = size, true, 250 })
	store := w.stores[0].processes[0]
	store.switchedOff = true
	w.healEverything()
	w.runFor(2 * time.Second)
	bringBack = w.keepAway(w.acceptors[size-away:]...)
	store.switchedOff = false
	w.enforce()
	return w, bringBack
}

func (w *world) keepAway(members ...*acceptor) (bringBack func()) {
	f := fault{name: "kill", kill: true}
	for _, a := range members {
		a.spared, f.processes = false, append(f.processes, a.process)
	}
	end := w.inflict(f, time.Hour)
	return func() {
		for _, a := range members {
			a.spared = true
		}
		end()
	}
}

// commitsSoon reports whether new work commits within P4's time.
func (w *world) commitsSoon() bool {
	since := w.now
	for w.loading = true; w.lastCommit <= since && w.now < since+settleTime; w.runFor(100 * ms) {
		w.burst(1)
	}
	w.loading = false
	return w.lastCommit > since
}

func (a *acceptor) comeBackEmpty() {
	a.end()
	a.markBad()
	a.wipe()
	a.w.enforce()
}

func TestANewStoreWaitsOnlyForAWideQuorumAndOnlyOnce(t *testing.T) {
	for _, story := range []struct {
		size, away, emptied int
		waits               bool
	}{
		{size: 3}, {size: 3, emptied: 1}, {size: 4, away: 1}, {size: 6, away: 2},
		{size: 3, away: 1, waits: true}, {size: 5, away: 1, waits: true},
		{size: 3, away: 1, emptied: 1, waits: true},
		{size: 5, away: 2, emptied: 1, waits: true}, // as in seed 3077000041 at 3970b333
		{size: 4, away: 1, emptied: 1, waits: true}, {size: 6, away: 2, emptied: 2, waits: true},
		{size: 6, away: 1, emptied: 1},
	} {
		t.Run(fmt.Sprintf("%+v", story), func(t *testing.T) {
			t.Parallel()
			w, bringBack := unnamedWorld(1, story.size, story.away)
			w.play(t, func() {
				for _, a := range w.acceptors[:story.emptied] {
					a.comeBackEmpty()
				}
				w.timeWaits()
				p := w.stores[0].replicas[0]
				if w.commitsSoon() == story.waits || p.awaitsItsName() != story.waits || !p.spoke {
					t.Fatalf("last commit %v, finishes: %t, awaits %q", w.lastCommit, p.spoke, p.machine.Awaits())
				}
				if bringBack(); !w.commitsSoon() {
					t.Fatalf("every member is back, and it awaits %q", p.machine.Awaits())
				}
				w.runFor(settleTime)
				w.keepAway(w.acceptors[story.size/2+1:]...)
				p.end()
				if w.enforce(); !w.commitsSoon() {
					t.Fatalf("it has restarted beside a bare majority, and awaits %q", p.machine.Awaits())
				}
			})
		})
	}
}

// The disk has been handed the record by four members, so it counts in the store's check. It has never met the sixth.
func TestANewStoreWaitsThoughANewDiskHasTheRecord(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		w := newCalmWorld(1, func(p *plan) { p.size, p.claims, p.keys = 6, true, 250 })
		w.play(t, func() {
			p := w.stores[0].replicas[0]
			p.switchedOff = true
			w.healEverything()
			w.runFor(2 * time.Second)
			if w.keepAway(w.acceptors[5]); emptied {
				w.acceptors[0].comeBackEmpty()
			}
			w.runFor(2 * time.Second)
			w.keepAway(w.acceptors[4])
			p.switchedOff = false
			w.enforce()
			if w.runFor(3 * time.Second); !p.machine.MayDeny() || p.machine.MayBegin() == emptied {
				t.Errorf("whether a disk is new is %t, and the store awaits %q", emptied, p.machine.Awaits())
			}
		})
	}
}
