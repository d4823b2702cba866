package sqlstore

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright"
)

// The first try may come while the server still has the dead replica's connection.
func TestAWayRoundMaintenanceIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan struct{})
		in := NewInspector(func(_ context.Context, questions []Question) ([]Finding, error) {
			<-ended
			findings := make([]Finding, len(questions))
			for i := range findings {
				findings[i].State = Committed
			}
			return findings, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		tries := 0
		firstFails := func() error {
			if tries++; tries%2 == 1 {
				return errors.New("not yet")
			}
			return nil
		}
		record, err := in.RecoverOrFindHeld(ctx, keelwright.Part{}, keelwright.Register{},
			func(context.Context, Question) (Finding, error) { return Finding{State: Held}, firstFails() })
		if record.State != keelwright.PartHeld {
			t.Errorf("Recover = %v, %v", record, err)
		}
		err = in.Finish(ctx, keelwright.Part{}, true, func() (string, error) { return "name", firstFails() }, func(string) error {
			close(ended)
			return nil
		})
		if err != nil {
			t.Errorf("Finish = %v", err)
			close(ended)
		}
	})
}
