// Package wire encodes protocol messages, for the network and for the log.
//
// An envelope is what one peer is sent in one turn. A log record is an envelope of one message.
//
//	envelope  version(1) message...
//	message   tag(1) field...
//	id        series(8) number(uvarint) digest(24)
//	          or just digest(24), if the tag's top bit says "same epoch as the id before"
//	span      trace(16) span(8) flags state, ending a Submit, Prepare or Request whose tag has bit 0x40
//	ballot    round(uvarint), then owner(8) unless the round is 0
//	bytes     length(uvarint) byte...
//	list      count(uvarint) item...
//
// Other integers are uvarints, except random ones, which are 8 bytes little-endian. Each
// message's fields are in messages.go, once for both directions.
package wire

import (
	"errors"
	"fmt"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Version is the format's version.
const Version = 5

var (
	// ErrMalformed means that the bytes are not an envelope.
	ErrMalformed = errors.New("wire: malformed envelope")
	// ErrVersion means that the envelope was written by a build with another format.
	ErrVersion = errors.New("wire: unknown format version")
)

// An Encoder builds one envelope at a time. The zero value is ready to use.
type Encoder struct{ c codec }

// Add appends a message to the envelope.
func (e *Encoder) Add(m protocol.Message) { e.c.encode(m) }

// AddRecord is Add for a message that goes to disk. It keeps only what is [protocol.Why.Public] of each explanation.
func (e *Encoder) AddRecord(m protocol.Message) {
	e.c.saving = true
	e.Add(m)
	e.c.saving = false
}

// Len is the size of the messages added so far.
func (e *Encoder) Len() int { return len(e.c.buf) }

// AddWithin is like Add, unless that would take a non-empty envelope past a size.
func (e *Encoder) AddWithin(m protocol.Message, limit int) bool {
	before, epoch, hasEpoch := len(e.c.buf), e.c.epoch, e.c.hasEpoch
	if e.Add(m); before == 0 || len(e.c.buf) <= limit {
		return true
	}
	e.c.buf, e.c.epoch, e.c.hasEpoch = e.c.buf[:before], epoch, hasEpoch
	return false
}

// Finish appends the envelope to dst and starts a new one.
func (e *Encoder) Finish(dst []byte) []byte {
	dst = append(dst, Version)
	dst = append(dst, e.c.buf...)
	if e.c = (codec{buf: e.c.buf[:0]}); cap(e.c.buf) > maxKeptBytes {
		e.c.buf = nil
	}
	return dst
}

// maxKeptBytes is enough for the list of an ordinary epoch.
const maxKeptBytes = 128 << 10

// A Decoder reads envelopes. It shares one copy of each service's name among all that it
// returns. The zero value is ready to use.
type Decoder struct {
	// If both of these are set, they are given those messages in place of the function that Decode is given.
	OnPrepare  func(protocol.Prepare)
	OnDecision func(protocol.Decision)

	c codec
}

// Decode passes each message to f, up to the first error. Payloads, bodies and rosters refer to
// the envelope's bytes; nothing else does.
func (d *Decoder) Decode(envelope []byte, f func(protocol.Message)) error {
	_, err := d.DecodeAtMost(envelope, 0, f)
	return err
}

// DecodeAtMost is like Decode, for a sender that is not trusted. The cost of decoding depends on an
// envelope's items, which are its messages and the elements of their lists, far more than on its size.
// So it returns how many it read, and fails before it reads more than maxItems, unless that is 0.
func (d *Decoder) DecodeAtMost(envelope []byte, maxItems int, f func(protocol.Message)) (items int, err error) {
	if err := checkVersion(envelope); err != nil {
		return 0, err
	}
	c := &d.c
	if c.names == nil {
		c.names = map[string]interned{}
	}
	*c = codec{buf: envelope[1:], reading: true, names: c.names, lastName: c.lastName, maxItems: maxItems}
	for len(c.buf) > 0 {
		var (
			m        protocol.Message
			prepare  protocol.Prepare
			decision protocol.Decision
		)
		tag := c.readTag()
		switch {
		case tag == tagPrepare && d.OnPrepare != nil:
			c.prepare(&prepare)
		case tag == tagDecision && d.OnDecision != nil:
			c.decision(&decision)
		default:
			m = c.decode(tag)
		}
		if !c.count(1) || c.traced {
			return items, ErrMalformed
		}
		switch items = c.items; {
		case m != nil:
			f(m)
		case tag == tagPrepare:
			d.OnPrepare(prepare)
		default:
			d.OnDecision(decision)
		}
	}
	return items, nil
}

// EncodeList encodes a closed list for the archive.
func EncodeList(list protocol.List) []byte {
	c := codec{buf: append(make([]byte, 0, len(protocol.Digest{})*len(list.Committed)+8*len(list.Services)+16), Version)}
	c.list(&list)
	return c.buf
}

// DecodeList is the inverse of [EncodeList].
func (d *Decoder) DecodeList(blob []byte) (list protocol.List, err error) {
	if err := checkVersion(blob); err != nil {
		return list, err
	}
	c := codec{buf: blob[1:], reading: true, names: d.c.names}
	if c.list(&list); c.failed || len(c.buf) > 0 {
		return protocol.List{}, ErrMalformed
	}
	return list, nil
}

func checkVersion(b []byte) error {
	if len(b) == 0 {
		return ErrMalformed
	}
	if b[0] != Version {
		return fmt.Errorf("%w: it is %d, and this build speaks %d", ErrVersion, b[0], Version)
	}
	return nil
}
