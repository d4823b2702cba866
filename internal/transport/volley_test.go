package transport_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// A transaction waits for about five exchanges, so its p99 is their 99.8th percentile.
func TestARunOfLossesSeldomCostsMoreThanTwoTimeouts(t *testing.T) {
	n := thrifty(t, netfault.Conditions{Loss: 0.05, LossBurst: 4})
	exchanges(n, 100, 3*time.Second)
	before := n.packets()
	waits := exchanges(n, 100, 200*time.Second)
	slices.Sort(waits)
	if wait := waits[len(waits)*998/1000]; wait > 3500*us {
		t.Errorf("one exchange in 500 took %v", wait)
	}
	if each := float64(n.packets()-before) / float64(len(waits)); each > 4.2 {
		t.Errorf("three messages took %.2f packets", each)
	}
}

func TestASilentPeerGetsVolleysOnlyWhereLossesComeInRuns(t *testing.T) {
	for burst, want := range map[float64]struct{ least, most uint64 }{1: {1, 2}, 4: {5, 8}} {
		n := thrifty(t, netfault.Conditions{Loss: 0.05, LossBurst: burst})
		exchanges(n, 100, 20*time.Second)
		n.dialer.paused = true
		n.listener.send([]byte("prepare"))
		n.run(ms)
		before := n.packets()
		n.await(t, "a probe", 10*ms, func() bool { return n.packets() > before })
		if sent := n.packets() - before; sent < want.least || sent > want.most {
			t.Errorf("with runs of %v, the first probe was %d packets", burst, sent)
		}
	}
}
