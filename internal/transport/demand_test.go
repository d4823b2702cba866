package transport

import (
	"testing"
	"time"
)

func TestACrowdAtEachWakeUpIsNoShortageOnAnIdleMachine(t *testing.T) {
	now, worked := time.Duration(0), time.Hour
	machine := cpuMonitor{cpuGauges: cpuGauges{func() float64 { return 2 }, func() time.Duration { return worked }}}
	shortAfter := func(d time.Duration, percent time.Duration) (short bool) {
		for end := now + d; now < end; now, worked = now+time.Millisecond, worked+percent*time.Millisecond/100 {
			short = machine.at(now)
		}
		return short
	}
	for range 50 {
		if shortAfter(demandWindow, 25) {
			t.Fatalf("after %v, a machine that is a quarter busy is short of CPU", now)
		}
	}
	if !shortAfter(2*demandWindow, 70) || !shortAfter(5*time.Second, 70) {
		t.Error("a busy machine is not short of CPU")
	}
	if shortAfter(2*useWindow, 25) {
		t.Error("it still is once its load has fallen")
	}
}
