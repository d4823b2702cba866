package agent

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

// withStrictJSON refuses unknown fields. Connect's own codec drops them, so a misspelt payload would commit as an empty one.
var withStrictJSON = connect.WithHandlerOptions(connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")))

// strictJSON is a [connect.Codec] of that name.
type strictJSON string

func (name strictJSON) Name() string { return string(name) }

func (strictJSON) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (strictJSON) Unmarshal(text []byte, m any) error {
	lookup, ok := m.(*pb.LookupRequest)
	if !ok {
		return protojson.Unmarshal(text, m.(proto.Message))
	}
	var withCopy pb.SubmitRequest // callers hand Begin's whole reply to either
	err := protojson.Unmarshal(text, &withCopy)
	lookup.Id, lookup.Wait = withCopy.Id, withCopy.Wait
	return err
}
