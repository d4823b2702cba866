package steps

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestADeclineAtOneShardEndsATryWithWorkAtAnother(t *testing.T) {
	decline := Reply{Failure: &protocol.Why{Cause: protocol.Declined, Service: "billing.shard-1"}}
	var gateway Tally
	gateway.Add(decline)
	passedOn, err := DecodeReply(Reply{Receipts: []Receipt{{"gateway", 1, 1, 1}}, Declines: gateway.PassOn("gateway")}.Encode())
	if err != nil || gateway.Failure != nil {
		t.Fatal(err, gateway.Failure)
	}
	for name, no := range map[string]Reply{"the caller's own": decline, "a handler's": passedOn} {
		for service, ends := range map[string]bool{"billing": true, "billing.shard-1": true, "billing.shard-2": true, "yard": false} {
			work := Reply{Receipts: []Receipt{{service, 2, 2, 1}}}
			var after, during, before Tally
			after.Add(work)
			after.Add(no)
			began := during.Mark()
			during.Add(no)
			during.AddSince(began, work)
			before.Add(no)
			before.Add(work)
			if after.Failure != nil != ends || during.Failure != nil != ends || before.Failure != nil {
				t.Errorf("%s decline gave %v after work at %s, %v during it, and %v before it", name, after.Failure, service, during.Failure, before.Failure)
			}
		}
	}
}
