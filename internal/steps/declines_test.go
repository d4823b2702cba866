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

func TestANoFromAProcessThatLacksAnEarlierCallIsAConflict(t *testing.T) {
	work := Reply{Receipts: []Receipt{{"billing.shard-1", 1, 1, 1}}}
	why := func(cause protocol.Cause, service string) *protocol.Why {
		return &protocol.Why{Cause: cause, Service: service}
	}
	declined, failed := why(protocol.Declined, "billing.shard-1"), why(protocol.Failed, "billing.shard-1")
	for name, c := range map[string]struct {
		no                Reply
		after, overlapped protocol.Cause
	}{
		"a decline":                 {Reply{Failure: declined}, protocol.Conflict, protocol.Declined},
		"a decline further on":      {Reply{Declines: []*protocol.Why{declined}}, protocol.Conflict, protocol.Declined},
		"an error in other work":    {Reply{Failure: failed, Fatal: true, Receipts: []Receipt{{"billing.shard-1", 2, 2, 1}}}, protocol.Conflict, protocol.Conflict},
		"an error in the same work": {Reply{Failure: failed, Fatal: true, Receipts: []Receipt{{"billing.shard-1", 1, 1, 2}}}, protocol.Failed, protocol.Failed},
		"another shard's decline":   {Reply{Failure: why(protocol.Declined, "billing.shard-2")}, protocol.Declined, protocol.Declined},
	} {
		var after, overlapped Tally
		after.Add(work)
		after.Add(c.no)
		began := overlapped.Mark()
		overlapped.Add(work)
		overlapped.AddSince(began, c.no)
		if after.Failure.Cause != c.after || overlapped.Failure.Cause != c.overlapped {
			t.Errorf("%s gave %v after the work, and %v during it", name, after.Failure, overlapped.Failure)
		}
	}
}
