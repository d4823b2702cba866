// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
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

// listedAt names the claims in which a list has a key. It may have several, since a key can be used again, and be lost again.
func (c keyCopy) listedAt(service string, n int) api.ClaimKey {
	if n == 0 {
		return c.claimAt(service)
	}
	return api.NewLastingKey('c', service, fmt.Sprint(n, " ", string(c)))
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
