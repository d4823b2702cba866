// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/host"
	"github.com/keelwright/keelwright/internal/steps"
)

// A restored store that lacks a key may have lost it. That doubt is kept in floors, so it goes wherever the store does, and only
// evidence, an operator or the store's own count of time moves it on; see [loss.Doubt]. Until it is over, a key that the store
// lacks is never simply called free. Clients and commands then ask [Host.fateOf], and nothing else decides.
const (
	doubtedRestore = "the latest restore that has a doubt, of "
	earlierRestore = "the restore before the latest, of "
	listedKeys     = "the latest restore whose lost keys are all listed, of "
	freedKeys      = loss.FreedKeys
)

// doubtOf lasts as long as a key that committed just before a store's restore would have been kept.
func doubtOf(store string, at uint32) countdown {
	return countdown{fmt.Sprintf("the age of the restore of %s at %d", store, at), ofDoubt}
}

// isOver is true of a restore that never was.
func (p *Participant) isOver(ctx context.Context, store string, at uint32) (bool, error) {
	if at == 0 {
		return true, nil
	}
	return p.hasEnded(ctx, &p.restores.Load().countdowns, doubtOf(store, at))
}

// adoptRestore gives a doubt to a restore that an earlier release has noted. That release let keys commit, so an upgrade does not
// stop them. It went by the wall clock and allowed an hour for that, so the doubt ends when it would have there.
func (p *Participant) adoptRestore(ctx context.Context, service string, at uint32) error {
	if has, err := p.hasReached(ctx, doubtedRestore, service, at); has || err != nil {
		return err
	}
	age := max(time.Since(time.Unix(int64(at), 0))-time.Hour, time.Second)
	if err := p.raise(ctx, identity.NamedMark(doubtOf(service, at).name, uint32(age/time.Second)), identity.NamedMark(freedKeys+service, at)); err != nil {
		return err
	}
	return p.raise(ctx, identity.NamedMark(doubtedRestore+service, at))
}

// doubt says how far a service's own doubt has come.
func (p *Participant) doubt(ctx context.Context, service string) (loss.Doubt, error) {
	r, err := p.restoreOf(ctx, service)
	if err != nil {
		return "", err
	} else if over, err := p.isOver(ctx, service, r.At); over || err != nil {
		return loss.Over, err
	} else if r.listed.Load() {
		return loss.Listed, nil
	}
	if listed, err := p.hasReached(ctx, listedKeys, service, r.At); listed || err != nil {
		r.listed.Store(listed && err == nil)
		return loss.Listed, err
	} else if freed, err := p.hasReached(ctx, freedKeys, service, r.At); freed || err != nil {
		return loss.Freed, err
	}
	return loss.Open, nil
}

// vouchForKey follows a read that has found a key free. It returns the stores whose restores may have lost a key that should still
// be kept, which are this one and any that the key's slot may have come through. The client must ask those for the key's fate.
func (h *Host) vouchForKey(ctx context.Context, service string, slot host.OpenSlot) (*steps.Doubt, error) {
	if err := h.p.failovers.vouch(); err != nil {
		return nil, err
	}
	own, err := h.p.restoreOf(ctx, service)
	if err != nil {
		return nil, err
	}
	inherited, err := h.p.sharding.Inherited(ctx, slot)
	if err != nil || own.At == 0 && inherited == nil {
		return nil, err
	}
	whole, self := shard.Split(service)
	var restored []uint8
	for n, at := range inherited.With(self, own.At) {
		if over, err := h.p.isOver(ctx, shard.Name(whole, n), at); err != nil {
			return nil, err
		} else if !over {
			restored = append(restored, uint8(n))
		}
	}
	if restored == nil {
		return nil, nil
	}
	return &steps.Doubt{Restored: restored, Emptied: slot.WasEmptied()}, nil
}

// fateOf says what this store knows of a key that its owner lacks. It may be that owner, or have had the key's slot, or only have
// a copy. The client's name comes with an id, if it is known.
func (h *Host) fateOf(ctx context.Context, service string, c keyCopy) (f steps.Finding, client string, err error) {
	if unchecked := h.p.failovers.awaitCheck(ctx); unchecked != nil {
		return f, "", unchecked
	}
	doubt, err := h.p.doubt(ctx, service) // first, since the list could be saved and closed after we had looked in it
	if err != nil {
		return f, "", err
	}
	for n := 0; ; n++ {
		kept, _, err := h.peek(service, c.listedAt(service, n))
		if err != nil {
			return f, "", err
		} else if len(kept) < len(api.ID{}) {
			break
		}
		part := api.Part{Tx: api.ID(kept), Service: service}
		entry, listed, err := h.readEntry(part)
		if err != nil {
			return f, "", err
		} else if !listed || entry.KeyService != service {
			f, client = steps.Finding{Fate: steps.Copied, ID: part.Tx}, string(kept[len(part.Tx):])
		} else if fate, err := h.fateOfEntry(ctx, service, entry); fate != steps.Free || err != nil {
			return steps.Finding{Fate: fate, ID: part.Tx, Request: entry.Request}, entry.Client, err
		}
	}
	switch {
	case f.Fate == steps.Copied:
		return f, client, nil
	case doubt == loss.Open:
		f.Fate = steps.Doubted
	case doubt == loss.Freed:
		f.Fate = steps.Unlisted
	default:
		f.Fate = steps.Free
	}
	return f, "", h.p.failovers.vouchForDenial()
}

// fateOfEntry is for a key on the list, which unlike a key is kept for good.
func (h *Host) fateOfEntry(ctx context.Context, service string, entry loss.Part) (steps.Fate, error) {
	if over, err := h.hasOutlived(ctx, service, entry); over || err != nil {
		return steps.Free, err
	}
	switch state, err := h.stateOf(api.Part{Tx: entry.ID, Service: service}); state {
	case loss.WasUndone:
		return steps.Free, err
	case loss.WasSettled:
		return steps.Mended, err
	default:
		return steps.Lost, err
	}
}

// hasOutlived reports whether an entry's key would have expired. An earlier release did not say which restore had lost it.
func (h *Host) hasOutlived(ctx context.Context, service string, entry loss.Part) (bool, error) {
	if entry.Restore != 0 {
		return h.p.isOver(ctx, service, entry.Restore)
	}
	r, err := h.p.restoreOf(ctx, service)
	if err != nil {
		return false, err
	} else if length := h.p.lengthOf(doubtOf(service, r.At)); length > 0 && !entry.Time.IsZero() && time.Unix(int64(r.At), 0).Sub(entry.Time)-time.Hour > length {
		return true, nil
	}
	return h.p.isOver(ctx, service, r.At)
}

// judgeCopy takes the id in another store's copy of a key that this one lacks. A copy can outlast its key, so the key is lost
// only if the commit is, and has expired only if the store had that.
func (h *Host) judgeCopy(ctx context.Context, part api.Part) (steps.Fate, error) {
	if err := h.p.failovers.awaitCheck(ctx); err != nil {
		return 0, err
	}
	doubt, err := h.p.doubt(ctx, part.Service)
	if err != nil {
		return 0, err
	}
	if entry, listed, err := h.readEntry(part); err != nil {
		return 0, err
	} else if listed {
		return h.fateOfEntry(ctx, part.Service, entry)
	} else if doubt == loss.Over {
		return steps.Free, nil
	}
	switch fate, err := h.fateOfCommit(ctx, part); {
	case fate == steps.Free && doubt == loss.Open: // a later commit under the same key makes no second copy
		return steps.Doubted, err
	default:
		return fate, err
	}
}

// fateOfCommit is for one that is on no list. If it has left no receipt, only the backup's floor shows whether the store had it.
func (h *Host) fateOfCommit(ctx context.Context, part api.Part) (steps.Fate, error) {
	switch err := h.p.guard(func() error { return h.p.cfg.Store.Confirm(ctx, part) }); {
	case err == nil:
		return steps.Free, nil
	case errors.Is(err, api.ErrLost):
		return steps.Lost, h.p.failovers.vouchForDenial()
	case !errors.Is(err, api.ErrForgotten):
		return 0, err
	}
	r, err := h.p.restoreOf(ctx, part.Service)
	if err != nil {
		return 0, err
	}
	epoch := protocol.IDFromBytes(part.Tx).Epoch
	floor := backupFloor(part.Service, r.At, epoch.Series)
	if noted, err := h.p.hasReached(ctx, floor, "", 1); !noted {
		return steps.Doubted, err
	} else if below, err := h.p.hasReached(ctx, floor, "", epoch.Number+2); !below {
		return steps.Lost, err
	} else if over, err := h.p.isOver(ctx, part.Service, r.earlier); !over {
		return steps.Doubted, err // the backup may have lacked it already
	}
	return steps.Free, nil
}

// tellFate answers [steps.FindCopy]. It gives an id only to a client that the key's own store would have given it to.
func (h *Host) tellFate(q *steps.Query, service string, question []byte) (r steps.Reply, err error) {
	ctx, cancel := context.WithTimeout(h.p.ctx, steps.Lease)
	defer cancel()
	var f steps.Finding
	var owner string
	err = h.p.guard(func() (err error) {
		if id, is := steps.JudgedIn(question); is {
			f.Fate, err = h.judgeCopy(ctx, api.Part{Tx: id, Service: service})
		} else {
			f, owner, err = h.fateOf(ctx, service, question)
		}
		return err
	})
	switch {
	case err != nil:
		return r, err
	case owner != "" && owner != q.Client && !h.p.cfg.SharedKeys:
		return steps.Reply{Found: true}, nil
	case q.Fresh:
		return f.Reply(), nil
	case f.Fate == steps.Doubted: // an earlier release's client knows only an id, a denial and a failure
		return r, errors.New(steps.WhyDoubted(service))
	case f.ID != api.ID{}:
		return steps.Reply{Found: true, Value: f.ID[:]}, nil
	}
	return r, nil
}

// noteListedKeys moves a doubt on if the list has every key that may have been lost: it is closed, has no gap, and says of each part
// whether it had a key, or a repair has. A lost move brought keys that no list has. The cursor is at the first part that falls short.
func (h *Host) noteListedKeys(ctx context.Context, service string, at *listCursor) error {
	r, err := h.p.restoreOf(ctx, service)
	if err != nil || h.notebook() == nil {
		return err
	} else if doubt, err := h.p.doubt(ctx, service); doubt == loss.Listed || doubt == loss.Over || err != nil {
		return err
	} else if closed, err := h.p.hasReached(ctx, closedRestore, service, r.At); !closed {
		return err
	} else if gapped, err := h.p.hasReached(ctx, gappedRestore, service, r.At); gapped || err != nil {
		return err
	} else if over, err := h.p.isOver(ctx, service, r.gapped); !over {
		return err
	}
	short, err := h.seek(service, at, func(entry loss.Part) (bool, error) {
		if entry.Client != "" && entry.Client != shard.Mover {
			return false, nil
		} else if over, err := h.hasOutlived(ctx, service, entry); over || err != nil {
			return false, err
		}
		state, err := h.stateOf(api.Part{Tx: entry.ID, Service: service})
		return state != loss.WasRepaired || entry.Client != "", err
	})
	if short || err != nil {
		return err
	}
	return h.p.raise(ctx, identity.NamedMark(listedKeys+service, r.At))
}

// noteNoKeys is that for a store that keeps no list, on the word of a command whose list was complete and had no key.
func (h *Host) noteNoKeys(ctx context.Context, service string, r restore) error {
	if over, err := h.p.isOver(ctx, service, r.earlier); err != nil {
		return err
	} else if !over {
		if listed, err := h.p.hasReached(ctx, listedKeys, service, r.earlier); !listed {
			return err
		}
	}
	return h.p.raise(ctx, identity.NamedMark(listedKeys+service, r.At))
}
