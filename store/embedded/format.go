package embedded

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/keelwright/keelwright"
)

// The formats, in which text is a uvarint length and that many bytes, a list is a uvarint length
// and that many items, and fixed-width numbers are big-endian:
//
//	part      id(36) service(text)
//	epoch     series(8) number(4)
//	register  promised(text) accepted(text)
//	value     0, or 1 and text
//	claim     key(text) mode(1) [needs(varint)] delta(varint), then 0, or 1 and the value written
//
// A record in the log is its kind and:
const (
	recordPrepare  = 'P' // part, roster(text), list of claims, list of ledger entries (text)
	recordUpdate   = 'U' // the same, committed at once
	recordCommit   = 'C' // part
	recordAbort    = 'A' // part
	recordVeto     = 'V' // part
	recordRegister = 'G' // part, register
	recordForget   = 'F' // epoch: a floor, or a note of numbering.go
)

// keptRow is set in the mode of a claim whose key is not the service's, but one of those in kept.go.
const keptRow = 0x80

// statesNeeds is set in the mode of a claim that takes, unless it needs just what it takes away, as with a floor of 0.
const statesNeeds = 0x40

// A key in the tables is its kind and:
const (
	keyRow        = 'r' // service(text) key  → count(varint) value
	keyHeld       = 'h' // part               → its prepare record
	keyRegister   = 'g' // part               → its register, while it is held
	keyFence      = 'f' // epoch log index(8) → digest(24) state(1) service(text) of each part committed or vetoed
	keyFloor      = 'o' // series(8)          → number(4)
	keyRaised     = 'm' // age(8) series(8)   → the number(4) to which the floor rose at that age
	keyLedger     = 'l' // last index(8)      → first index(8), then part and text for each entry
	keyGap        = 'n' // last index(8)      → first index(8) of some that the ledger has passed over, and how many(8) of those had entries
	keyUnchecked  = 'u' //                    → two indexes(8), then tag(4) and index(8) for each credential; see numbering.go
	keyCheckpoint = 'c' //                    → version(1), last log index(8), last ledger index(8)
)

func appendText[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func appendPart(b []byte, p keelwright.Part) []byte {
	return appendText(append(b, p.Tx[:]...), p.Service)
}

func appendEpoch(b []byte, e keelwright.Epoch) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, e.Series), e.Number)
}

func appendRegister(b []byte, r keelwright.Register) []byte {
	return appendText(appendText(b, r.Promised), r.Accepted)
}

func appendValue(b, value []byte) []byte {
	if value == nil {
		return append(b, 0)
	}
	return appendText(append(b, 1), value)
}

func appendState(b []byte, s state) []byte {
	return appendValue(binary.AppendVarint(b, s.count), s.value)
}

func appendRowName(b []byte, service, key string) []byte {
	return append(appendText(append(b, keyRow), service), key...)
}

// key returns the row's name without its service.
func (r *row) key() string {
	length, n := binary.Uvarint([]byte(r.name[1:min(len(r.name), 1+binary.MaxVarintLen64)]))
	return r.name[1+n+int(length):]
}

func (tx *Tx) encode(kind byte, roster []byte) []byte {
	b := appendText(appendPart(append(tx.shortRecord[:0], kind), tx.part), roster)
	b = binary.AppendUvarint(b, uint64(len(tx.claims)))
	for _, c := range tx.claims {
		m := byte(c.mode)
		if c.kept() {
			m |= keptRow
		}
		if b = appendText(b, c.row.key()); c.takes && (c.delta >= 0 || c.needs != -c.delta) {
			b = binary.AppendVarint(append(b, m|statesNeeds), c.needs)
		} else {
			b = append(b, m)
		}
		b = binary.AppendVarint(b, c.delta)
		if c.written {
			b = appendValue(append(b, 1), c.value)
		} else {
			b = append(b, 0)
		}
	}
	b = binary.AppendUvarint(b, uint64(len(tx.entries)))
	for _, entry := range tx.entries {
		b = appendText(b, entry)
	}
	return b
}

// roster reads the roster from the record, which is its only copy.
func (tx *Tx) roster() []byte {
	d := decoder{rest: tx.record[1:]}
	d.part()
	return d.text()
}

// restore is the inverse of encode: it rebuilds a Tx and takes its claims again.
func (db *DB) restore(record []byte) (*Tx, error) {
	tx := &Tx{db: db, change: &change{record: bytes.Clone(record)}}
	d := decoder{rest: tx.record}
	d.byte()
	tx.part = d.part()
	d.text() // the roster
	for n := d.uvarint(); n > 0 && !d.bad; n-- {
		service, key, m := tx.part.Service, string(d.text()), mode(d.byte())
		if m&keptRow != 0 {
			service, m = keptService, m&^keptRow
		}
		c := &claim{tx: tx, row: db.rows.find(service, key)}
		if c.takes = m&statesNeeds != 0; c.takes {
			m, c.needs = m&^statesNeeds, d.varint()
		}
		if m != shared && m != exclusive || !c.fits(m) {
			return nil, fmt.Errorf("%w: transaction %s holds a lock that it cannot have", ErrDamaged, tx.part.Tx)
		}
		c.grant(m, time.Time{})
		delta := d.varint()
		if !c.takes && delta < 0 {
			c.takes, c.needs = true, -delta
		}
		c.setDelta(delta)
		if c.written = d.byte() == 1; c.written {
			c.value = d.value()
		}
		if err := db.load(c.row); err != nil {
			return nil, err
		}
	}
	for n := d.uvarint(); n > 0 && !d.bad; n-- {
		tx.entries = append(tx.entries, d.text())
	}
	return tx, d.end()
}

// A decoder reads the formats above. Once it meets bad bytes it returns zeros, and end fails.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) more() bool { return len(d.rest) > 0 }

func (d *decoder) fail() { d.rest, d.bad = nil, true }

func (d *decoder) end() error {
	if d.bad || d.more() {
		return fmt.Errorf("%w: a record is malformed", ErrDamaged)
	}
	return nil
}

func (d *decoder) fixed(n int) []byte {
	if n > len(d.rest) {
		d.fail()
		return make([]byte, n)
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) byte() byte     { return d.fixed(1)[0] }
func (d *decoder) uint32() uint32 { return binary.BigEndian.Uint32(d.fixed(4)) }
func (d *decoder) uint64() uint64 { return binary.BigEndian.Uint64(d.fixed(8)) }

func (d *decoder) uvarint() uint64 { return readVarint(d, binary.Uvarint) }
func (d *decoder) varint() int64   { return readVarint(d, binary.Varint) }

func readVarint[T int64 | uint64](d *decoder, read func([]byte) (T, int)) T {
	v, n := read(d.rest)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// text returns a slice of the decoder's input.
func (d *decoder) text() []byte {
	n := d.uvarint()
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	return d.fixed(int(n))
}

func (d *decoder) value() []byte {
	if d.byte() == 0 {
		return nil
	}
	return append([]byte{}, d.text()...)
}

func (d *decoder) id() keelwright.ID { return keelwright.ID(d.fixed(len(keelwright.ID{}))) }

func (d *decoder) part() keelwright.Part {
	return keelwright.Part{Tx: d.id(), Service: string(d.text())}
}

func (d *decoder) epoch() keelwright.Epoch {
	return keelwright.Epoch{Series: d.uint64(), Number: d.uint32()}
}

func (d *decoder) register() keelwright.Register {
	return keelwright.Register{Promised: string(d.text()), Accepted: string(d.text())}
}

func (d *decoder) state() state { return state{count: d.varint(), value: d.value()} }
