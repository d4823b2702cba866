//go:build !race

package apitest_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/keelwright/keelwright"
)

// Under the race detector this needs over a second of CPU before the vote deadline, which a busy machine does not give.
func TestTheLargestTransactionCommits(t *testing.T) {
	ctx, client := dial(t)
	p := serve(t, 64, put)
	var ops []keelwright.Op
	for _, service := range p.services {
		payload := make([]byte, 64<<10)
		rand.Read(payload)
		ops = append(ops, keelwright.Op{Service: service, Payload: payload})
	}
	if _, err := client.Commit(ctx, ops...); err != nil {
		t.Fatal(err)
	}
	p.wantApplied(t, 1, string(ops[0].Payload))
	for _, op := range ops {
		if !bytes.Equal(must(p.Get(op.Service, "value")), op.Payload) {
			t.Errorf("%s did not apply its payload", op.Service)
		}
	}
}
