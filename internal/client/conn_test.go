package client

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	machine "github.com/keelwright/keelwright/internal/protocol/client"
)

// The client has no runner, so a submission that waited for a turn would panic.
func TestAFullConnectionRefusesWithoutWaitingForATurn(t *testing.T) {
	c := new(Conn)
	c.capacity.Store(machine.MaxSubmissions)
	c.submissions.Store(machine.MaxSubmissions)
	r, err := c.Submit(t.Context(), protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}, nil)
	if err != nil || r != machine.Overloaded || !c.Full() {
		t.Errorf("got %+v and %v, want a refusal for being busy", r, err)
	}
	if n := c.submissions.Load(); n != machine.MaxSubmissions {
		t.Errorf("%d submissions are counted, want %d", n, machine.MaxSubmissions)
	}
}
