package sdk

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/client"
)

// The client has no runner, so a submission that waited for a turn would panic.
func TestAFullClientRefusesWithoutWaitingForATurn(t *testing.T) {
	c := new(Conn)
	c.capacity.Store(client.MaxSubmissions)
	c.submissions.Store(client.MaxSubmissions)
	r, err := c.Submit(t.Context(), protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}, nil)
	if err != nil || r != client.Overloaded || !c.Full() {
		t.Errorf("got %+v and %v, want a refusal for being busy", r, err)
	}
	if n := c.submissions.Load(); n != client.MaxSubmissions {
		t.Errorf("%d submissions are counted, want %d", n, client.MaxSubmissions)
	}
}
