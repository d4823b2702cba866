package client

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

func (n *queuedLinks) clientOfOne() *Client {
	c := New(1, n, func([]protocol.Epoch) {})
	c.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
	c.Receive(0, 1, protocol.Notice{Version: 1, Serving: true, Epoch: protocol.Epoch{Number: 1}})
	c.Tick(0)
	return c
}

func nthID(i int) protocol.ID { return protocol.ID{Digest: protocol.Digest{byte(i), byte(i >> 8)}} }

func TestBeginIsRefusedWhileTheWindowIsFullJustAfterAnOverload(t *testing.T) {
	c, saved := new(queuedLinks).clientOfOne(), 2*firstWindow
	for i := range saved {
		m := protocol.Submit{ID: nthID(i), Ops: []protocol.Op{{Service: "yard"}}, Again: true}
		c.Start(0, &Call{Submit: m, MaxWait: time.Hour, Done: func(Result) {}})
	}
	if c.Tick(0); c.Backlogged() {
		t.Fatal("a burst is taken for an overload")
	}
	now := longestInLine + flow.RetryInterval
	if c.Tick(now); c.windowOf(0).Waiting.Len() > 0 || !c.Backlogged() {
		t.Fatal("the whole line has bypassed the window, and more may be begun behind it")
	}
	for i := range saved {
		c.Receive(now, 1, protocol.Decision{ID: nthID(i), Outcome: protocol.Committed})
	}
	if c.Tick(now); c.Backlogged() {
		t.Error("all have been answered, and none may be begun")
	}
}

func TestBeginIsNotRefusedForACoordinatorThatAStallHasFilled(t *testing.T) {
	for name, test := range map[string]struct {
		saved      int
		retryAfter time.Duration // is how long the coordinator has been full
		refused    bool
	}{
		"a moment's stall":          {firstWindow / 2, flow.RetryAfterPause, false},
		"a stall with a short line": {firstWindow * 3 / 2, flow.OutageAfter / 2, false},
		"it has stayed full":        {firstWindow / 2, flow.OutageAfter, true},
		"a long line has formed":    {firstWindow * 2, flow.RetryAfterPause, true},
	} {
		c := new(queuedLinks).clientOfOne()
		for i := range test.saved {
			m := protocol.Submit{ID: nthID(i), Ops: []protocol.Op{{Service: "yard"}}, Again: true}
			c.Start(0, &Call{Submit: m, MaxWait: time.Hour, Done: func(Result) {}})
		}
		c.Receive(0, 1, protocol.Refusal{ID: nthID(0), Why: protocol.Why{Cause: protocol.Busy}, RetryAfter: test.retryAfter})
		if c.Tick(0); c.Backlogged() != test.refused {
			t.Errorf("%s: Backlogged is %v", name, c.Backlogged())
		}
	}
}

func TestLookupsThatWerePutOffResumeByDegrees(t *testing.T) {
	const lookups = 10_000
	net := &queuedLinks{stuck: 1}
	c, now := net.clientOfOne(), time.Second
	for i := range lookups {
		c.Start(now, &Call{Submit: protocol.Submit{ID: nthID(i)}, Done: func(Result) {}})
	}
	net.stuck = 0
	for sent := len(net.asked); len(net.asked) < lookups; sent = len(net.asked) {
		for end := now + flow.RetryInterval; now < end; now += time.Millisecond {
			c.Tick(now)
		}
		if more := len(net.asked) - sent; more > 2*sent || now > 3*time.Second {
			t.Fatalf("at %v it has sent %d, and then %d more", now, sent, more)
		}
	}
}
