package transport_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

func TestHangUp(t *testing.T) {
	for _, after := range []time.Duration{ms, 3 * ms, time.Second} { // twice during the handshake
		n := newNetwork(1, netfault.Conditions{Delay: ms})
		n.dialer.Endpoint = transport.NewEndpoint(n.dialer.config, n.dialer)
		call := n.dialer.Dial(n.listener.addr, listenerName)
		if n.run(after); call.Connected() != (after == time.Second) {
			t.Fatalf("after %v, connected is %v", after, call.Connected())
		}
		call.HangUp()
		n.dialer.flushAt = n.now
		n.run(100 * ms)
		n.dialer.onPacket = func([]byte) { t.Fatalf("hung up after %v, and it still sends", after) }
		if n.run(10 * time.Second); call.Connected() || n.dialer.peer != 0 || n.listener.peer != 0 {
			t.Errorf("hung up after %v, and there is still a session", after)
		}
	}
}

func TestBothEndsNameAnUnknownVersion(t *testing.T) {
	n := newNetwork(1, netfault.Conditions{})
	var logs [2]bytes.Buffer
	for i, h := range []*host{n.dialer, n.listener} {
		h.config.Logger = slog.New(slog.NewTextHandler(&logs[i], nil))
		h.onPacket = func(packet []byte) { packet[0] = 3 }
	}
	n.boot()
	n.run(5 * time.Second)
	for _, log := range logs {
		if n.up() || strings.Count(log.String(), "theirs=3 ours=2") != 1 {
			t.Errorf("want no session and one warning, and the log is:\n%s", &log)
		}
	}
}
