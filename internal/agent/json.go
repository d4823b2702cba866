package agent

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// withStrictJSON refuses unknown fields. Connect's own codec drops them, so a misspelt payload would commit as an empty one.
var withStrictJSON = connect.WithHandlerOptions(connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")))

// strictJSON is a [connect.Codec] of that name.
type strictJSON string

func (name strictJSON) Name() string { return string(name) }

func (strictJSON) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (strictJSON) Unmarshal(text []byte, m any) error {
	return protojson.Unmarshal(text, m.(proto.Message))
}
