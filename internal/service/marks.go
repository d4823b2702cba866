package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// lookWidth is how many parts are looked for at once. A SQL store answers for them all in one inspection.
// A store that counts its failovers is asked about up to maxLookWidth, since an inspection costs it far more than a further part does.
const lookWidth, maxLookWidth = 32, 512

// A marker is a participant's [participant.Marker]. A mark is a floor, so it asks nothing new of a store.
type marker struct{ *Participant }

func (marker) Random() uint64 { return api.RandomTag() }

func (m marker) Look(look participant.Look) {
	m.pool.Go(func() {
		var missing participant.Sight
		err := m.guard(func() (err error) {
			if missing, err = m.look(look); err == nil && (missing.LacksOwn || len(missing.Marks)+len(missing.Parts) > 0) {
				err = m.checkLoss()
			}
			return err
		})
		m.runner.Turn(func(now time.Duration) {
			if err != nil && m.ctx.Err() == nil {
				m.warnings.warn(m.logger, "could not write or read the marks that tell the store from a copy; trying again", "err", err)
			}
			m.machine.Looked(now, missing, err == nil)
		})
	})
}

// checkLoss comes before anything is taken for lost. If our address has come to lead to some other store altogether, the right
// one has lost nothing, and only this process has to stop.
func (p *Participant) checkLoss() error {
	err := p.checkUnexchanged(p.ctx)
	if !errors.Is(err, api.ErrWrongStore) {
		return nil
	}
	p.stopForWrongStore(err)
	return err
}

// twinOf returns the floor that is raised together with a mark. If a store goes back just before a mark is raised, the new count
// hides the loss of the last. So odd and even counts have twins in different series, and it is the twin that is looked for.
func twinOf(mark protocol.Epoch) protocol.Epoch {
	mark.Series ^= 1 + protocol.SeriesID(mark.Number%2)
	return mark
}

func (m marker) look(look participant.Look) (missing participant.Sight, err error) {
	hasOwn := func() (bool, error) {
		if look.Own.Number == 0 {
			return true, nil
		}
		return m.hasMark(m.ctx, twinOf(look.Own))
	}
	if has, err := hasOwn(); !has {
		return participant.Sight{LacksOwn: true}, err
	}
	if err := m.checkUnmovedStore(); err != nil {
		return missing, err
	}
	if look.Held {
		ctx, cancel := context.WithTimeout(m.ctx, time.Minute) // only a review, which adopts parts, waits without end
		defer cancel()
		if missing.Held, err = m.held(ctx); err != nil {
			return missing, err
		}
	}
	if len(look.Raise) > 0 {
		raise := slices.Clone(look.Raise)
		for _, mark := range look.Raise {
			raise = append(raise, twinOf(mark))
		}
		if raise[0].Number == 1 && m.sharding != nil {
			raise = append(raise, splitMark)
		}
		if raise[0].Number == 1 && !m.profile.IsTemporary() {
			if m.isMovingIn() && m.verdicts != nil { // it may be a backup, which this cluster cannot know
				m.verdicts.LossAccepted(m.host.Services, m.tenure.Rank(0), !movesABackup())
			}
			raise = append(raise, m.tenure.Marks()...)
		}
		if err := m.raise(m.ctx, raise...); err != nil {
			return missing, err
		}
		if has, err := hasOwn(); !has {
			return participant.Sight{LacksOwn: true}, err
		}
	}
	lacks, err := m.lacks(len(look.Marks)+len(look.Parts), func(i int) (bool, error) {
		if i < len(look.Marks) {
			return m.hasAnothersMark(look.Marks[i])
		}
		return m.hasOrDiscarded(m.ctx, look.Parts[i-len(look.Marks)])
	})
	for i, lacked := range lacks {
		if lacked && i < len(look.Marks) {
			missing.Marks = append(missing.Marks, look.Marks[i])
		} else if lacked {
			missing.Parts = append(missing.Parts, look.Parts[i-len(look.Marks)])
		}
	}
	return missing, err
}

// hasAnothersMark allows for an earlier release, whose marks have no twins.
func (m marker) hasAnothersMark(mark protocol.Epoch) (bool, error) {
	if has, err := m.hasMark(m.ctx, twinOf(mark)); has || err != nil {
		return has, err
	}
	if has, err := m.hasMark(m.ctx, mark); !has {
		return false, err
	}
	mark.Number++
	hidden, err := m.hasMark(m.ctx, twinOf(mark))
	return !hidden, err
}

func (p *Participant) raise(ctx context.Context, floors ...protocol.Epoch) error {
	err := func() error {
		p.forgetting.Lock()
		defer p.forgetting.Unlock()
		return p.forget(ctx, floors)
	}()
	if err != nil {
		return err
	}
	if err = p.cfg.Store.Sync(p.ctx); err != nil {
		p.syncFailed(err)
	}
	return err
}

// lacks asks n questions of the store, a few at a time.
func (p *Participant) lacks(n int, ask func(int) (has bool, err error)) ([]bool, error) {
	width := lookWidth
	if p.failovers.ownsData() {
		width = 1 // such a store answers from memory, for less than a goroutine costs
	} else if p.failovers.counted.Load() {
		width = maxLookWidth
	}
	lacks, errs := make([]bool, n), make([]error, min(width, n))
	var wg sync.WaitGroup
	for first := range errs {
		wg.Go(func() {
			errs[first] = p.guard(func() (err error) {
				for i := first; i < n && err == nil; i += width {
					var has bool
					has, err = ask(i)
					lacks[i] = !has
				}
				return err
			})
		})
	}
	wg.Wait()
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return nil, errs[i]
	}
	return lacks, nil
}

// hasPart reports whether the store holds a part, has applied it, or has a floor above it. A floor comes later in the store's
// log than any part that it passes, unless another service has raised it, and has noted a loss there.
func (p *Participant) hasPart(ctx context.Context, part protocol.Part) (bool, error) {
	switch err := p.cfg.Store.Confirm(ctx, publicPart(part)); {
	case errors.Is(err, api.ErrForgotten) && !part.ID.Epoch.Series.IsMark():
		lost, err := p.hasMark(ctx, identity.LossMark(part))
		return !lost && err == nil, err
	case err == nil, errors.Is(err, api.ErrForgotten), errors.Is(err, api.ErrConflict) && !part.ID.Epoch.Series.IsMark():
		return true, nil
	case errors.Is(err, api.ErrLost):
		return false, nil
	default:
		return false, err
	}
}

func (p *Participant) hasMark(ctx context.Context, mark protocol.Epoch) (bool, error) {
	return p.hasPart(ctx, p.below(mark))
}

// below returns a part just below a mark, by which a store is asked for that.
func (p *Participant) below(mark protocol.Epoch) protocol.Part {
	mark.Number--
	return protocol.Part{ID: protocol.ID{Epoch: mark}, Service: slices.Min(p.host.Services)}
}

func (m marker) Lacking(what participant.Lack, generation uint64) {
	lacks := "something that this service has written"
	if what.Part != (protocol.Part{}) {
		lacks = fmt.Sprintf("the part of %q in %v, which has committed", what.Part.Service, what.Part.ID)
	}
	so := "so it is a copy, a backup, or a standby that was behind. It has been given no work"
	if what.Served {
		so = "so it has gone back in time while it was being served, or a copy has been served too. Every replica stops"
	}
	m.refuseStore(fmt.Sprintf("it lacks %s, %s. Every replica must open the same, latest data. "+
		"If this store is meant to replace those, and you accept the loss, stop any other and start this one with", lacks, so), generation)
}
