package client

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
)

// The client has no capacity and no runner, so a submission that waited for a turn would panic.
func TestAFullClientRefusesWithoutWaitingForATurn(t *testing.T) {
	c := new(Client)
	err := c.Submit(t.Context(), &Transaction{submit: protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}})
	if refused, ok := errors.AsType[*api.RefusedError](err); !ok || refused.Cause != api.CauseBusy {
		t.Errorf("got %v, want a refusal for being busy", err)
	}
}

// The client has no capacity and no acceptors to choose from, so a Commit that made an id would panic.
func TestAFullClientRefusesACommitBeforeItMakesAnID(t *testing.T) {
	c := new(Client)
	_, err := c.Commit(t.Context(), api.Op{Service: "yard"})
	if refused, ok := errors.AsType[*api.RefusedError](err); !ok || refused.Cause != api.CauseBusy {
		t.Errorf("got %v, want a refusal for being busy", err)
	}
}

func TestAnInvalidTransactionThatFailedOverIsTriedAgain(t *testing.T) {
	if err := (&api.AbortedError{Cause: publicCause(protocol.Invalid)}); !new(Client).worthRetrying(err, 0) {
		t.Errorf("Commit would return %q, and not go on to ErrInvalid", err)
	}
}

func TestOnlyAFullCoordinatorsAbortIsTriedAgain(t *testing.T) {
	c := new(Client)
	if !c.worthRetrying(&api.AbortedError{Cause: api.CauseBusy}, 0) {
		t.Error("a transaction that failed over to a full coordinator is not tried again")
	}
	if c.worthRetrying(&api.AbortedError{Cause: api.CauseBusy, Service: "yard"}, 0) {
		t.Error("a store that is busy is asked again")
	}
}
