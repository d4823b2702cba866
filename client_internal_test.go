package keelwright

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// The client has no capacity and no runner, so a submission that waited for a turn would panic.
func TestAFullClientRefusesWithoutWaitingForATurn(t *testing.T) {
	c := new(Client)
	err := c.Submit(t.Context(), &Transaction{submit: protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}})
	if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Cause != CauseBusy {
		t.Errorf("got %v, want a refusal for being busy", err)
	}
}

// The client has no capacity and no acceptors to choose from, so a Commit that made an id would panic.
func TestAFullClientRefusesACommitBeforeItMakesAnID(t *testing.T) {
	c := new(Client)
	_, err := c.Commit(t.Context(), Op{Service: "yard"})
	if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Cause != CauseBusy {
		t.Errorf("got %v, want a refusal for being busy", err)
	}
}

func TestAnInvalidTransactionThatFailedOverIsTriedAgain(t *testing.T) {
	if err := (&AbortedError{Cause: publicCause(protocol.Invalid)}); !new(Client).worthRetrying(err, 0) {
		t.Errorf("Commit would return %q, and not go on to ErrInvalid", err)
	}
}

func TestOnlyAFullCoordinatorsAbortIsTriedAgain(t *testing.T) {
	c := new(Client)
	if !c.worthRetrying(&AbortedError{Cause: CauseBusy}, 0) {
		t.Error("a transaction that failed over to a full coordinator is not tried again")
	}
	if c.worthRetrying(&AbortedError{Cause: CauseBusy, Service: "yard"}, 0) {
		t.Error("a store that is busy is asked again")
	}
}

func TestANilStoreIsInvalid(t *testing.T) {
	err := Serve(t.Context(), "yard.toml", nil)
	if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "the store is nil") {
		t.Errorf("got %v, want ErrInvalid because the store is nil", err)
	}
}
