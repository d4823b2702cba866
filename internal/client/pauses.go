package client

import (
	"context"
	"maps"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// This is a client's side of package ops/pause.

const (
	// A notice counts for so long, in case its acceptor dies. A refusal counts for a moment, in case no notice comes.
	pauseNoticeLife  = 3 * protocol.PauseNoticeInterval
	pauseRefusalLife = 20 * time.Millisecond
)

// pauses is a snapshot of when each service's latest pause ends, or ended, on the client's clock.
type pauses struct {
	until    map[string]time.Duration
	replaced chan struct{}
}

// A pauseListener is a client's machine, which also keeps [Conn.pauses] up to date.
type pauseListener struct {
	*steps.Caller
	client  *Conn
	notices map[protocol.Peer]pauseNotice
}

type pauseNotice struct {
	protocol.PauseNotice
	until time.Duration
}

func (l pauseListener) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	switch m := m.(type) {
	case protocol.PauseNotice:
		if m.Version > l.notices[from].Version {
			l.note(from, m, pauseNoticeLife)
		}
	case protocol.Refusal:
		if last := l.notices[from]; m.Why.Cause == protocol.Paused && !l.client.Paused(m.Why.Service) {
			last.Services = append(last.Services, shard.Service(m.Why.Service))
			l.note(from, last.PauseNotice, pauseRefusalLife)
		}
	}
	l.Caller.Receive(now, from, m)
}

func (l pauseListener) note(from protocol.Peer, n protocol.PauseNotice, life time.Duration) {
	now, old := l.client.Now(), l.client.pauses.Load()
	l.notices[from] = pauseNotice{n, now + life}
	maps.DeleteFunc(l.notices, func(_ protocol.Peer, n pauseNotice) bool { return n.until <= now })
	next := &pauses{until: map[string]time.Duration{}, replaced: make(chan struct{})}
	if old != nil {
		defer close(old.replaced)
		for name, until := range old.until {
			next.until[name] = min(until, now)
		}
	}
	for _, n := range l.notices {
		for _, name := range n.Services {
			next.until[name] = max(next.until[name], n.until)
		}
	}
	l.client.pauses.Store(next)
}

// Paused reports whether an operator has paused a service.
func (c *Conn) Paused(service string) bool {
	p := c.pauses.Load()
	if p == nil || p.until[shard.Service(service)] <= c.Now() {
		return false
	}
	select {
	case <-c.closed: // the caller must hear of that instead
		return false
	default:
		return true
	}
}

// OutwaitPause reports whether a service has been paused at any time since the given one, and is no longer. It waits for that.
func (c *Conn) OutwaitPause(ctx context.Context, since time.Time, service string) bool {
	service = shard.Service(service)
	for p := c.pauses.Load(); p != nil && p.until[service] > since.Sub(c.origin) && ctx.Err() == nil; p = c.pauses.Load() {
		left := p.until[service] - c.Now()
		if left <= 0 {
			return true
		}
		select {
		case <-p.replaced:
		case <-time.After(left):
		case <-ctx.Done():
		case <-c.closed:
			return false
		}
	}
	return false
}
