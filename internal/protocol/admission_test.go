package protocol

import "testing"

func TestALoneAcceptorAsksAServiceThatHasJustFallenSilent(t *testing.T) {
	silent := &service{sessions: []*session{{suspect: true}}}
	for size, want := range map[int]bool{1: true, 3: false} {
		first := NewAcceptor(AcceptorConfig{Size: size}, nil, nil)
		if got := first.mayAsk(silent, Submit{}); got != want {
			t.Errorf("in a group of %d: asks = %v, want %v", size, got, want)
		}
	}
}
