package agent

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/keelwright/keelwright"
	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

var withCodecs = connect.WithHandlerOptions(connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")), connect.WithCodec(boundedProto{}))

// Ops are counted before they are decoded. An empty one takes two or three bytes of a request, and over a hundred of memory.
var errTooManyOps = fmt.Errorf("a transaction may have %d services, and this one has more", keelwright.MaxServices)

// strictJSON is a [connect.Codec] of that name that refuses unknown fields. Connect's own drops them, so a misspelt payload would commit as an empty one.
type strictJSON string

func (name strictJSON) Name() string { return string(name) }

func (strictJSON) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (strictJSON) Unmarshal(text []byte, m any) error {
	if _, begins := m.(*pb.BeginRequest); begins && innerObjects(text) > keelwright.MaxServices {
		return errTooManyOps
	}
	lookup, ok := m.(*pb.LookupRequest)
	if !ok {
		return protojson.Unmarshal(text, m.(proto.Message))
	}
	var withCopy pb.SubmitRequest // callers hand Begin's whole reply to either
	err := protojson.Unmarshal(text, &withCopy)
	lookup.Id, lookup.Wait = withCopy.Id, withCopy.Wait
	return err
}

// innerObjects counts the objects within a JSON object, as far as that is well formed.
func innerObjects(text []byte) (n int) {
	for tokens := jsontext.NewDecoder(bytes.NewBuffer(text)); ; {
		token, err := tokens.ReadToken()
		if err != nil {
			return n
		} else if token.Kind() == '{' && tokens.StackDepth() > 1 {
			n++
		}
	}
}

// boundedProto is a [connect.Codec] for the binary encoding.
type boundedProto struct{}

func (boundedProto) Name() string { return "proto" }

func (boundedProto) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (boundedProto) Unmarshal(data []byte, m any) error {
	if begin, ok := m.(*pb.BeginRequest); ok && occurrences(data, begin.ProtoReflect().Descriptor().Fields().ByName("ops").Number()) > keelwright.MaxServices {
		return errTooManyOps
	}
	return proto.Unmarshal(data, m.(proto.Message))
}

// occurrences counts a field in a message, as far as that is well formed.
func occurrences(data []byte, field protowire.Number) (n int) {
	for {
		number, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return n
		} else if data = data[size:]; number == field {
			n++
		}
	}
}
