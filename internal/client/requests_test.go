package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/steps"
)

func TestTriesThatWaitForALostGroupShutNoOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Conn{gate: steps.NewGate(), origin: time.Now()}
		fill := func() (waiting []func(committed, late bool)) {
			for c.Admit(t.Context()) {
				waiting = append(waiting, c.Stay())
			}
			return waiting
		}
		lost := fill()
		time.Sleep(flow.LockTime)
		others := fill()
		if len(others) != len(lost) {
			t.Fatalf("beside %d tries that have waited for five seconds, %d were admitted", len(lost), len(others))
		}
		for _, leave := range lost {
			leave(false, false)
		}
		if c.Admit(t.Context()) {
			t.Error("a try gave its place up twice")
		}
	})
}
