// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"encoding/json"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/shard/host"
	"github.com/keelwright/keelwright/internal/steps"
)

// A key goes back in time with its store. So each other service of a keyed transaction commits a copy with its part: the
// key's hash, with the id and the client's name. Nobody reads those until the key's store has a [steps.Doubt].

// A keyCopy is what [steps.CopyOfKey] returns.
type keyCopy []byte

func keyCopyOf(service, key string) keyCopy { return steps.CopyOfKey(service, key) }

// claimAt names the claim, which differs for services that share a store.
func (c keyCopy) claimAt(service string) api.ClaimKey {
	return api.NewClaimKey('c', service, string(c))
}

// keepKeyCopy leaves alone an earlier copy, which has outlasted its key. But one that a repair made for a stated key
// stops the work, since no list had that key, and this may be a retry that looked for copies just before the repair.
func (h *Host) keepKeyCopy(ctx context.Context, work api.Work, part api.Part, client string, c keyCopy) error {
	if len(c) == 0 {
		return nil
	}
	kept, taken, err := work.Claim(ctx, c.claimAt(part.Service), append(part.Tx[:], client...))
	if err != nil || !taken || len(kept) < len(api.ID{}) || h.notebook() == nil {
		return err
	}
	entry, listed, err := h.readEntry(api.Part{Tx: api.ID(kept), Service: part.Service})
	if err == nil && listed && entry.Client == "" {
		return api.Declined("a repair has applied the work of this key")
	}
	return err
}

// readEntry looks for a part on the list of those that were lost.
func (h *Host) readEntry(part api.Part) (entry loss.Part, listed bool, err error) {
	kept, listed, err := h.peek(part.Service, entryKey(part))
	if listed {
		err = json.Unmarshal(kept, &entry)
	}
	return entry, listed, err
}

// readKeyCopy returns the id that a key has committed in, and its client if that is known.
func (h *Host) readKeyCopy(service string, c keyCopy) (id []byte, client string, err error) {
	kept, _, err := h.peek(service, c.claimAt(service))
	if n := len(api.ID{}); len(kept) >= n {
		if expired, err := h.listedKeyHasExpired(api.Part{Tx: api.ID(kept[:n]), Service: service}); !expired {
			return kept[:n], string(kept[n:]), err
		}
	}
	if err == nil {
		err = h.p.failovers.vouchForDenial()
	}
	return nil, "", err
}

// listedKeyHasExpired is for the copy that a list of lost parts has, which like the list is kept for good.
func (h *Host) listedKeyHasExpired(part api.Part) (bool, error) {
	entry, _, err := h.readEntry(part)
	return err == nil && entry.KeyService == part.Service && !entry.Time.IsZero() && !h.p.keepsKeysOf(entry.Time), err
}

// tellKeyCopy gives the id only to a client that the key's own store would have given it to.
func (h *Host) tellKeyCopy(service string, c keyCopy, client string) (steps.Reply, error) {
	id, owner, err := h.readKeyCopy(service, c)
	if err == nil && owner != "" && owner != client && !h.p.cfg.SharedKeys {
		return steps.Reply{Found: true}, nil
	}
	return steps.Reply{Found: id != nil, Value: id}, err
}

// vouchForKey follows a read that has found a key free. It returns what the client is told with that.
func (h *Host) vouchForKey(ctx context.Context, service string, slot host.OpenSlot) (*steps.Doubt, error) {
	if err := h.p.failovers.vouch(); err != nil {
		return nil, err
	}
	return h.p.mayLackKeys(ctx, service, slot)
}
