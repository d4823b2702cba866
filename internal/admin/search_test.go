package admin

import (
	"context"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An impatientClient stopped waiting for a transaction that then committed.
type impatientClient struct {
	source
	coordinatorMatches bool
}

func (s impatientClient) Recent(Filter) Recent {
	tries := []Decided{{ID: knownID, Outcome: "unknown", Client: "desk", Key: "order-1", Cause: "timeout"}}
	if s.coordinatorMatches {
		tries = append(tries, Decided{ID: knownID, Outcome: "committed"})
	}
	return Recent{Newest: tries}
}

func (impatientClient) Transaction(context.Context, [protocol.IDBytes]byte) (Transaction, error) {
	return Transaction{Outcome: "committed", Epoch: "closed"}, nil
}

func TestACommitIsNotShownAsFailedThoughItsClientStoppedWaiting(t *testing.T) {
	for _, coordinatorMatches := range []bool{false, true} {
		client := must(NewClient(must(serveFrom(t, impatientClient{coordinatorMatches: coordinatorMatches}).Admin("on-call"))))
		found, _ := client.Search(t.Context(), Filter{Key: "order-1"}, time.Minute)
		if len(found.Newest) != 1 || found.Newest[0].Outcome != "committed" || found.Newest[0].Cause != "" {
			t.Errorf("by its key: %+v", found.Newest)
		}
		if found, _ := client.Search(t.Context(), Filter{Outcome: "aborted"}, time.Minute); len(found.Newest) > 0 {
			t.Errorf("among the aborted: %+v", found.Newest)
		}
	}
}
