package wire

import (
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
)

// This file is all that differs in version 5, which release 3970b333 speaks, and in which disks are written for as
// long as it has room for what they hold. That version has no frames, and its readers hang up on a tag that they do
// not know. So it carries its later facts in earlier fields, and only this file knows where.

// encode5 leaves out a message that version 5 lacks.
func (c *codec) encode5(m protocol.Message) {
	before := c.end()
	c.encode(m)
	if c.buf[c.tagAt]&^tagFlags == tagLong && c.buf[c.tagAt+1] > lastTagOf5 {
		c.truncate(before)
		c.lossy = true
	}
}

// leaveOut takes the place of [codec.added].
func (c *codec) leaveOut(fields func()) {
	if c.reading {
		return
	}
	at := len(c.buf)
	fields()
	c.lossy = c.lossy || slices.ContainsFunc(c.buf[at:], func(b byte) bool { return b != 0 })
	c.buf = c.buf[:at]
}

// retire ends the reading of a program from before release 3970b333. Those wrote version 5 too, and each lacks a flag
// that the release always sets. Only the acceptors of 9d016a19 cannot be told from the release's.
func (c *codec) retire(flagged bool) {
	if c.reading && !c.failed && !flagged {
		c.retired = true
		c.require(false)
	}
}

func (c *codec) helloVersion5(m *protocol.Hello) {
	const flag = 1 << 40
	version := m.Version | flag
	uvarint(c, &version)
	c.retire(version&flag != 0)
	if c.reading {
		m.Version = version &^ flag
	}
}

// binding5 ends with two texts. A Bound has its second shard in the first, and the other was a credential's key.
func (c *codec) binding5(b *protocol.Binding, secondShard *string) {
	c.plainBinding(b)
	c.text(secondShard)
	c.text(new(string))
}

// storeMark5 has the epochs that were given up in the place of the mark's key, which never begins as they do.
func (c *codec) storeMark5(m *protocol.StoreMark) {
	key := string(m.GivenUp)
	c.keyedMark5(m, &key)
	if c.reading && strings.HasPrefix(key, string(protocol.NoEpochs)) {
		m.GivenUp = protocol.Past(key)
	}
}

func (c *codec) keyedMark5(m *protocol.StoreMark, key *string) {
	c.plainMark(m)
	c.textWithin(key, protocol.MaxEpochsBytes+protocol.MaxReasonBytes)
	c.bool(&m.Live)
}

// ownMark5 is the start of a Post. The mark's judge stands for the former mark, its key holds six more fields, and
// Live is the release's flag.
func (c *codec) ownMark5(m *protocol.Post) {
	var key string
	if !c.reading && m.Check != 0 {
		var out codec
		out.keyOfPost5(m)
		key = string(out.buf)
	}
	own := m.Own
	own.Judge, own.Live = m.Former, true
	c.keyedMark5(&own, &key)
	if !c.reading {
		return
	}
	c.retire(own.Live)
	m.Former, own.Judge, own.Live = own.Judge, 0, false
	m.Own = own
	if key != "" {
		in := codec{buf: []byte(key), reading: true}
		in.keyOfPost5(m)
		c.require(!in.failed && m.Check != 0)
	}
}

func (c *codec) keyOfPost5(m *protocol.Post) {
	uvarint(c, &m.Check)
	uvarint(c, &m.Covers)
	c.textWithin((*string)(&m.Own.GivenUp), protocol.MaxEpochsBytes)
	c.text((*string)(&m.Doubted))
	if m.Awaited || m.InMinority || c.reading && len(c.buf) > 0 {
		c.bool(&m.Awaited)
	}
	if m.InMinority || c.reading && len(c.buf) > 0 {
		c.bool(&m.InMinority)
	}
}
