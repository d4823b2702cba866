// Safety: a mistake in this file can give a wrong answer.

package host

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

// movesWithSlot is true of both claims of every key, though not of those alone. Results stay with their parts, since
// a record names the shards that have them.
func movesWithSlot(claim shard.Row) bool {
	return len(claim.Key) == len(api.ClaimKey{}) &&
		(len(claim.Value) == 0 || string(claim.Value) == protocol.ShortIDPrefix || // which `keelwright upgrade-store` makes of an empty one
			bytes.HasPrefix(claim.Value, []byte(api.OwnedBy)) || bytes.HasPrefix(claim.Key[slotBytes:], []byte(recordMark)))
}

// exportKeys returns the next claims of some slots' keys, and the cursor for the rest.
func exportKeys(ctx context.Context, tx shard.Tx, slots shard.Range, cursor []byte) (claims []shard.Claim, next []byte, err error) {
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
	return slices.DeleteFunc(claims, func(c shard.Claim) bool { return !movesWithSlot(c.Row) }), next, nil
}

// RecordBeside renames a key's record, so that it is in the slot of the key's first claim.
func RecordBeside(first, record api.ClaimKey) api.ClaimKey {
	n := copy(record[:], first[:slotBytes])
	copy(record[n:], recordMark)
	return record
}
