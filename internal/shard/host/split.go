// Safety: a mistake in this file can give a wrong answer.

package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
)

// unfencedParts stands in for the drain of parts that a replica from before the split has prepared, or still may. Those share
// no slot and may have written any. So a process closes no slot until its store has shut such replicas out, and all the
// parts that were held after that have ended, since nothing tells them from a shard's own.
type unfencedParts struct {
	mu       sync.Mutex
	shutting lockingChange
	shut     bool
	listed   bool
	left     []protocol.Part
}

func (u *unfencedParts) drain(ctx context.Context, s *Shard) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	// A part in doubt would make each attempt fail, and the service's other work waits behind an attempt.
	if err := u.ended(ctx, s); err != nil {
		return err
	} else if err := u.shutOutLocked(s); err != nil {
		return err
	}
	return u.ended(ctx, s)
}

func (u *unfencedParts) shutOut(s *Shard) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.shutOutLocked(s)
}

// shutOutWait is how long an order waits for an attempt. That may be waiting for the order's own work, so it must outlive that.
const shutOutWait = 50 * time.Millisecond

var errShuttingOut = errors.New("it is shutting out any replica from before the split")

func (u *unfencedParts) shutOutLocked(s *Shard) error {
	if u.shut || s.initial.Shard > 0 { // only the first has been a service without shards
		return nil
	}
	err := u.shutting.attempt(s, s.store.ShutOutReplicas, shutOutWait, errShuttingOut)
	if err != errShuttingOut {
		u.shut, u.listed = err == nil, false
	}
	return err
}

// A lockingChange is one to a store's tables, which waits for the transactions that use them, while new ones wait behind it.
type lockingChange struct {
	mu       sync.Mutex
	result   chan error // of an attempt that has not been reported
	gaveUpAt time.Time  // when one last reported a conflict
}

// changeRest lets the service work between attempts that wait in vain, as they do throughout a dump.
const changeRest = 15 * time.Second

// attempt returns unfinished if the change has not ended within the wait. It goes on, and a later call reports it.
func (c *lockingChange) attempt(s *Shard, change func(context.Context) error, wait time.Duration, unfinished error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.gaveUpAt) < changeRest {
		return unfinished
	} else if c.result == nil {
		result := make(chan error, 1)
		c.result = result
		go func() { result <- s.server.Guard(func() error { return change(s.running) }) }()
	}
	select {
	case err := <-c.result:
		if c.result = nil; errors.Is(err, api.ErrConflict) {
			c.gaveUpAt = time.Now()
		}
		return err
	case <-time.After(wait):
		return unfinished
	}
}

// ended fails until the parts that were held at its first call have ended.
func (u *unfencedParts) ended(ctx context.Context, s *Shard) error {
	if u.listed && len(u.left) == 0 {
		return nil
	}
	now, err := s.server.Held(ctx)
	if err != nil {
		return err
	} else if u.listed {
		now = slices.DeleteFunc(u.left, func(p protocol.Part) bool { return !slices.Contains(now, p) })
	}
	if u.left, u.listed = now, true; len(now) > 0 {
		return fmt.Errorf("%w: transaction %v has not ended; see `keelwright pending`", api.ErrConflict, now[0].ID)
	}
	return nil
}
