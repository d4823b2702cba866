// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/host"
	"github.com/keelwright/keelwright/internal/steps"
)

// A store remembers that it has been restored, until its books are whole again. That takes five floors for each service,
// so it asks nothing new of any store, and a later backup has exactly what was true of it. Each is the time of a restore.
const (
	latestRestore = "the latest restore of "
	oldestOpen    = "the oldest restore that is not listed, of "
	closedRestore = "the latest restore that is listed, of "
	gappedRestore = "the latest restore whose list has a gap, of "
	mendedRestore = "the latest restore that is repaired, of "
)

// mendingInterval is how often a restored service looks whether its list has become empty.
const mendingInterval = time.Second

// restores is what a process has read of those floors since its store last passed a check. Before that, another replica may have
// accepted a later loss. A store whose name never had a second generation has none, and is not asked.
type restores struct {
	unmended atomic.Pointer[[]string] // the services whose books are not whole

	mu    sync.Mutex
	known map[string]loss.Restore // with only the times, since the rest changes
}

func (p *Participant) hasReached(ctx context.Context, floor, service string, at uint32) (bool, error) {
	return p.hasMark(ctx, identity.NamedMark(floor+service, at))
}

// readFloor searches for a floor, since a store says only whether a part is below one.
func (p *Participant) readFloor(ctx context.Context, floor, service string) (at uint32, err error) {
	if has, err := p.hasReached(ctx, floor, service, 1); !has {
		return 0, err
	}
	for bit := uint32(1 << 31); bit > 0; bit >>= 1 {
		if has, err := p.hasReached(ctx, floor, service, at|bit); err != nil {
			return 0, err
		} else if has {
			at |= bit
		}
	}
	return at, nil
}

// noteRestore comes before the store is claimed in an operator's word. It notes each word once, since the setting may stay.
func (p *Participant) noteRestore(ctx context.Context, word identity.Word) error {
	noted := identity.NamedMark("the restore of "+p.markOf(word).String(), 1)
	if has, err := p.hasMark(ctx, noted); has || err != nil {
		return err
	}
	var floors []protocol.Epoch
	for _, service := range p.host.Services {
		last, err := p.readFloor(ctx, latestRestore, service)
		if err != nil {
			return err
		}
		closed := last == 0
		if !closed {
			if closed, err = p.hasReached(ctx, closedRestore, service, last); err != nil {
				return err
			}
		}
		now := max(uint32(time.Now().Unix()), last+1)
		if closed {
			floors = append(floors, identity.NamedMark(oldestOpen+service, now))
		}
		floors = append(floors, identity.NamedMark(latestRestore+service, now))
	}
	if err := p.raise(ctx, floors...); err != nil {
		return err
	}
	return p.raise(ctx, noted)
}

// restoreOf may be called once the store has been admitted. A word is noted before that, by whichever replica was given it.
func (p *Participant) restoreOf(ctx context.Context, service string) (r loss.Restore, err error) {
	rs := p.restores.Load()
	if rs == nil {
		return r, nil
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r, known := rs.known[service]; known {
		return r, nil
	} else if rs.known == nil {
		rs.known = map[string]loss.Restore{}
	}
	if r.At, err = p.readFloor(ctx, latestRestore, service); err != nil {
		return r, err
	}
	if r.Since, err = p.readFloor(ctx, oldestOpen, service); err == nil {
		rs.known[service] = r
	}
	return r, err
}

// mayLackKeys returns the stores whose restores may have lost a key that should still be kept.
// Those are this store, and any that the key's slot may have come through.
func (p *Participant) mayLackKeys(ctx context.Context, service string, slot host.OpenSlot) (*steps.Doubt, error) {
	own, err := p.restoreOf(ctx, service)
	if err != nil {
		return nil, err
	}
	inherited, err := p.sharding.Inherited(ctx, slot)
	_, self := shard.Split(service)
	var restored []uint8
	for n, at := range inherited.With(self, own.At) {
		if at > 0 && p.keepsKeysOf(time.Unix(int64(at), 0)) {
			restored = append(restored, uint8(n))
		}
	}
	if restored == nil {
		return nil, err
	}
	return &steps.Doubt{Restored: restored, Emptied: slot.WasEmptied()}, err
}

// keepsKeysOf reports whether a key that committed at some time may not have expired. An hour is for the clocks.
func (p *Participant) keepsKeysOf(t time.Time) bool {
	return time.Since(t)-time.Hour < p.cfg.KeyRetention
}

// beginMending is called in each turn in which the store has passed a check, before any work begins.
func (p *Participant) beginMending() {
	if generation, _ := p.machine.Generation(); generation > 0 {
		rs := new(restores)
		p.restores.Store(rs)
		go p.followMending(rs)
	}
}

// followMending returns once every service's books are whole, or the store has been checked again.
func (p *Participant) followMending(rs *restores) {
	cursors := map[string]*listCursor{}
	for _, service := range p.host.Services {
		cursors[service] = new(listCursor)
	}
	for ; len(cursors) > 0 && p.ctx.Err() == nil && p.restores.Load() == rs; time.Sleep(mendingInterval) {
		var unmended []string
		for service, cursor := range cursors {
			restored, whole := false, false
			err := p.guard(func() (err error) {
				restored, whole, err = p.checkMending(service, cursor)
				return err
			})
			if whole && err == nil {
				delete(cursors, service)
			} else if restored {
				unmended = append(unmended, service)
			}
		}
		rs.unmended.Store(&unmended)
	}
}

func (p *Participant) checkMending(service string, cursor *listCursor) (restored, whole bool, err error) {
	ctx, cancel := context.WithTimeout(p.ctx, time.Minute)
	defer cancel()
	r, err := p.restoreOf(ctx, service)
	if r.At == 0 || err != nil {
		return false, err == nil, err
	}
	if whole, err = p.hasReached(ctx, mendedRestore, service, r.At); whole || err != nil {
		return true, whole, err
	}
	if closed, err := p.hasReached(ctx, closedRestore, service, r.At); !closed {
		return true, false, err
	}
	if left, err := p.host.seekLost(service, cursor); left || err != nil {
		return true, false, err
	}
	return true, true, p.raise(ctx, identity.NamedMark(mendedRestore+service, r.At))
}

// unmendedServices is for the service's reports.
func (p *Participant) unmendedServices() []string {
	if rs := p.restores.Load(); rs != nil {
		if names := rs.unmended.Load(); names != nil {
			return *names
		}
	}
	return nil
}
