package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

func TestASessionEndsOnceOnlySmallPacketsPass(t *testing.T) {
	for _, rate := range []float64{0.001, 10, 1000} {
		for _, end := range []string{"dialer", "listener"} {
			t.Run(fmt.Sprint(end, "/", rate), func(t *testing.T) {
				n := connected(t, 1, netfault.Conditions{})
				h := map[string]*host{"dialer": n.dialer, "listener": n.listener}[end]
				n.run(time.Second)
				h.maxPayload = 1000
				h.send(make([]byte, 2000))
				n.poisson(rate, time.Minute, func() { h.other.send([]byte{1}) })
				n.await(t, "the session to end", 5*time.Second, func() bool { return h.disconnects > 0 })
			})
		}
	}
}

func TestLossOutagesAndAFullPeerAreNotTakenForABlockedPath(t *testing.T) {
	for seed := range uint64(20) {
		n := connected(t, seed, netfault.Conditions{Loss: 0.2})
		account := new(transport.Account)
		n.listener.Charge(n.listener.peer, account)
		n.poisson(20, 15*time.Second, func() { n.dialer.send(make([]byte, 2000)); n.listener.send([]byte{1}) })
		for range 3 {
			n.run(time.Second)
			n.dialer.link.Cut = true
			n.run(2 * time.Second)
			n.dialer.link.Cut = false
		}
		account.Paused = true
		n.run(5 * time.Second)
		if n.dialer.disconnects > 0 {
			t.Errorf("with seed %d the session ended", seed)
		}
	}
}
