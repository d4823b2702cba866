package history

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	blockBytes  = 1 << 20
	headerBytes = 4
	idBytes     = len(keelwright.ID{})

	// maxApplied is the most that a Final's value holds. Any count above 1 is as wrong as another.
	maxApplied = 7
)

var errDamaged = errors.New("damaged record")

func (k Kind) hasTx() bool       { return k < Arrive || k == Step }
func (k Kind) hasBooking() bool  { return k == Submit || k == Arrive || k == End }
func (k Kind) hasServices() bool { return k == Submit || k == Arrive }

// key spreads transactions evenly: the end of an id is a digest.
func key(id *keelwright.ID) uint64 { return binary.LittleEndian.Uint64(id[idBytes-8:]) }

// An encoder fills one block.
type encoder struct {
	block []byte // its length is the bytes used
	last  Time
	// seen remembers where ids were written. A participant mentions an id four times within
	// milliseconds, and it is most of a record. Entries are hints, checked before use. Each is an offset, and
	// above that some bits of the id. The table is small, and those spare a look at an old record, since a
	// service runs with cold caches.
	seen [1 << 9]uint32
}

func (c *encoder) reset(block []byte) { c.block, c.last = block[:headerBytes], 0 }

func (c *encoder) fits(e *Event) bool {
	const fixed = 1 + 4*binary.MaxVarintLen64 + idBytes
	return len(c.block)+fixed+binary.MaxVarintLen16*len(e.Services) <= cap(c.block)
}

func (c *encoder) append(e *Event) {
	b := append(c.block, byte(e.Kind)<<4|e.value())
	b = binary.AppendUvarint(b, uint64(e.At-c.last))
	if e.Kind.hasTx() {
		seen, bits := &c.seen[key(&e.Tx)%uint64(len(c.seen))], uint32(key(&e.Tx))&^(blockBytes-1)
		if at := int(*seen ^ bits); at >= headerBytes && at+idBytes <= len(b) && keelwright.ID(b[at:]) == e.Tx {
			b = binary.AppendUvarint(b, uint64(len(b)-at))
		} else {
			*seen = bits | uint32(len(b)+1)
			b = append(append(b, 0), e.Tx[:]...)
		}
	}
	if e.Kind.OfService() {
		b = binary.AppendUvarint(b, uint64(e.Service))
	}
	if e.Kind == Step {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(e.Service)), e.Number)
	}
	if e.Kind.hasBooking() {
		b = binary.AppendUvarint(b, e.Booking)
	}
	if e.Kind == Arrive {
		b = binary.AppendVarint(b, int64(e.Lateness))
	}
	if e.Kind.hasServices() {
		b = binary.AppendUvarint(b, uint64(len(e.Services)))
		for _, s := range e.Services {
			b = binary.AppendUvarint(b, uint64(s))
		}
	}
	c.block, c.last = b, e.At
}

// value packs the event's small fields into four bits.
func (e *Event) value() byte {
	switch e.Kind {
	case Submit, Arrive:
		return byte(e.Traits)
	case Told, Lookup, Learn:
		return byte(e.Outcome)
	case Vote:
		return bit(e.Prepared)
	case Final:
		return byte(min(e.Applied, maxApplied))<<1 | bit(e.Held)
	case End:
		return byte(e.Result)
	case Step:
		return byte(e.Sighting)
	}
	return 0
}

func (e *Event) setValue(v byte) (ok bool) {
	switch e.Kind {
	case Submit, Arrive:
		e.Traits = Traits(v)
	case Told, Lookup, Learn:
		e.Outcome = Outcome(v)
	case Vote:
		e.Prepared = v == 1
	case Final:
		e.Applied, e.Held = int(v>>1), v&1 == 1
	case End:
		e.Result = Result(v)
	case Step:
		e.Sighting = Sighting(v)
	}
	return e.Kind >= Submit && e.Kind <= Step && e.Sighting <= Miscounted && e.Outcome <= Refused && e.Result <= ResultUnknown
}

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

// A decoder reads the records of one block.
type decoder struct {
	block   []byte
	offset  int
	damaged bool
}

// next decodes the record at d.offset into e, reusing e.Services. It sets e.At to the delay.
func (d *decoder) next(e *Event) {
	head := d.block[d.offset]
	d.offset++
	*e = Event{Kind: Kind(head >> 4), Services: e.Services[:0]}
	d.damaged = !e.setValue(head & 15)
	e.At = Time(d.uvarint())
	if e.Kind.hasTx() {
		d.id(&e.Tx)
	}
	if e.Kind.OfService() {
		e.Service = Service(d.uvarint())
	}
	if e.Kind == Step {
		e.Service, e.Number = Service(d.uvarint()), d.uvarint()
	}
	if e.Kind.hasBooking() {
		e.Booking = d.uvarint()
	}
	if e.Kind == Arrive {
		zigzag := d.uvarint()
		e.Lateness = time.Duration(zigzag>>1) ^ -time.Duration(zigzag&1)
	}
	if e.Kind.hasServices() {
		for n := d.uvarint(); n > 0 && !d.damaged; n-- {
			e.Services = append(e.Services, Service(d.uvarint()))
		}
	}
}

func (d *decoder) id(id *keelwright.ID) {
	at := d.offset
	if back := d.uvarint(); back == 0 {
		at = d.offset
		d.offset += idBytes
	} else {
		at -= int(min(back, blockBytes))
	}
	if at < headerBytes || at+idBytes > len(d.block) {
		d.damaged, d.offset = true, len(d.block)
		return
	}
	*id = keelwright.ID(d.block[at:])
}

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.block[d.offset:])
	if n <= 0 {
		d.damaged = true
		return 0
	}
	d.offset += n
	return v
}
