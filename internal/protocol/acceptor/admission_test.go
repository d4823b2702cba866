package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestALoneAcceptorAsksAServiceThatHasJustFallenSilent(t *testing.T) {
	silent := &service{sessions: []*session{{suspect: true}}}
	for size, want := range map[int]bool{1: true, 3: false} {
		first := New(Config{Size: size}, nil, nil)
		if got := first.admission.mayAsk(silent, protocol.Submit{}); got != want {
			t.Errorf("in a group of %d: asks = %v, want %v", size, got, want)
		}
	}
}
