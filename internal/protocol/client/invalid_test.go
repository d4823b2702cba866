package client

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAServiceIsNotInvalidOnOneAcceptorsWord(t *testing.T) {
	for _, others := range []protocol.Cause{protocol.Unreachable, protocol.Invalid} {
		b := newBench()
		for p := range protocol.Peer(2) {
			b.Receive(b.now, p+2, protocol.Notice{Version: 2})
		}
		id := b.submit().Submit.ID
		for i := 0; i < 10_000 && len(b.told) == 0; i++ {
			if i == 50 {
				for p := range protocol.Peer(2) {
					b.Receive(b.now, p+2, protocol.Notice{Version: 3, Serving: true})
				}
			}
			cause := others
			if len(b.sent) > 0 && b.sent[0].to == 1 {
				cause = protocol.Invalid
			}
			b.step(1, func(id protocol.ID) protocol.Message {
				return protocol.Refusal{ID: id, Why: protocol.Why{Cause: cause, Service: "yard"}, RetryAfter: protocol.Never}
			})
		}
		if got, told := b.told[id]; !told || got.Why.Cause != others {
			t.Errorf("where the other two say %v, the caller was told %+v", others, got)
		}
	}
}
