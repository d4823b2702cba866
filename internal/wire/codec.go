package wire

import (
	"encoding/binary"
	"unique"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A codec either appends fields to buf or consumes them from it, so that one function describes
// a format in both directions. Writing never changes a field. After a failed read it yields zeros.
type codec struct {
	buf      []byte
	reading  bool
	version  protocol.Version // or 0 for the latest
	lossy    bool             // the version had no room for something that was written
	optional bool             // the reader is in [codec.added]
	saving   bool             // what is written goes to disk
	failed   bool
	names    map[string]interned
	lastName string
	items    int // the messages and list items that have been read
	maxItems int // or 0 for any number

	tagAt    int  // of the message being written
	framed   bool // the message is in a frame
	same     bool
	traced   bool // the tag announced a span, which has yet to be read
	epoch    protocol.Epoch
	hasEpoch bool
}

const (
	sameEpoch = 0x80
	traced    = 0x40
	tagFlags  = sameEpoch | traced
	maxNames  = 1 << 14
)

// An end is how far a writer has got.
type end struct {
	length   int
	epoch    protocol.Epoch
	hasEpoch bool
}

func (c *codec) end() end { return end{len(c.buf), c.epoch, c.hasEpoch} }

// truncate takes back what was written after an end.
func (c *codec) truncate(e end) { c.buf, c.epoch, c.hasEpoch = c.buf[:e.length], e.epoch, e.hasEpoch }

// require fails a read whose value no sender would have written.
func (c *codec) require(ok bool) {
	if c.reading && !ok {
		c.failed, c.buf = true, nil
	}
}

func (c *codec) take(n uint64) []byte {
	if c.require(n <= uint64(len(c.buf))); c.failed {
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

func uvarint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64 | ~int](c *codec, x *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*x))
		return
	}
	v, n := binary.Uvarint(c.buf)
	if n > 0 && uint64(T(v)) == v && T(v) >= 0 {
		*x, c.buf = T(v), c.buf[n:]
	} else {
		c.require(c.absent())
	}
}

func random[T ~uint64](c *codec, x *T) {
	if !c.reading {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, uint64(*x))
	} else if len(c.buf) >= 8 {
		*x, c.buf = T(binary.LittleEndian.Uint64(c.buf)), c.buf[8:]
	} else {
		c.require(c.absent())
	}
}

func (c *codec) fixed(x []byte) {
	if !c.reading {
		c.buf = append(c.buf, x...)
	} else if !c.absent() {
		copy(x, c.take(uint64(len(x))))
	}
}

func (c *codec) bool(x *bool) {
	var b uint8
	if *x {
		b = 1
	}
	if uvarint(c, &b); c.reading {
		*x = b != 0
	}
}

// length writes or reads the size of something.
func (c *codec) length(have, limit int) uint64 {
	n := uint64(have)
	uvarint(c, &n)
	if c.require(n <= uint64(limit)); c.failed {
		return 0
	}
	return n
}

func (c *codec) bytes(x *[]byte, limit int) {
	if n := c.length(len(*x), limit); !c.reading {
		c.buf = append(c.buf, *x...)
	} else if n > 0 {
		*x = c.take(n)
	}
}

// text is cut to what a reader accepts. It may quote a client, and may end up in the log.
func (c *codec) text(x *string) { c.textWithin(x, protocol.MaxReasonBytes) }

func (c *codec) textWithin(x *string, limit int) {
	if n := c.length(min(len(*x), limit), limit); c.reading {
		*x = string(c.take(n))
	} else {
		c.buf = append(c.buf, (*x)[:n]...)
	}
}

func (c *codec) name(x *string) {
	n := c.length(len(*x), protocol.MaxNameBytes)
	if !c.reading {
		c.buf = append(c.buf, *x...)
		return
	}
	b := c.take(n)
	if string(b) == c.lastName { // as it always is in a process with one service
		*x = c.lastName
		return
	}
	name, known := c.names[string(b)]
	if !known {
		if len(c.names) >= maxNames {
			clear(c.names) // or one peer's inventions would keep the real names out for good
		}
		name.handle = unique.Make(string(b))
		if name.text = name.handle.Value(); c.names != nil {
			c.names[name.text] = name
		}
	}
	*x, c.lastName = name.text, name.text
}

// An interned name is the process's one copy, whichever decoder has read it. So equal names compare without a read of memory.
type interned struct {
	text   string
	handle unique.Handle[string] // keeps it the one copy
}

// each writes or reads a list's count, and returns the items for the caller to visit. An item
// takes at least itemBytes, so a short envelope cannot claim a long list.
func each[S ~[]T, T any](c *codec, items *S, itemBytes int) S {
	return atMost(c, items, len(c.buf)/itemBytes)
}

// atMost is like each, with a fixed limit on the count.
func atMost[S ~[]T, T any](c *codec, items *S, limit int) S {
	if n := c.length(len(*items), limit); c.reading && n > 0 && c.count(int(n)) {
		*items = make(S, n)
	}
	return *items
}

// count notes that some items are about to be read, and reports whether they may be.
func (c *codec) count(items int) bool {
	c.items += items
	c.require(c.maxItems == 0 || c.items <= c.maxItems)
	return !c.failed
}

func (c *codec) epochName(e *protocol.Epoch) {
	random(c, &e.Series)
	uvarint(c, &e.Number)
}

// id may appear once in a message.
func (c *codec) id(id *protocol.ID) {
	if !c.reading {
		if c.same = c.hasEpoch && id.Epoch == c.epoch; c.same {
			c.buf[c.tagAt] |= sameEpoch
		}
	}
	if c.same {
		c.require(c.hasEpoch)
		id.Epoch = c.epoch
	} else {
		c.epochName(&id.Epoch)
		c.epoch, c.hasEpoch = id.Epoch, true
	}
	c.fixed(id.Digest[:])
}

func (c *codec) ballot(b *protocol.Ballot) {
	if uvarint(c, &b.Round); b.Round != 0 {
		random(c, &b.Owner)
	}
}
