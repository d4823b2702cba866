// Safety: a mistake in this file can give a wrong answer.

package sdk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// unfencedParts stands in for the drain of parts that a replica from before the split has prepared, or still may. Those share
// no slot and may have written any. So a process closes no slot until its store has shut such replicas out, and all the
// parts that were held after that have ended, since nothing tells them from a shard's own.
type unfencedParts struct {
	mu       sync.Mutex
	shutting chan error // has the result of an attempt that no order has yet reported
	gaveUpAt time.Time  // when an attempt last reported a conflict
	shut     bool
	listed   bool
	left     []protocol.Part
}

func (u *unfencedParts) drain(ctx context.Context, p *Participant) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	// A part in doubt would make each attempt fail, and the service's other work waits behind an attempt.
	if err := u.ended(ctx, p); err != nil {
		return err
	} else if err := u.shutOutLocked(p); err != nil {
		return err
	}
	return u.ended(ctx, p)
}

func (u *unfencedParts) shutOut(p *Participant) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.shutOutLocked(p)
}

// shutOutWait is how long an order waits for an attempt. That may be waiting for the order's own work, so it must outlive that.
const shutOutWait = 50 * time.Millisecond

// shutOutRest lets the service work between attempts that wait in vain, as they do throughout a dump.
const shutOutRest = 15 * time.Second

var errShuttingOut = errors.New("it is shutting out any replica from before the split")

func (u *unfencedParts) shutOutLocked(p *Participant) error {
	if u.shut || p.sharding.initial.Shard > 0 { // only the first has been a service without shards
		return nil
	}
	if time.Since(u.gaveUpAt) < shutOutRest {
		return errShuttingOut
	} else if u.shutting == nil {
		result := make(chan error, 1)
		u.shutting = result
		go func() { result <- p.guard(func() error { return p.sharding.store.ShutOutReplicas(p.ctx) }) }()
	}
	select {
	case err := <-u.shutting:
		u.shutting, u.shut, u.listed = nil, err == nil, false
		if errors.Is(err, ErrConflict) {
			u.gaveUpAt = time.Now()
		}
		return err
	case <-time.After(shutOutWait):
		return errShuttingOut
	}
}

// ended fails until the parts that were held at its first call have ended.
func (u *unfencedParts) ended(ctx context.Context, p *Participant) error {
	if u.listed && len(u.left) == 0 {
		return nil
	}
	now, err := p.cfg.Store.Held(ctx)
	if err != nil {
		return err
	} else if u.listed {
		now = slices.DeleteFunc(u.left, func(p protocol.Part) bool { return !slices.Contains(now, p) })
	}
	if u.left, u.listed = now, true; len(now) > 0 {
		return fmt.Errorf("%w: transaction %v has not ended; see `keelwright pending`", ErrConflict, now[0].ID)
	}
	return nil
}
