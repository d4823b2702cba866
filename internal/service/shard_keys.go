// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
)

// An idempotency key's slot comes from the hash that names its first claim, and not from By. So it commits once
// whatever each try is for, and the claims that a service had before it was sharded are in their slots already.

// recordMark follows the slot in the name of a record that a shard keeps, and tells it from a part's result.
const (
	recordMark = "record"
	slotBytes  = 2
)

// keyClaims returns the names of a key's two claims. In a shard they begin alike, and so move together.
func (h *Host) keyClaims(service, key string) (first, record api.ClaimKey) {
	service = shard.Service(service)
	if first, record = api.NewClaimKey('k', service, key), recordKey(service, key); h.p.sharding != nil {
		copy(record[copy(record[:], first[:slotBytes]):], recordMark)
	}
	return first, record
}

// recall returns the record of a key that was committed before the service had shards. The first shard keeps both
// its claims until they expire. It needs no fence, since the slot's owner has said that the key is taken.
func (h *Host) recall(ctx context.Context, work api.Work, service, key, client string) (kept []byte, found bool, err error) {
	owner, found, err := work.Claim(ctx, api.NewClaimKey('k', service, key), nil)
	if !found {
		return nil, false, err
	} else if !h.maySee(client, owner) {
		return nil, false, errAnothersKey
	}
	return work.Claim(ctx, recordKey(service, key), nil)
}

// movesWithSlot is true of both claims of every key, though not of those alone. Results stay with their parts, since
// a record names the shards that have them.
func movesWithSlot(claim shard.Row) bool {
	return len(claim.Key) == len(api.ClaimKey{}) &&
		(len(claim.Value) == 0 || string(claim.Value) == protocol.ShortIDPrefix || // which `keelwright upgrade-store` makes of an empty one
			bytes.HasPrefix(claim.Value, []byte(ownedBy)) || bytes.HasPrefix(claim.Key[slotBytes:], []byte(recordMark)))
}

// exportKeys returns the next claims of some slots' keys, and the cursor for the rest.
func exportKeys(ctx context.Context, tx shard.Tx, slots shard.Range, cursor []byte) (claims []shard.Row, next []byte, err error) {
	const width = 1 << (8 * slotBytes) / shard.Slots
	if len(cursor) == 0 {
		cursor = binary.BigEndian.AppendUint16(nil, uint16(slots.First-1)*width)
	}
	last := bytes.Repeat([]byte{0xff}, len(api.ClaimKey{}))
	binary.BigEndian.PutUint16(last, uint16(slots.Last-1)*width+width-1)
	if claims, err = tx.Claims(ctx, cursor, last); err != nil || len(claims) == 0 {
		return nil, nil, err
	}
	next = claims[len(claims)-1].Key
	return slices.DeleteFunc(claims, func(c shard.Row) bool { return !movesWithSlot(c) }), next, nil
}
