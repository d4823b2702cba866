package baselines

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
)

func TestOnlyALateOutcomeIsPingedFor(t *testing.T) {
	u := new(udp)
	u.endpoint = transport.NewEndpoint(transport.Config{TLS: &tls.Config{}}, u)
	coordinator := &udpPeer{network: u, thrifty: true}
	var p pinger
	step := func(now time.Duration, wantPing bool) (next time.Duration) {
		t.Helper()
		next = p.step(now, coordinator)
		if pinged := len(coordinator.batch) > 0; pinged != wantPing || pinged != coordinator.prompt {
			t.Fatalf("at %v, pinged is %v and prompt is %v", now, pinged, coordinator.prompt)
		}
		coordinator.batch, coordinator.prompt = nil, false
		return next
	}

	p.beginWait()
	due := step(time.Second, false)
	step(due-1, false)
	due = step(due, true)
	p.hear()
	due = step(due, false)
	due = step(due, true)
	p.endWait()
	if next := step(due, false); next != transport.Never {
		t.Errorf("with nothing to wait for, a ping is due at %v", next)
	}
}
