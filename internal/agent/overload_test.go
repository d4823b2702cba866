package agent

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
)

// A try with a key is told that it has failed only once the key has been looked up. If that took one of the application's connections,
// an overload would turn each refusal into an unknown outcome, and so into more tries.
func TestLookingUpAKeyTakesNoneOfTheApplicationsConnections(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	_, err := h.cluster.Client().Run(t.Context(), func(context.Context) error { return errors.New("no room elsewhere") }, keelwright.Key("yard", "k"))
	if taken := h.pool.Stat().AcquireCount(); !errors.Is(err, keelwright.ErrAborted) || taken > 0 {
		t.Errorf("Run = %v, and the pool gave out %d connections", err, taken)
	}
}

// A new connection costs as much as dozens of transactions, and under overload many abort while a statement is running.
func TestAnAbortCostsABusyApplicationNoConnection(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	var slow handler = func(s *reference.Scope) error {
		_, _, err := s.Conn().Query(insert("a") + "; SELECT pg_sleep(0.3)")
		return err
	}
	h.handler.Store(&slow)
	var pid string
	var step sync.WaitGroup
	defer step.Wait()
	_, err := h.cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		step.Go(func() { _, _ = keelwright.Step(ctx, "yard", nil) })
		h.eventually("the statement runs", func() bool {
			pid = h.value(`SELECT coalesce(max(pid), 0) FROM pg_locks WHERE relation = 'keys'::regclass`)
			return pid != "0"
		})
		return errors.New("no room elsewhere")
	})
	state := func() string {
		return h.value(`SELECT coalesce(max(state), 'gone') FROM pg_stat_activity WHERE pid = ` + pid)
	}
	h.eventually("the work is rolled back", func() bool { return state() == "idle" || state() == "gone" })
	if !errors.Is(err, keelwright.ErrAborted) || state() != "idle" {
		t.Errorf("Run = %v, and the session is %s", err, state())
	}
	h.want("")
}
