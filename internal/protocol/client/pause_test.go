package client

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

type askCounter struct {
	*bench
	asks int
}

func (a *askCounter) Send(to protocol.Peer, m protocol.Message) {
	if _, is := m.(protocol.Ask); is {
		a.asks++
	}
	a.bench.Send(to, m)
}

// To ask would abort a transaction that nobody is driving, so one that is only submitted must not.
func TestAPauseHoldsUpNoLookup(t *testing.T) {
	for _, looksUp := range []bool{false, true} {
		b := &askCounter{bench: newBench()}
		b.Net = b
		if id := b.submit().Submit.ID; looksUp {
			b.Start(b.now, &Call{Submit: protocol.Submit{ID: id}, Done: func(Result) {}})
		} else {
			b.pending[id].submit.Again = true
		}
		for range 2000 {
			b.step(1, func(id protocol.ID) protocol.Message {
				return protocol.Refusal{ID: id, Why: protocol.WhyPaused("yard"), RetryAfter: flow.RetryAfterPause}
			})
		}
		if (b.asks > 0) != looksUp {
			t.Errorf("whether it is looked up is %t, and the acceptors were asked %d times", looksUp, b.asks)
		}
	}
}
