package wire

import (
	"reflect"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A note is a message to which two builds have added a field each.
type note struct {
	First, Last uint32
	Name        string
	Owner       protocol.Incarnation
}

func (n *note) fields(c *codec, known int) {
	uvarint(c, &n.First)
	c.added(func() {
		if known >= 1 {
			c.name(&n.Name)
		}
		if known >= 2 {
			random(c, &n.Owner)
		}
	})
	uvarint(c, &n.Last)
}

func TestAnAddedFieldIsZeroUnlessBothEndsKnowIt(t *testing.T) {
	seen := []note{{1, 2, "", 0}, {1, 2, "port", 0}, {1, 2, "port", 7}}
	for writer := range seen {
		for reader := range seen {
			var out codec
			seen[2].fields(&out, writer)
			in, got := codec{buf: out.buf, reading: true}, note{}
			got.fields(&in, reader)
			if in.failed || len(in.buf) > 0 || got != seen[min(writer, reader)] {
				t.Errorf("with %d fields written and %d known: %+v, failed: %t", writer, reader, got, in.failed)
			}
		}
	}
	for i, n := range seen {
		out := codec{version: protocol.Version5}
		n.fields(&out, 2)
		if string(out.buf) != "\x01\x02" || out.lossy != (i > 0) {
			t.Errorf("in version 5, %+v is %x, with a loss: %t", n, out.buf, out.lossy)
		}
	}
}

func TestAFieldOfALaterVersionIsLeftOutOfAnEarlierOne(t *testing.T) {
	fields := func(c *codec, n *note) {
		uvarint(c, &n.First)
		c.since(protocol.Version7, func() { c.name(&n.Name) })
		uvarint(c, &n.Last)
	}
	for _, name := range []string{"", "port"} {
		for v, want := range map[protocol.Version]string{protocol.Version5: "", protocol.Version6: "", protocol.Version7: name} {
			out := codec{version: v}
			fields(&out, &note{First: 1, Last: 2, Name: name})
			in, got := codec{buf: out.buf, reading: true, version: v}, note{}
			fields(&in, &got)
			if in.failed || len(in.buf) > 0 || got != (note{First: 1, Last: 2, Name: want}) || out.lossy != (want != name) {
				t.Errorf("in version %d, %q is read as %+v, with a loss: %t", v, name, got, out.lossy)
			}
		}
	}
}

func TestAReaderSkipsWhatALaterBuildAddsToAMessage(t *testing.T) {
	want := []protocol.Message{protocol.Notice{Version: 3, Serving: true}, protocol.Ping{}}
	for _, size := range []int{1, 200, 20_000} {
		var e Encoder
		e.c.tagAndFields(want[0])
		e.c.added(func() { e.c.fixed(make([]byte, size)) })
		e.c.closeFrame(e.c.tagAt + 2)
		e.Add(want[1])
		var got []protocol.Message
		err := new(Decoder).Decode(e.Finish(nil), func(m protocol.Message) { got = append(got, m) })
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("with %d more bytes: %+v, %v", size, got, err)
		}
	}
}
