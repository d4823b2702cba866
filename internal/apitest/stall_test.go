package apitest_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/transport"
)

// stall is longer than a busy machine usually keeps a process waiting, and shorter than an outage.
const stall = 350 * time.Millisecond

// A silencer drops all that one process sends, so that it and the acceptors find each other silent.
type silencer struct {
	transport.PacketWriter
	on atomic.Bool
}

func (s *silencer) attach(ctx context.Context) context.Context {
	return transport.WithEnv(ctx, transport.Env{
		Intercept: func(w transport.PacketWriter) transport.PacketWriter { s.PacketWriter = w; return s },
	})
}

func (s *silencer) WritePackets(packets []transport.Packet) {
	if !s.on.Load() {
		s.PacketWriter.WritePackets(packets)
	}
}

func TestAStallOfEveryAcceptorRefusesNothing(t *testing.T) {
	ctx, _ := dial(t)
	p := serve(t, 1, put)
	var s silencer
	client := must(keelwright.Dial(s.attach(ctx), testCluster().Client()))
	defer client.Close()
	early := must(client.Begin(ctx, p.op("begun before")))
	first := must(client.Commit(ctx, p.op("first")))

	s.on.Store(true)
	go client.Lookup(ctx, first) // which tries each acceptor in turn
	impatient, cancel := context.WithCancel(ctx)
	cancel()
	for { // until Begin would have to wait
		if _, err := client.Begin(impatient, p.op("")); err != nil {
			break
		}
		if time.Sleep(time.Millisecond); ctx.Err() != nil {
			t.Fatal("the acceptors never seemed silent")
		}
	}
	time.AfterFunc(stall, func() { s.on.Store(false) })
	told := make(chan error)
	go func() { told <- client.Submit(ctx, early) }()
	_, err := client.Commit(ctx, p.op("begun during"))
	for _, err := range []error{err, <-told} {
		if errors.Is(err, keelwright.ErrRefused) {
			t.Error(err)
		}
	}
}

func TestACallerInAHurryIsRefusedBeforeItsDeadline(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 1, put)
	check(p.stop())
	ctx, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
	defer cancel()
	if _, err := client.Commit(ctx, p.op("nobody is there")); !errors.Is(err, keelwright.ErrRefused) {
		t.Errorf("got %v, want ErrRefused", err)
	}
}
