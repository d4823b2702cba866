package reserve

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// arguments are the arrays that keelwright_batch takes. A session keeps them from one batch to the next.
type arguments struct {
	shards, commits, aborts            array
	prepares, rosters, effects, oldest array
	recovers, promised, accepted       array
	looks, releases                    array
	claimants, keys, locks             array
	floors                             array
}

// encode returns all but the last of a batch's arguments, in the binary format. They are good until the next call.
func (a *arguments) encode(batch []*op) [][]byte {
	var shards [shardCount]bool
	lowest := map[uint64]uint32{} // the lowest epoch to be prepared in each series
	list := []byte{0}
	for _, o := range batch {
		if o.kind != listOp && o.kind != forgetOp {
			shards[shardOf(o.part.Service)] = true
		}
		id, service := o.part.Tx[:], []byte(o.part.Service) // together, the part's key
		switch o.kind {
		case prepareOp, prepareWorkOp:
			a.prepares.add(id, service)
			a.rosters.add(o.roster)
			a.effects.add([]byte{1}, o.effects) // the version of jsonb's format
			epoch := o.part.Tx.Epoch()
			if number, ok := lowest[epoch.Series]; !ok || epoch.Number < number {
				lowest[epoch.Series] = epoch.Number
			}
		case refuseOp:
			a.looks.add(id, service)
		case commitOp:
			a.commits.add(id, service)
		case abortOp:
			a.aborts.add(id, service)
		case recoverOp:
			a.recovers.add(id, service)
			a.promised.add([]byte(o.raise.Promised))
			a.accepted.add([]byte(o.raise.Accepted))
		case claimOp:
			a.claimants.add(id, service)
			a.keys.add(o.key[:])
			a.locks.add(binary.BigEndian.AppendUint64(nil, uint64(lockOf(o.key))))
		case releaseOp:
			a.releases.add(id, service)
		case listOp:
			list[0] = 1
		case forgetOp:
			for _, floor := range o.floors {
				_, below := sqlstore.Range(floor)
				a.floors.add(below)
			}
		}
	}
	for number, used := range shards { // in one order, or two replicas could deadlock
		if used {
			a.shards.add([]byte{0, 0, 0, byte(number)})
		}
	}
	for series, number := range lowest {
		_, epoch := sqlstore.Range(keelwright.Epoch{Series: series, Number: number})
		a.oldest.add(epoch)
	}
	const bytea, text = pgtype.ByteaOID, pgtype.TextOID
	return [][]byte{a.shards.of(pgtype.Int4OID), a.commits.of(bytea), a.aborts.of(bytea),
		a.prepares.of(bytea), a.rosters.of(bytea), a.effects.of(pgtype.JSONBOID), a.oldest.of(bytea),
		a.recovers.of(bytea), a.promised.of(text), a.accepted.of(text), a.looks.of(bytea),
		a.releases.of(bytea), a.claimants.of(bytea), a.keys.of(bytea), a.locks.of(pgtype.Int8OID), a.floors.of(bytea), list}
}

// An array builds PostgreSQL's binary form of an array with one dimension and no nulls.
type array struct {
	encoded []byte // room for the header, and then the elements
	length  uint32
}

const arrayHeader = 20

// add appends one element, which is the pieces joined.
func (a *array) add(pieces ...[]byte) {
	a.begin()
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	a.encoded = binary.BigEndian.AppendUint32(a.encoded, uint32(size))
	for _, piece := range pieces {
		a.encoded = append(a.encoded, piece...)
	}
	a.length++
}

func (a *array) begin() {
	if a.length == 0 {
		a.encoded = append(a.encoded[:0], make([]byte, arrayHeader)...)
	}
}

// of returns the array, given the type of its elements, and empties it.
func (a *array) of(oid uint32) []byte {
	a.begin()
	const dimensions, hasNulls, firstIndex = 1, 0, 1
	for i, n := range []uint32{dimensions, hasNulls, oid, a.length, firstIndex} {
		binary.BigEndian.PutUint32(a.encoded[4*i:], n)
	}
	a.length = 0
	return a.encoded
}
