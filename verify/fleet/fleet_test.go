//go:build linux && !race

package main

import (
	"reflect"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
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

	w.idle()
	if got := w.measure(func() { w.cutPower(w.members, outage) }); got.took[servicesBack] > got.took[clientsBack]*9/10 {
		t.Errorf("the services were not let in ahead of clients that wait for nothing: %v", got)
	}
}

// The services take three seconds to return.
func TestAReturningAcceptorTakesNoWorkBeforeItsServicesAreBack(t *testing.T) {
	t.Parallel()
	w := newWorld(shape{acceptors: 3, cores: 8, services: 400, replicas: 1, clients: 20, rate: 1000, handshake: 28 * ms, phase: time.Second, sole: true, uniform: true})
	w.measure(w.start)
	w.measure(w.steady)
	if got := w.measure(w.restart); len(got.failed) > 0 || got.messages[reflect.TypeFor[protocol.Refusal]()] > len(got.waits)/100 {
		t.Error(got)
	}
	if got := w.measure(w.steady); got.begunAt[0] < len(got.waits)*9/10 {
		t.Errorf("it has not taken its work back: %v", got)
	}
}

// Handshakes cost so much here that the services take six seconds to return, as they do in scenarios/fleet.toml.
func TestAFleetThatIsSlowToReconnectSettlesInTime(t *testing.T) {
	t.Parallel()
	w := newWorld(shape{acceptors: 3, cores: 8, services: 800, replicas: 1, clients: 100, rate: 3000, handshake: 28 * ms})
	w.measure(w.start)
	got := w.measure(w.blackout)
	if got.longestLock > outage+5*time.Second {
		t.Errorf("the services that held locks were not let in first: %v", got)
	}
	t.Run("its callers are answered too", func(t *testing.T) {
		// Some wait for a service that holds nothing, and any change to what is sent alters when that returns.
		if got.took[settled] > 5*time.Second {
			t.Error(got)
		}
	})
}

// This is a hundredth of 400 services with 30 replicas each and 4,000 clients, at 5,000 bookings a second, on small acceptors.
func TestAQuickReleaseFailsNoBooking(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, phase func(*world)) {
		w := newWorld(shape{acceptors: 3, cores: 4, services: 4, replicas: 30, clients: 40, rate: 50, handshake: 70 * ms, phase: time.Second, scale: 100})
		w.measure(w.start)
		w.runFor(3 * time.Second)
		if got := w.measure(func() { phase(w) }); len(got.failed) > 0 || len(got.waits) == 0 {
			t.Error(got)
		}
	}
	t.Run("control", func(t *testing.T) { play(t, (*world).steady) })
	t.Run("the fleet doubles", func(t *testing.T) {
		knownbug.MayFail(t, "open-40") // any change to what is sent gives the run another course
		play(t, (*world).release)
	})
}
