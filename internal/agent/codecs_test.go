package agent

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/keelwright/keelwright"
	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

func TestARequestWithTooManyOpsIsRefusedBeforeTheyAreDecoded(t *testing.T) {
	for name, c := range map[string]struct {
		marshal   func(proto.Message) ([]byte, error)
		unmarshal func([]byte, any) error
	}{"json": {protojson.Marshal, strictJSON("json").Unmarshal}, "proto": {proto.Marshal, boundedProto{}.Unmarshal}} {
		for _, n := range []int{keelwright.MaxServices, keelwright.MaxServices + 1} {
			sent, got := &pb.BeginRequest{Copy: true}, new(pb.BeginRequest)
			for range n {
				sent.Ops = append(sent.Ops, &pb.Op{Service: "{{\n\x00"})
			}
			err := c.unmarshal(must(c.marshal(sent)), got)
			if fits := n == keelwright.MaxServices; fits && (err != nil || !proto.Equal(got, sent)) || !fits && (err == nil || len(got.Ops) > 0) {
				t.Errorf("%s: of %d ops, %d were decoded: %v", name, n, len(got.Ops), err)
			}
		}
	}

	url := newRig(t).agent(t) + pb.TransactionServiceBeginProcedure
	for kind, body := range map[string]string{"json": `{"ops":[{}` + strings.Repeat(",{}", 99) + `]}`, "proto": strings.Repeat("\n\x00", 100)} {
		reply := must(http.Post(url, "application/"+kind, strings.NewReader(body)))
		text := must(io.ReadAll(reply.Body))
		if reply.Body.Close(); !bytes.Contains(text, []byte("invalid_argument")) || !bytes.Contains(text, []byte(errTooManyOps.Error())) {
			t.Errorf("%s: the agent answered %s", kind, text)
		}
	}
}
