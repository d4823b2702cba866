package dispute_test

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/dispute"
)

// A member that was away still has a dispute which the others have ended, in an epoch whose list they have dropped.
func TestADisputeThatHasEndedIsNotBroughtBack(t *testing.T) {
	id := protocol.ID{Digest: protocol.Digest{1}}
	disputed := protocol.Finding{ID: id, Kind: protocol.AbortDisputed, Service: "port", Key: "key"}
	fs := dispute.Findings{SizeOf: func(protocol.GroupID) int { return 3 }, Revoked: func(string) bool { return false }}
	fs.Add(disputed)
	fs.Add(protocol.Finding{ID: id, Kind: protocol.AbortTold})
	dropped := func(protocol.Epoch) bool { return true }

	fs.Prune(0, dropped)
	if fs.Add(disputed); fs.Case(id).InDispute() {
		t.Error("the dispute is back")
	}
	if fs.Prune(fs.Latest(), dropped); len(fs.After(0)) > 0 {
		t.Errorf("every member has saved its end, and we still keep %+v", fs.After(0))
	}
}
