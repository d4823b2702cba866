package wire

import (
	"encoding/binary"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A frame is a length and then that many bytes of fields, so that a reader can skip those that it does not know.

// openFrame begins to write one, and returns where.
func (c *codec) openFrame() (at int) {
	c.buf = append(c.buf, 0)
	return len(c.buf) - 1
}

func (c *codec) closeFrame(at int) {
	var space [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(space[:0], uint64(len(c.buf)-at-1))
	c.buf = slices.Replace(c.buf, at, at+1, length...)
}

// enterFrame confines a reader to the next frame, and returns what follows that.
func (c *codec) enterFrame() (rest []byte) {
	inside := c.take(c.length(0, len(c.buf)))
	rest, c.buf = c.buf, inside
	return rest
}

func (c *codec) leaveFrame(rest []byte) {
	if !c.failed {
		c.buf = rest
	}
}

// added writes or reads fields that version 5 lacks. It goes at the end of a message, or of an item in one.
//
// A field that the writer did not know is read as zero, so zero must mean what an earlier build would have meant,
// and must be written as zero bytes. None may be a [codec.id].
func (c *codec) added(fields func()) {
	switch {
	case c.v5():
		c.leaveOut(fields)
	case !c.reading:
		at := c.openFrame()
		fields()
		c.closeFrame(at)
	case len(c.buf) > 0 || !c.framed: // or else the writer's message ended here
		rest, outer := c.enterFrame(), c.optional
		c.optional = true
		fields()
		c.optional = outer
		c.leaveFrame(rest)
	}
}

// since writes or reads fields that a version has added, anywhere in a message. In an earlier version they are left
// out, and read as zero. So zero must mean what that version meant, and must be written as zero bytes. None may be a
// [codec.id].
func (c *codec) since(v protocol.Version, fields func()) {
	if c.version == 0 || c.version >= v {
		fields()
	} else {
		c.leaveOut(fields)
	}
}

// absent reports whether a reader has come to a field that the writer did not know.
func (c *codec) absent() bool { return c.optional && len(c.buf) == 0 }
