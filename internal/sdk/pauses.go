package sdk

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// This is a client's and a service's side of package ops/pause.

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

// A pauseListener is a client's machine, which also keeps [Client.pauses] up to date.
type pauseListener struct {
	*steps.Caller
	client  *Client
	notices map[protocol.Peer]pauseNotice
}

type pauseNotice struct {
	protocol.PauseNotice
	until time.Duration
}

func (l pauseListener) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	switch m := m.(type) {
	case protocol.Response:
		if m.Tag == protocol.PauseNoticeTag && m.Service == "" {
			var n protocol.PauseNotice
			if json.Unmarshal(m.Body, &n) == nil && n.Version > l.notices[from].Version {
				l.note(from, n, pauseNoticeLife)
			}
		}
	case protocol.Refusal:
		if last := l.notices[from]; m.Why.Paused() && !l.client.Paused(m.Why.Service) {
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
func (c *Client) Paused(service string) bool {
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
func (c *Client) OutwaitPause(ctx context.Context, since time.Time, service string) bool {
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

// tellWhatIsHeld answers an operator with the id of one part that the store holds for a service, if it holds any.
// The value ends with how many shards the service has at least, or with 0 if the store cannot say.
func (h *Host) tellWhatIsHeld(route steps.Route) {
	ctx, cancel := context.WithTimeout(h.p.ctx, steps.Lease)
	defer cancel()
	var reply steps.Reply
	err := h.p.guard(func() error {
		held, err := h.p.held(ctx)
		if i := slices.IndexFunc(held, func(p protocol.Part) bool { return p.Service == route.Service }); err == nil && i >= 0 {
			id := held[i].ID.Bytes()
			shards, _ := h.p.sharding.checkAtRest(ctx) // the part is objection enough
			reply = steps.Reply{Found: true, Value: binary.AppendUvarint(id[:], uint64(shards))}
		} else if err == nil { // a copy of the disk must have the last commits too
			if err = h.p.cfg.Store.Sync(h.p.ctx); err != nil {
				h.p.syncFailed(err)
				return err
			}
			var shards int
			shards, err = h.p.sharding.checkAtRest(ctx)
			reply.Value = binary.AppendUvarint(nil, uint64(shards))
		}
		return err
	})
	if err == nil && h.p.failovers.counted.Load() {
		err = h.p.failovers.vouch()
	}
	if err != nil {
		reply.Failure = &protocol.Why{Cause: protocol.Failed, Reason: err.Error()}
	}
	h.respond(route, reply.Encode())
}
