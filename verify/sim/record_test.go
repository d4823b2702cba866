package sim

import (
	"runtime"
	"testing"
	"time"
)

func TestSeedsThatRestoreAStoreBesideAThinRecord(t *testing.T) {
	sum := Sweep(t.Context(), FirstRecordSeed, FirstRecordSeed+11, runtime.GOMAXPROCS(0), nil)
	for _, r := range sum.Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
	for _, name := range []string{recordsThinned, layoutsDelayed, disksWiped, commitsLost} {
		if sum.Counters[name] == 0 {
			t.Errorf("%s never happened, so nothing is known of it", name)
		}
	}
}

// Few seeds leave a backup alone with such a majority, so this arranges one: two members have missed the commits, two
// are emptied, and the last two are away.
func TestABackupGetsNoWorkFromAMajorityThatCannotKnowOfItsLoss(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, func(p *plan) { p.size, p.claims, p.restores, p.thinRecords, p.keys = 6, true, true, true, 250 })
	w.play(t, func() {
		s := w.stores[0]
		w.demandNames()
		bringBackIgnorant := w.keepAway(w.acceptors[:2]...)
		w.runFor(time.Second)
		w.backups = append(w.backups, s.backUp())
		w.commitsSoon()
		w.runFor(100 * ms)
		bringBackKnowing := w.keepAway(w.acceptors[4:]...)
		s.processes[0].spared = false
		w.inflict(w.restore(0), time.Second)
		w.acceptors[2].comeBackEmpty()
		w.acceptors[3].comeBackEmpty()
		bringBackIgnorant()
		if w.runFor(settleTime); !s.lostACommit || !s.replicas[0].spoke {
			t.Fatalf("whether the store has lost a commit is %t, and whether it may finish parts is %t", s.lostACommit, s.replicas[0].spoke)
		}
		bringBackKnowing()
		if w.runFor(settleTime); w.counters[wordsGiven] == 0 {
			t.Error("every member is back, and the backup has not been turned away")
		}
	})
}
