package reserve

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/keelwright/keelwright"
)

// arguments are what keelwright_batch takes. A session keeps their memory from one batch to the next.
type arguments struct {
	locking           bool  // the batch does more than list the held parts
	rehearsing        bool  // it only runs one outcome, and rolls that back
	seen, seenToken   int64 // the last row of the log that the batch was worked out from
	token, horizon    int64 // for the batch's own row; the token is zero if it needs none
	lockTimeout       string
	names, epochs     array
	commits, aborts   parts
	prepares          parts
	rewrites          parts // held parts that are written again, with a higher register or to let the horizon pass
	vetoes, looks     array // the batch relies on the parts in looks, and does not change them
	floors, releases  array
	claimants, keys   array
	locks             array
	admitted, tickets array // some of the claimants, and the key of each one's ticket

	rewritten []keelwright.Part // only to let the horizon pass
}

// parts are some parts' keys, and their reservations.
type parts struct{ keys, details, effects array }

func (p *parts) add(part keelwright.Part, r *reservation) {
	p.keys.addPart(part)
	p.effects.add([]byte{jsonbVersion}, r.effects)
}

func (p *parts) addWithDetails(part keelwright.Part, r *reservation) {
	p.add(part, r)
	p.details.add(r.details)
}

// jsonbVersion comes before the text in jsonb's binary format.
const jsonbVersion = 1

// A parameter is declared in batch.sql by its name and type.
type parameter struct {
	Name, Type string
	value      []byte
}

// parameters returns the arguments in the binary format, and empties the arrays. The values are good until the next batch is worked out.
func (a *arguments) parameters() []parameter {
	number := func(name string, n int64) parameter {
		return parameter{name, "bigint", binary.BigEndian.AppendUint64(nil, uint64(n))}
	}
	byteas := func(name string, a *array) parameter { return parameter{name, "bytea[]", a.of(pgtype.ByteaOID)} }
	jsons := func(name string, a *array) parameter { return parameter{name, "jsonb[]", a.of(pgtype.JSONBOID)} }
	flag := func(name string, set bool) parameter {
		if set {
			return parameter{name, "boolean", []byte{1}}
		}
		return parameter{name, "boolean", []byte{0}}
	}
	return []parameter{
		flag("locking", a.locking), flag("rehearsing", a.rehearsing), {"lock_timeout", "text", []byte(a.lockTimeout)},
		number("seen", a.seen), number("seen_token", a.seenToken), number("token", a.token), number("horizon", a.horizon),
		{"names", "text[]", a.names.of(pgtype.TextOID)}, byteas("epochs", &a.epochs),
		byteas("commits", &a.commits.keys), jsons("commit_effects", &a.commits.effects),
		byteas("aborts", &a.aborts.keys), jsons("abort_effects", &a.aborts.effects),
		byteas("prepares", &a.prepares.keys), byteas("prepare_details", &a.prepares.details), jsons("prepare_effects", &a.prepares.effects),
		byteas("rewrites", &a.rewrites.keys), byteas("rewrite_details", &a.rewrites.details), jsons("rewrite_effects", &a.rewrites.effects),
		byteas("vetoes", &a.vetoes), byteas("looks", &a.looks), byteas("floors", &a.floors), byteas("releases", &a.releases),
		byteas("claimants", &a.claimants), byteas("keys", &a.keys), {"locks", "bigint[]", a.locks.of(pgtype.Int8OID)},
		byteas("admitted", &a.admitted), byteas("ticket_keys", &a.tickets),
	}
}

func (a *arguments) encode() [][]byte {
	parameters := a.parameters()
	values := make([][]byte, len(parameters))
	for i, p := range parameters {
		values[i] = p.value
	}
	return values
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

// addPart appends a part's key.
func (a *array) addPart(part keelwright.Part) { a.add(part.Tx[:], []byte(part.Service)) }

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
