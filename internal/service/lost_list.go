// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/steps"
)

// A restored store keeps the list of what it lacks, since the acceptors forget that after their retention. The list is claims
// that are kept for good: numbered pages, which are written once, and for each part a copy of its entry under its id.
// No value is empty or names a client, so none moves with a shard's slots.

func pageKey(service string, n int) api.ClaimKey {
	return api.NewLastingKey('p', service, strconv.Itoa(n))
}

// The claims of one lost part. Only a repair's own work makes the second, so the work is applied exactly when that is.
func entryKey(part api.Part) api.ClaimKey {
	return api.NewLastingKey('l', part.Service, string(part.Tx[:]))
}

func repairedKey(part api.Part) api.ClaimKey {
	return api.NewLastingKey('m', part.Service, string(part.Tx[:]))
}

func settledKey(part api.Part) api.ClaimKey {
	return api.NewLastingKey('t', part.Service, string(part.Tx[:]))
}

var errNoNotebook = errors.New("its store cannot keep a list of lost parts: see docs/reference/store-contract.md")

// A listCursor is a place in the list, before which nothing is still lost.
type listCursor struct{ page, entry int }

// peek reads one claim.
func (h *Host) peek(service string, key api.ClaimKey) (value []byte, found bool, err error) {
	r, err := h.read("", service, func(ctx context.Context, work api.Work) ([]byte, bool, error) { return work.Claim(ctx, key, nil) })
	return r.Value, r.Found, err
}

func (h *Host) notebook() api.Notebook {
	notebook, _ := h.store.(api.Notebook)
	return notebook
}

func (h *Host) keepNotes(ctx context.Context, notes map[api.ClaimKey][]byte) error {
	if h.notebook() == nil {
		return errNoNotebook
	} else if len(notes) == 0 {
		return nil
	} else if err := h.notebook().KeepNotes(ctx, notes); err != nil {
		return err
	}
	return h.sync()
}

// readPage returns nothing beyond the last page.
func (h *Host) readPage(service string, n int) (parts []loss.Part, err error) {
	if h.notebook() == nil {
		return nil, nil
	}
	page, found, err := h.peek(service, pageKey(service, n))
	if found {
		err = json.Unmarshal(page, &parts)
	}
	return parts, err
}

// stateOf counts a part whose repair is under way as lost.
func (h *Host) stateOf(part api.Part) (loss.State, error) {
	switch _, repaired, err := h.peek(part.Service, repairedKey(part)); {
	case repaired:
		return loss.WasRepaired, nil
	case err != nil && !errors.Is(err, api.ErrConflict):
		return "", err
	}
	how, settled, err := h.peek(part.Service, settledKey(part))
	if !settled {
		return loss.Lost, err
	} else if loss.State(how) != loss.WasUndone {
		return loss.WasSettled, nil
	}
	// A repair that began before the part was undone may still commit. A later one is declined.
	if _, repaired, err := h.peek(part.Service, repairedKey(part)); repaired {
		return loss.WasRepaired, nil
	} else if errors.Is(err, api.ErrConflict) {
		return loss.Lost, nil
	} else if err != nil {
		return "", err
	}
	return loss.WasUndone, nil
}

// readStates fills in those of a page, a few at a time, since each read takes one of the store's connections.
func (h *Host) readStates(service string, parts []loss.Part) error {
	var reads errgroup.Group
	reads.SetLimit(listReadWidth)
	for i := range parts {
		reads.Go(func() (err error) {
			parts[i].State, err = h.stateOf(api.Part{Tx: parts[i].ID, Service: service})
			return err
		})
	}
	return reads.Wait()
}

// explainMissing takes Confirm's answer about a part that has left no result. The list knows better than a missing receipt.
func (h *Host) explainMissing(part api.Part, missing error) error {
	if rs := h.p.restores.Load(); missing == nil || rs == nil || rs.generation == 0 && h.p.profile.IsTemporary() {
		return missing
	} else if _, listed, err := h.readEntry(part); err != nil || !listed {
		return cmp.Or(err, missing)
	}
	switch state, err := h.stateOf(part); state {
	case loss.Lost, loss.WasUndone:
		return cmp.Or(err, api.ErrLost)
	default: // it must not be made again
		return cmp.Or(err, api.ErrForgotten)
	}
}

// seekLost moves a cursor to the next part that is still lost, and reports whether there is one.
func (h *Host) seekLost(service string, at *listCursor) (bool, error) {
	return h.seek(service, at, func(entry loss.Part) (bool, error) {
		state, err := h.stateOf(api.Part{Tx: entry.ID, Service: service})
		return state == loss.Lost, err
	})
}

func (h *Host) seek(service string, at *listCursor, wanted func(loss.Part) (bool, error)) (bool, error) {
	for ; ; at.page, at.entry = at.page+1, 0 {
		parts, err := h.readPage(service, at.page)
		if len(parts) == 0 {
			return false, err
		}
		for ; at.entry < len(parts); at.entry++ {
			if found, err := wanted(parts[at.entry]); found || err != nil {
				return true, err
			}
		}
	}
}

// savePage adds a page, at the given number or the first that is free after it. The service takes nobody's word for a
// loss, since a part that is listed can be applied again.
func (h *Host) savePage(ctx context.Context, service string, restore uint32, n int, parts []loss.Part) error {
	for i := range parts {
		parts[i].Restore = restore
	}
	page, err := json.Marshal(parts)
	if err != nil || len(parts) == 0 || len(parts) > loss.MaxParts || len(page) > 2*loss.MaxPartsBytes {
		return fmt.Errorf("%w: a page cannot have %d parts in %d bytes", api.ErrInvalid, len(parts), len(page))
	}
	if n > 0 {
		if before, err := h.readPage(service, n-1); err != nil || len(before) == 0 {
			return errors.Join(err, fmt.Errorf("%w: the list has no page %d", api.ErrInvalid, n-1))
		}
	}
	if _, err := h.p.lacks(len(parts), func(i int) (bool, error) { return true, h.proveLost(ctx, api.Part{Tx: parts[i].ID, Service: service}) }); err != nil {
		return err
	}
	notes := map[api.ClaimKey][]byte{}
	for _, x := range parts {
		notes[entryKey(api.Part{Tx: x.ID, Service: service})], _ = json.Marshal(x) // as the page was
	}
	if err := h.keepNotes(ctx, notes); err != nil {
		return err
	} else if err := h.listKeys(ctx, service, parts); err != nil {
		return err
	}
	clear(notes)
	for ; ; n++ {
		key := pageKey(service, n)
		notes[key] = page
		if err := h.keepNotes(ctx, notes); err != nil {
			return err
		} else if kept, _, err := h.peek(service, key); err != nil || bytes.Equal(kept, page) {
			return err
		}
		clear(notes)
	}
}

// proveLost takes only the fence's word, since a receipt can be missing because it has expired. It then vetoes the part, so that
// no late prepare applies it beside its repair while the floors are held.
func (h *Host) proveLost(ctx context.Context, part api.Part) error {
	if finding, err := h.sift(ctx, part); err != nil {
		return err
	} else if finding == loss.Lacks {
		if r, err := h.p.cfg.Store.Recover(ctx, part, api.Register{}); err != nil || r.State == api.PartVetoed {
			return err
		}
	}
	return fmt.Errorf("%v cannot be listed, since the store may have it", part.Tx)
}

// listKeys gives each key of a page the first of its claims that is free. A note leaves alone one that is not, so it reads them back.
func (h *Host) listKeys(ctx context.Context, service string, parts []loss.Part) error {
	left := slices.DeleteFunc(slices.Clone(parts), func(x loss.Part) bool { return x.KeyService != service })
	for n := 0; len(left) > 0; n++ {
		claim := func(x loss.Part) api.ClaimKey { return keyCopyOf(service, string(x.Key)).listedAt(service, n) }
		notes := map[api.ClaimKey][]byte{}
		for _, x := range left {
			notes[claim(x)] = append(x.ID[:], x.Client...)
		}
		if err := h.keepNotes(ctx, notes); err != nil {
			return err
		}
		var reads errgroup.Group
		reads.SetLimit(listReadWidth)
		for i, x := range left {
			reads.Go(func() error {
				kept, _, err := h.peek(service, claim(x))
				if bytes.HasPrefix(kept, x.ID[:]) {
					left[i].Key = nil
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		left = slices.DeleteFunc(left, func(x loss.Part) bool { return x.Key == nil })
	}
	return nil
}

// settle refuses an id that is not on the list, which is most likely a mistake.
func (h *Host) settle(ctx context.Context, service string, ids []api.ID, how loss.State) error {
	if h.notebook() == nil {
		return errNoNotebook
	}
	notes := map[api.ClaimKey][]byte{}
	for _, id := range ids {
		part := api.Part{Tx: id, Service: service}
		if _, listed, err := h.peek(service, entryKey(part)); err != nil {
			return err
		} else if !listed {
			return fmt.Errorf("%w: %v is not on its list of lost parts", api.ErrInvalid, id)
		}
		notes[settledKey(part)] = []byte(how)
	}
	return h.keepNotes(ctx, notes)
}

// sift looks for the part of a transaction that is known to have committed.
func (h *Host) sift(ctx context.Context, part api.Part) (loss.Finding, error) {
	for began := time.Now(); ; time.Sleep(checkPollInterval) {
		switch err := h.p.cfg.Store.Confirm(ctx, part); {
		case err == nil:
			return loss.Has, nil
		case errors.Is(err, api.ErrLost):
			return loss.Lacks, nil
		case errors.Is(err, api.ErrForgotten):
			return loss.NoReceipt, nil
		case !errors.Is(err, api.ErrConflict):
			return 0, err
		case time.Since(began) > steps.Lease: // it is about to be applied, unless the store cannot do that
			return 0, fmt.Errorf("it has yet to apply its part of %v: see `keelwright pending`", part.Tx)
		}
	}
}
