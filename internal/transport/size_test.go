package transport_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
)

func TestTunnelsThatDropFragments(t *testing.T) {
	a := newAuthority(t)
	for name, payload := range map[string]int{
		"VXLAN":                               1450 - 28,
		"WireGuard over IPv6":                 1420 - 48,
		"the least that IPv6 allows":          1280 - 48,
		"VXLAN inside a WireGuard of 1,280 B": 1230 - 28,
	} {
		t.Run(name, func(t *testing.T) {
			n := tlsNetwork(t, 1, netfault.Conditions{Loss: 0.05}, a.config(t, "dialer.test"), a.config(t, listenerName))
			n.dialer.maxPayload, n.listener.maxPayload = payload, payload
			n.await(t, "a session", time.Second, n.up)
			l := newLedger(t, n.dialer)
			n.poisson(5000, time.Second, func() { l.send(8 + n.rand.IntN(3000)) })
			n.dialer.sendBulk(l.message(1 << 20))
			n.run(time.Second)
			n.await(t, "delivery", time.Second, l.settled)
		})
	}
}

func TestAPathThatIsNarrowerStillIsNamed(t *testing.T) {
	a := newAuthority(t)
	n := tlsNetwork(t, 1, netfault.Conditions{}, a.config(t, "dialer.test"), a.config(t, listenerName))
	var log bytes.Buffer
	n.dialer.config.Logger, n.dialer.maxPayload = slog.New(slog.NewTextHandler(&log, nil)), 548
	n.boot()
	if n.run(6 * time.Second); n.up() || !strings.Contains(log.String(), "UDP payloads of 1200 bytes") {
		t.Errorf("up is %v, and the log is:\n%s", n.up(), &log)
	}
}
