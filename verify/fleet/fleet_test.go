//go:build linux && !race

package main

import (
	"testing"
	"time"
)

// Handshakes cost so much here that these thousand endpoints keep an acceptor as busy as 16,000 would.
func TestAFleetOutlastsARestartAndABlackout(t *testing.T) {
	w := newWorld(shape{acceptors: 3, cores: 8, services: 350, replicas: 2, clients: 300, rate: 200, handshake: 16 * 700 * us})
	if took := w.measure(w.start).took[allReady]; took >= patience {
		t.Fatal("the fleet did not start")
	}
	if got := w.measure(w.restart); len(got.failed) > 0 || len(got.waits) == 0 || got.took[caughtUp] > 5*time.Second {
		t.Errorf("a restart must fail no booking, and be made up for within five seconds: %v", got)
	}

	w.rate *= 20 // so that some locks are held
	w.runFor(50 * ms)
	w.rate /= 20
	got := w.measure(w.blackout)
	if t.Log(got); got.longestLock < outage {
		t.Fatal("no lock was held through the blackout")
	}
	if max(got.took[settled], got.took[clientsBack]) > 5*time.Second {
		t.Error("that is too late")
	}
	if got.took[servicesBack] > got.took[clientsBack]*9/10 {
		t.Error("the services were not let in ahead of the clients")
	}
}
