package libraries

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/wire"
	"github.com/keelwright/keelwright/verify/libraries/pb"
)

// A sample is the same messages in both forms. Protobuf is given its own types, as if the protocol
// had been written for them, so it pays for no conversion.
type sample struct {
	ours   []protocol.Message
	theirs *pb.Envelope
}

var kinds = []string{"Submit", "Prepare", "Vote", "Phase2a"}

// newSample makes one message of a kind for each of n bookings, which have five services and payloads of 64 bytes.
func newSample(kind string, n int) sample {
	s := sample{theirs: new(pb.Envelope)}
	epoch := protocol.Epoch{Series: 0x0001_9e37_79b9_7f4a, Number: 1234}
	for i := range n {
		submit := protocol.Submit{Nonce: protocol.Nonce{byte(i), 15: 1}}
		var ops []*pb.Op
		var services []string
		for j := range 5 {
			op := protocol.Op{Service: fmt.Sprint("service-", 100+5*i+j), Payload: bytes.Repeat([]byte{byte(j)}, 64)}
			submit.Ops, services = append(submit.Ops, op), append(services, op.Service)
			ops = append(ops, &pb.Op{Service: op.Service, Payload: op.Payload})
		}
		id := protocol.Mint(epoch, submit.Nonce, submit.Ops)
		submit.ID = id
		series, digest, first, e := uint64(epoch.Series), id.Digest[:], submit.Ops[0], s.theirs
		switch kind {
		case "Submit":
			s.ours = append(s.ours, submit)
			e.Submits = append(e.Submits, &pb.Submit{Series: series, Epoch: epoch.Number, Digest: digest, Nonce: submit.Nonce[:], Ops: ops})
		case "Prepare":
			s.ours = append(s.ours, protocol.Prepare{ID: id, Op: first, Roster: submit.Roster()})
			e.Prepares = append(e.Prepares, &pb.Prepare{Series: series, Epoch: epoch.Number, Digest: digest, Service: first.Service, Payload: first.Payload, Roster: submit.Roster()})
		case "Vote":
			s.ours = append(s.ours, protocol.Vote{ID: id, Service: first.Service, Prepared: true})
			e.Votes = append(e.Votes, &pb.Vote{Series: series, Epoch: epoch.Number, Digest: digest, Service: first.Service, Prepared: true})
		case "Phase2a":
			s.ours = append(s.ours, protocol.Phase2a{ID: id, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: services}}})
			e.Phase2As = append(e.Phase2As, &pb.Phase2A{Series: series, Epoch: epoch.Number, Digest: digest, Services: services})
		}
	}
	return s
}

// A codec reuses its buffers. Decoding makes new messages, since the state machines keep them.
type codec struct {
	name   string
	encode func(sample) []byte
	decode func([]byte) sample
}

func codecs() []codec {
	var (
		buffer   = make([]byte, 0, 8<<10)
		encoder  wire.Encoder
		decoder  wire.Decoder
		messages []protocol.Message
		envelope pb.Envelope
	)
	emptied := func() *pb.Envelope {
		e := &envelope
		e.Submits, e.Prepares, e.Votes, e.Phase2As = e.Submits[:0], e.Prepares[:0], e.Votes[:0], e.Phase2As[:0]
		return e
	}
	return []codec{{
		"keelwright",
		func(s sample) []byte {
			for _, m := range s.ours {
				encoder.Add(m)
			}
			return encoder.Finish(buffer)
		},
		func(b []byte) sample {
			messages = messages[:0]
			check(decoder.Decode(b, func(m protocol.Message) { messages = append(messages, m) }))
			return sample{ours: messages}
		},
	}, {
		"protobuf",
		func(s sample) []byte { return must(proto.MarshalOptions{}.MarshalAppend(buffer, s.theirs)) },
		func(b []byte) sample {
			check(proto.UnmarshalOptions{Merge: true}.Unmarshal(b, emptied()))
			return sample{theirs: &envelope}
		},
	}, {
		// This is generated code with no reflection, whose strings and bytes refer to the envelope.
		"vtprotobuf",
		func(s sample) []byte {
			whole := buffer[:cap(buffer)] // it fills this from the end, so it need not know the size
			return whole[len(whole)-must(s.theirs.MarshalToSizedBufferVT(whole)):]
		},
		func(b []byte) sample {
			check(emptied().UnmarshalVTUnsafe(b))
			return sample{theirs: &envelope}
		},
	}}
}

func TestEveryCodecDecodesWhatItEncoded(t *testing.T) {
	for _, kind := range kinds {
		want := newSample(kind, 8)
		for _, c := range codecs() {
			if got := c.decode(c.encode(want)); !reflect.DeepEqual(got.ours, want.ours) && !proto.Equal(got.theirs, want.theirs) {
				t.Errorf("%s changed a %s", c.name, kind)
			}
		}
	}
}

// BenchmarkCodec's operation is one envelope, of one message or of eight.
func BenchmarkCodec(b *testing.B) {
	for _, n := range []int{1, 8} {
		for _, kind := range kinds {
			s := newSample(kind, n)
			for _, c := range codecs() {
				encoded := bytes.Clone(c.encode(s))
				run := func(direction string, f func()) {
					b.Run(fmt.Sprintf("messages=%d/%s/%s/%s", n, kind, c.name, direction), func(b *testing.B) {
						b.ReportAllocs()
						for b.Loop() {
							f()
						}
						b.ReportMetric(float64(len(encoded)), "wire-bytes")
					})
				}
				run("encode", func() { c.encode(s) })
				run("decode", func() { c.decode(encoded) })
			}
		}
	}
}
