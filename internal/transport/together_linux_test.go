package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/internal/transport/alarm"
)

func TestTheFirstShardTakesTurnsOnlyForShardsThatHaveWork(t *testing.T) {
	const shards = 4
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	port, unsplit, err := OpenPort(t.Context(), "127.0.0.1:0", shards, nil)
	if must(err); unsplit != nil {
		notrun.SkipIf(t, fmt.Errorf("this machine cannot share a port: %w", unsplit))
	}
	// These Loops have no goroutines, so that only the test takes their turns.
	var turned []int
	var timers [shards]time.Duration
	loop := func(i int) *Loop { return port.loops[i].Load() }
	for i := range shards {
		l := &Loop{endpoint: NewEndpoint(Config{Listen: true, TLS: new(tls.Config)}, nil), origin: port.origin}
		l.step = func(time.Duration) time.Duration {
			turned = append(turned, i)
			return timers[i]
		}
		l.socket, err = newSocket(port.conns[i])
		must(err)
		defer l.socket.Close()
		l.alarm, err = alarm.New(func() {})
		must(err)
		defer l.alarm.Close()
		l.sender.writer, l.emit, timers[i] = l.socket, l.sender.add, Never
		l.watcher.Store(1) // or it would count as lent
		port.Join(i, l.endpoint)
		port.loops[i].Store(l)
	}
	port.together.on.Store(true)
	expect := func(when string, want ...int) {
		t.Helper()
		turned = nil
		if loop(0).pollOthers(false); !slices.Equal(turned, want) {
			t.Fatalf("%s, shards %v had turns, want %v", when, turned, want)
		}
	}
	expect("at first", 1, 2, 3)
	expect("with nothing to do")

	timers[3], loop(3).alarmOnly = time.Hour, true
	loop(3).Wake()
	expect("after a call", 3)
	expect("before a timer")
	timers[3], loop(0).origin = Never, port.origin.Add(-time.Hour)
	expect("at the timer", 3)
	loop(0).origin = port.origin

	sender, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(loop(0).Addr()))
	must(err)
	defer sender.Close()
	packet := appendHeader(nil, kindData, 1<<32)
	_, err = sender.Write(append(packet, make([]byte, 64)...))
	must(err)
	for giveUp := time.Now().Add(30 * time.Second); port.readable() == 0 && time.Now().Before(giveUp); {
		time.Sleep(time.Millisecond)
	}
	expect("after a packet", port.shardOf(1<<32))
	expect("once that has been read")
}
