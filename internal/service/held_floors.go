// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// A floor passes an epoch only when the store has applied every commit of it, and takes away the fence that shows which those
// were. So a backup has all that is below its floors, and says exactly what it lacks above them, for as long as they do not rise.
// Each restore therefore begins a hold, which ends when its list is closed, or when the acceptors would have no more to list.
// Services that share a store share its floors, so holds are numbered for the whole store, and each process honours them all.
const (
	holdsBegun = "the holds on the floors"
	latestHold = "the latest hold on the floors, of "
)

func hold(n uint32) countdown { return countdown{fmt.Sprint("the age of hold ", n), ofHold} }

// beginHold takes the place of the service's earlier one.
func (p *Participant) beginHold(ctx context.Context, service string) error {
	earlier, err := p.readFloor(ctx, latestHold, service)
	if err != nil {
		return err
	}
	n, err := p.readFloor(ctx, holdsBegun, "")
	if err != nil {
		return err
	} else if err := p.raise(ctx, identity.NamedMark(holdsBegun, n+1), identity.NamedMark(latestHold+service, n+1)); err != nil || earlier == 0 {
		return err
	}
	return p.end(ctx, hold(earlier))
}

// holdsFloors reports whether a service's hold has lasted until now.
func (p *Participant) holdsFloors(ctx context.Context, n uint32) (bool, error) {
	if n == 0 {
		return false, nil
	}
	over, err := p.hasReached(ctx, hold(n).name, "", ended)
	return !over && err == nil, err
}

// releaseFloors lets them rise if every hold has ended.
func (p *Participant) releaseFloors(ctx context.Context, rs *restores) error {
	for n := uint32(1); !rs.released.Load(); n++ {
		if begun, err := p.hasReached(ctx, holdsBegun, "", n); !begun {
			rs.released.Store(err == nil)
			return err
		} else if over, err := p.hasEnded(ctx, &rs.countdowns, hold(n)); !over {
			return err
		}
	}
	return nil
}

// noteHold comes before the protocol's step. A store that has not passed its check may be a backup, whose word is yet to come.
func (p *Participant) noteHold() {
	rs := p.restores.Load()
	p.machine.HoldFloors(rs == nil || !rs.released.Load() || !p.failovers.mayBegin.Load() || !p.machine.MayBegin())
}

// backupFloor names the note of a series' floor in a backup. It has one more than that, so that 0 can be told from no note.
func backupFloor(service string, at uint32, series protocol.SeriesID) string {
	return fmt.Sprintf("the floor of %x in the backup of %s at %d", uint64(series), service, at)
}

// maxGenerationsBack bounds the search for a store's note of a name. An older backup is searched as if it had no floors.
const maxGenerationsBack = 32

// findStrangers returns the services whose names the store has not noted in any generation before one; see [identity.Naming].
// Its floors may all be a neighbour's, so they show none of those services' commits to be there.
func (p *Participant) findStrangers(ctx context.Context, storeID, generation uint64) (strangers []string, _ error) {
	for _, service := range p.host.Services {
		served := false
		for back := uint64(1); back <= min(generation, maxGenerationsBack) && !served; back++ {
			for _, id := range []uint64{storeID, storeID ^ shardedMask} {
				has, err := p.hasMark(ctx, identity.Unnamed.Mark(p.profile.Cluster, service, protocol.StoreID(id), generation-back))
				if err != nil {
					return nil, err
				}
				served = served || has
			}
		}
		if !served {
			strangers = append(strangers, service)
		}
	}
	return strangers, nil
}

// backupFloors returns nothing unless the floors are still the backup's. It notes them, for the time after they have risen.
// A floor that may be a neighbour's counts as 0 and gets no note, so no commit below it is taken to be there, or to be lost.
func (p *Participant) backupFloors(ctx context.Context, service string, r restore, series []protocol.SeriesID) ([]uint32, error) {
	foreign, err := p.hasReached(ctx, foreignRestore, service, max(r.Since, 1))
	if err != nil {
		return nil, err
	}
	floors := make([]uint32, len(series))
	_, err = p.lacks(len(series), func(i int) (_ bool, err error) {
		floors[i], err = searchFloor(func(n uint32) (bool, error) { return p.hasFloor(ctx, protocol.Epoch{Series: series[i], Number: n}) })
		return true, err
	})
	if err != nil {
		return nil, err
	} else if held, err := p.holdsFloors(ctx, r.hold); !held {
		return nil, err
	}
	var notes []protocol.Epoch
	for i, floor := range floors {
		if foreign && floor > 0 {
			floors[i] = 0
		} else {
			notes = append(notes, identity.NamedMark(backupFloor(service, r.At, series[i]), floor+1))
		}
	}
	if notes == nil {
		return floors, nil
	}
	return floors, p.raise(ctx, notes...)
}

// hasFloor asks about a part that no transaction has, just below an epoch.
func (p *Participant) hasFloor(ctx context.Context, floor protocol.Epoch) (bool, error) {
	err := p.cfg.Store.Confirm(ctx, publicPart(p.below(floor)))
	if errors.Is(err, api.ErrForgotten) || errors.Is(err, api.ErrLost) {
		return errors.Is(err, api.ErrForgotten), nil
	} else if err == nil {
		err = errors.New("its Confirm has confirmed a part that was never prepared")
	}
	return false, err
}
