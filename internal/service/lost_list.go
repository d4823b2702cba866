// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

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
	_, settled, err := h.peek(part.Service, settledKey(part))
	if settled {
		return loss.WasSettled, nil
	}
	return loss.Lost, err
}

// seekLost moves a cursor to the next part that is still lost, and reports whether there is one.
func (h *Host) seekLost(service string, at *listCursor) (bool, error) {
	for ; ; at.page, at.entry = at.page+1, 0 {
		parts, err := h.readPage(service, at.page)
		if len(parts) == 0 {
			return false, err
		}
		for ; at.entry < len(parts); at.entry++ {
			if state, err := h.stateOf(api.Part{Tx: parts[at.entry].ID, Service: service}); state == loss.Lost || err != nil {
				return true, err
			}
		}
	}
}

// savePage adds a page, at the given number or the first that is free after it. The service takes nobody's word for a
// loss, since a part that is listed can be applied again.
func (h *Host) savePage(ctx context.Context, service string, n int, parts []loss.Part) error {
	page, err := json.Marshal(parts)
	if err != nil || len(parts) == 0 || len(parts) > loss.MaxParts || len(page) > 2*loss.MaxPartsBytes {
		return fmt.Errorf("%w: a page cannot have %d parts in %d bytes", api.ErrInvalid, len(parts), len(page))
	}
	if n > 0 {
		if before, err := h.readPage(service, n-1); err != nil || len(before) == 0 {
			return errors.Join(err, fmt.Errorf("%w: the list has no page %d", api.ErrInvalid, n-1))
		}
	}
	notes := map[api.ClaimKey][]byte{}
	for _, x := range parts {
		part := api.Part{Tx: x.ID, Service: service}
		if finding, err := h.sift(ctx, part); err != nil || finding == loss.Has {
			return errors.Join(err, fmt.Errorf("%v cannot be listed, since the store may have it", x.ID))
		}
		notes[entryKey(part)], _ = json.Marshal(x) // as the page was
		if x.KeyService == service {
			notes[keyCopyOf(service, string(x.Key)).claimAt(service)] = append(x.ID[:], x.Client...)
		}
	}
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

// settle refuses an id that is not on the list, which is most likely a mistake.
func (h *Host) settle(ctx context.Context, service string, ids []api.ID) error {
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
		notes[settledKey(part)] = []byte(loss.WasSettled)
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
