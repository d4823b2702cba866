package keelwright

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/client"
)

// The client has no runner, so a submission that waited for a turn would panic.
func TestAFullClientRefusesWithoutWaitingForATurn(t *testing.T) {
	c := new(Client)
	c.capacity.Store(client.MaxSubmissions)
	c.submissions.Store(client.MaxSubmissions)
	err := c.Submit(t.Context(), &Transaction{submit: protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}})
	if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Cause != CauseBusy {
		t.Errorf("got %v, want a refusal for being busy", err)
	}
	if n := c.submissions.Load(); n != client.MaxSubmissions {
		t.Errorf("%d submissions are counted, want %d", n, client.MaxSubmissions)
	}
}

// The client has no acceptors to choose from, so a Commit that made an id would panic.
func TestAFullClientRefusesACommitBeforeItMakesAnID(t *testing.T) {
	c := new(Client)
	c.capacity.Store(100)
	c.submissions.Store(100)
	_, err := c.Commit(t.Context(), Op{Service: "yard"})
	if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Cause != CauseBusy {
		t.Errorf("got %v, want a refusal for being busy", err)
	}
}
