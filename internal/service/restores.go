// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// A store remembers that it has been restored, until its books are whole again. That takes a few floors for each service,
// so it asks nothing new of any store, and a later backup has exactly what was true of it. Each is the time of a restore.
const (
	latestRestore = "the latest restore of "
	oldestOpen    = "the oldest restore that is not listed, of "
	closedRestore = "the latest restore that is listed, of "
	gappedRestore = "the latest restore whose list has a gap, of "
	mendedRestore = "the latest restore that is repaired, of "
	// The floors of a backup show what it lacks only since its own last restore, and only to the cluster that gave them.
	lapsedRestore = "the latest restore that can no longer be listed, of "
	// A neighbour's floors say nothing of a service that the store did not serve.
	foreignRestore = "the latest restore to a store that had not served it, of "
)

// mendingInterval is how often a restored service looks whether its list has become empty.
const mendingInterval = time.Second

// restores is what a process has read of those floors since its store last passed a check. Before that, another replica may have
// accepted a later loss.
type restores struct {
	generation uint64                   // in which it passed
	unmended   atomic.Pointer[[]string] // the services whose books are not whole
	released   atomic.Bool              // see [Participant.releaseFloors]
	countdowns countdowns

	mu    sync.Mutex
	known map[string]restore
}

// A restore has only what stays the same until the next.
type restore struct {
	At, Since       uint32 // see [loss.Restore]
	earlier, gapped uint32 // the times of the one before, and of the last whose list had been closed with a gap
	hold            uint32
	listed          *atomic.Bool // once its doubt has been found to be [loss.Listed]
}

func (p *Participant) hasReached(ctx context.Context, floor, service string, at uint32) (bool, error) {
	return p.hasMark(ctx, identity.NamedMark(floor+service, at))
}

func (p *Participant) readFloor(ctx context.Context, floor, service string) (uint32, error) {
	return searchFloor(func(n uint32) (bool, error) { return p.hasReached(ctx, floor, service, n) })
}

// searchFloor finds a floor, of which a store says only whether it has reached some number.
func searchFloor(hasReached func(uint32) (bool, error)) (at uint32, err error) {
	if has, err := hasReached(1); !has {
		return 0, err
	}
	for bit := uint32(1 << 31); bit > 0; bit >>= 1 {
		if has, err := hasReached(at | bit); err != nil {
			return 0, err
		} else if has {
			at |= bit
		}
	}
	return at, nil
}

// noteRestore comes before the store is claimed on an operator's word. It notes each word once, since the setting may stay.
// The strangers are the services that the store is not known to have served.
func (p *Participant) noteRestore(ctx context.Context, word string, strangers ...string) error {
	noted := identity.NamedMark("the restore of "+word, 1)
	if has, err := p.hasMark(ctx, noted); has || err != nil {
		return err
	}
	for _, service := range p.host.Services {
		if err := p.noteRestoreOf(ctx, service, slices.Contains(strangers, service)); err != nil {
			return err
		}
	}
	return p.raise(ctx, noted)
}

// noteRestoreOf raises the floor that announces a restore last, so that whoever finds that finds the rest.
func (p *Participant) noteRestoreOf(ctx context.Context, service string, isStranger bool) error {
	last, err := p.readRestore(ctx, service)
	if err != nil {
		return err
	}
	closed := last.At == 0
	if !closed {
		if closed, err = p.hasReached(ctx, closedRestore, service, last.At); err != nil {
			return err
		}
	}
	held, err := p.holdsFloors(ctx, last.hold)
	if err != nil {
		return err
	}
	now := max(uint32(time.Now().Unix()), last.At+1)
	floors := []protocol.Epoch{identity.NamedMark(doubtedRestore+service, now)}
	if last.At > 0 {
		floors = append(floors, identity.NamedMark(earlierRestore+service, last.At))
	}
	if isStranger {
		floors = append(floors, identity.NamedMark(foreignRestore+service, now))
	}
	if closed {
		floors = append(floors, identity.NamedMark(oldestOpen+service, now))
	} else if !held {
		floors = append(floors, identity.NamedMark(lapsedRestore+service, last.At))
	}
	if err := p.raise(ctx, floors...); err != nil {
		return err
	} else if err := p.beginHold(ctx, service); err != nil {
		return err
	}
	return p.raise(ctx, identity.NamedMark(latestRestore+service, now))
}

// noteMove comes before a store is claimed in another cluster, which knows nothing of the commits that it may have lost.
func (p *Participant) noteMove(ctx context.Context, isBackup bool) error {
	if isBackup {
		if err := p.noteRestore(ctx, fmt.Sprintf("move %d to %s of %q", p.tenure.Joined, p.profile.Cluster, p.host.Services)); err != nil {
			return err
		}
	}
	for _, service := range p.host.Services {
		if at, err := p.readFloor(ctx, latestRestore, service); err != nil {
			return err
		} else if at == 0 {
			continue
		} else if err := p.raise(ctx, identity.NamedMark(lapsedRestore+service, at)); err != nil {
			return err
		}
	}
	return nil
}

func (p *Participant) readRestore(ctx context.Context, service string) (r restore, err error) {
	if r.At, err = p.readFloor(ctx, latestRestore, service); r.At == 0 {
		return r, err
	}
	floors := []string{oldestOpen, earlierRestore, gappedRestore, latestHold}
	values := []*uint32{&r.Since, &r.earlier, &r.gapped, &r.hold}
	if _, err = p.lacks(len(floors), func(i int) (_ bool, err error) {
		*values[i], err = p.readFloor(ctx, floors[i], service)
		return true, err
	}); err != nil {
		return r, err
	}
	r.listed = new(atomic.Bool)
	return r, p.adoptRestore(ctx, service, r.At)
}

// restoreOf may be called once the store has been admitted. A word is noted before that, by whichever replica was given it.
func (p *Participant) restoreOf(ctx context.Context, service string) (r restore, err error) {
	rs := p.restores.Load()
	// Tests share a database, each with a temporary cluster of its own.
	if rs == nil || rs.generation == 0 && p.profile.IsTemporary() {
		return r, nil
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r, known := rs.known[service]; known {
		return r, nil
	} else if rs.known == nil {
		rs.known = map[string]restore{}
		if err := p.noteUnnotedRestore(ctx, rs.generation); err != nil {
			rs.known = nil
			return r, err
		}
	}
	if r, err = p.readRestore(ctx, service); err == nil {
		rs.known[service] = r
	}
	return r, err
}

// noteUnnotedRestore is for a store that 0.1.0 has restored, which left no note. Only a word or a split begins a generation.
func (p *Participant) noteUnnotedRestore(ctx context.Context, generation uint64) error {
	if generation == 0 || p.sharding != nil {
		return nil
	}
	var floors []protocol.Epoch
	now := uint32(time.Now().Unix())
	for _, service := range p.host.Services {
		if noted, err := p.hasReached(ctx, latestRestore, service, 1); noted || err != nil {
			return err
		}
		floors = append(floors, identity.NamedMark(oldestOpen+service, now), identity.NamedMark(latestRestore+service, now))
	}
	return p.raise(ctx, floors...)
}

// beginMending is called in each turn in which the store has passed a check, before any work begins.
func (p *Participant) beginMending() {
	rs := new(restores)
	rs.generation, _ = p.machine.Generation()
	rs.released.Store(rs.generation == 0 && p.profile.IsTemporary())
	p.restores.Store(rs)
	go p.followMending(rs)
}

// A mending is how far a process has read a service's list.
type mending struct {
	lost, unlisted listCursor
	whole          bool
}

// followMending returns once the store has been checked again, or is found to have nothing to do with any restore.
func (p *Participant) followMending(rs *restores) {
	mendings := make([]mending, len(p.host.Services))
	for ; p.ctx.Err() == nil && p.restores.Load() == rs; time.Sleep(mendingInterval) {
		try := func(f func(context.Context) error) { // a store that fails is reported by the reviews
			ctx, cancel := context.WithTimeout(p.ctx, time.Minute)
			defer cancel()
			_ = p.guard(func() error { return f(ctx) })
		}
		if p.failovers.mayBegin.Load() {
			try(func(ctx context.Context) error { return p.advance(ctx, &rs.countdowns) })
			try(func(ctx context.Context) error { return p.releaseFloors(ctx, rs) })
		}
		var unmended []string
		untouched := 0
		for i, service := range p.host.Services {
			try(func(ctx context.Context) error {
				restored, err := p.checkMending(ctx, service, &mendings[i])
				if restored && !mendings[i].whole {
					unmended = append(unmended, service)
				} else if !restored && err == nil {
					untouched++
				}
				return err
			})
		}
		// A shard may yet inherit a doubt.
		if rs.unmended.Store(&unmended); untouched == len(mendings) && rs.released.Load() && p.sharding == nil {
			return
		}
	}
}

// checkMending calls a service's books whole once its list is closed, has nothing left, and holds back no keys.
func (p *Participant) checkMending(ctx context.Context, service string, m *mending) (restored bool, err error) {
	r, err := p.restoreOf(ctx, service)
	if r.At == 0 || err != nil || m.whole {
		return r.At > 0, err
	} else if err := p.host.noteListedKeys(ctx, service, &m.unlisted); err != nil {
		return true, err
	} else if doubt, err := p.doubt(ctx, service); doubt == loss.Open && p.host.store != nil || err != nil {
		return true, err
	}
	if m.whole, err = p.hasReached(ctx, mendedRestore, service, r.At); m.whole || err != nil {
		return true, err
	}
	if closed, err := p.hasReached(ctx, closedRestore, service, r.At); !closed {
		return true, err
	}
	if left, err := p.host.seekLost(service, &m.lost); left || err != nil {
		return true, err
	}
	err = p.raise(ctx, identity.NamedMark(mendedRestore+service, r.At))
	m.whole = err == nil
	return true, err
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
