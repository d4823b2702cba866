// Package wire encodes protocol messages, for the network and for the log.
//
// An envelope is what one peer is sent in one turn. A log record is an envelope of one message, or of the proposals of a [protocol.Run].
//
//	envelope  version(1) message...
//	message   code(1) field...                    on the commit path
//	          63 tag(1) length(uvarint) field...  otherwise; a reader skips the fields that it does not know
//	id        series(8) number(uvarint) digest(24)
//	          or just digest(24), if the code's top bit says "same epoch as the id before"
//	span      trace(16) span(8) flags state, ending a Submit, Prepare or Request whose code has bit 0x40
//	ballot    round(uvarint), then owner(8) unless the round is 0
//	bytes     length(uvarint) byte...
//	list      count(uvarint) item...
//
// Other integers are uvarints, except random ones, which are 8 bytes little-endian. Each
// message's fields are in messages.go, once for both directions.
//
// # Versions
//
// A session's handshake agrees on the latest [protocol.Version] that both ends know, and
// [protocol.Identity.Speaks] tells a machine which. A record is written in the oldest version that has room for it, so
// an earlier release can read a disk until something is saved that it would misunderstand. v5.go has version 5,
// which is only for disks.
//
// To add a field, put it in [codec.since]. To add a message, give it a tag, after the last. Never carry a fact in another's field.
// Once a version is released, anything that a peer must not pass over, or that is saved, takes a new one.
package wire

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/keelwright/keelwright/internal/protocol"
)

var (
	// ErrMalformed means that the bytes are not an envelope.
	ErrMalformed = errors.New("wire: malformed envelope")
	// ErrVersion means that the envelope was written by a build with another format.
	ErrVersion = errors.New("wire: unknown format version")
)

// An Encoder builds one envelope at a time. The zero value is ready to use, and writes the latest version.
type Encoder struct {
	c       codec
	version protocol.Version
}

// SetVersion chooses the version of the envelopes. It is called between them.
func (e *Encoder) SetVersion(v protocol.Version) {
	e.version, e.c.version = v, v
}

// Add appends a message to the envelope, or as much of it as the version has room for.
func (e *Encoder) Add(m protocol.Message) {
	switch e.c.version {
	case protocol.Version5:
		e.c.encode5(m)
	case protocol.Version6:
		e.c.encodeUpTo(lastTagOf6, m)
	default:
		e.c.encode(m)
	}
}

// AddRecord makes an empty envelope a record of one message, in the oldest version that has room for that. It keeps
// only what is [protocol.Why.Public] of each explanation.
func (e *Encoder) AddRecord(m protocol.Message) {
	for v := protocol.OldestVersion; v <= protocol.LatestVersion; v++ {
		e.c = codec{buf: e.c.buf[:0], saving: true, version: v}
		if e.Add(m); !e.c.lossy {
			return
		}
	}
}

// Len is the size of the messages added so far.
func (e *Encoder) Len() int { return len(e.c.buf) }

// AddWithin is like Add, unless that would take a non-empty envelope past a size.
func (e *Encoder) AddWithin(m protocol.Message, limit int) bool {
	before := e.c.end()
	e.Add(m)
	if before.length == 0 || len(e.c.buf) <= limit {
		return true
	}
	e.c.truncate(before)
	return false
}

// Finish appends the envelope to dst and starts a new one.
func (e *Encoder) Finish(dst []byte) []byte {
	dst = append(dst, e.c.firstByte())
	dst = append(dst, e.c.buf...)
	e.c = codec{buf: e.c.buf[:0], version: e.version}
	if cap(e.c.buf) > maxKeptBytes {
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
	// If this is set, it is likewise given the votes, but for those of version 5.
	OnVote func(protocol.Vote)

	c codec
}

// Decode passes each message to f, up to the first error. Payloads, bodies, keys, rosters and runs refer to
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
	c.version = VersionOf(envelope)
	for len(c.buf) > 0 {
		var (
			m        protocol.Message
			prepare  protocol.Prepare
			decision protocol.Decision
			vote     protocol.Vote
		)
		tag, rest := c.readTag()
		switch {
		case tag == tagPrepare && d.OnPrepare != nil:
			c.prepare(&prepare)
		case tag == tagDecision && d.OnDecision != nil:
			c.decision(&decision)
		case c.v5():
			m = c.from5(c.decode(tag))
		case tag == tagVote && d.OnVote != nil:
			c.vote(&vote)
		default:
			m = c.decode(tag)
		}
		if c.framed {
			c.leaveFrame(rest)
		}
		if !c.count(1) || c.traced {
			return items, ErrMalformed
		}
		switch items = c.items; {
		case m != nil:
			f(m)
		case tag == tagPrepare:
			d.OnPrepare(prepare)
		case tag == tagVote:
			d.OnVote(vote)
		default:
			d.OnDecision(decision)
		}
	}
	return items, nil
}

// EncodeList encodes a closed list for the archive. Like a record, it is in the oldest version that has room for it.
func EncodeList(list protocol.List) []byte {
	size := len(protocol.Digest{})*len(list.Committed) + 8*len(list.Services) + 16
	c := codec{buf: make([]byte, 1, size), lossy: true}
	for v := protocol.OldestVersion; c.lossy; v++ {
		c = codec{buf: c.buf[:1], version: v}
		c.list(&list)
	}
	c.buf[0] = c.firstByte()
	return c.buf
}

// DecodeList is the inverse of [EncodeList].
func (d *Decoder) DecodeList(blob []byte) (list protocol.List, err error) {
	if err := checkVersion(blob); err != nil {
		return list, err
	}
	c := codec{buf: blob[1:], reading: true, names: d.c.names, version: VersionOf(blob)}
	if c.list(&list); c.failed || len(c.buf) > 0 {
		return protocol.List{}, ErrMalformed
	}
	return list, nil
}

// VersionOf returns the version of an envelope, a record or a list.
func VersionOf(encoded []byte) protocol.Version { return protocol.Version(encoded[0]) }

func (c *codec) firstByte() byte { return byte(cmp.Or(c.version, protocol.LatestVersion)) }

func checkVersion(b []byte) error {
	if len(b) == 0 {
		return ErrMalformed
	}
	if v := VersionOf(b); v < protocol.OldestVersion || v > protocol.LatestVersion {
		const text = "%w: it is %d, and this build reads %d to %d"
		return fmt.Errorf(text, ErrVersion, v, protocol.OldestVersion, protocol.LatestVersion)
	}
	return nil
}
