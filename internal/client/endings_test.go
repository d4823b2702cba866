package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/api"
)

// Nothing commits, as when the stock is sold out, and one try in a hundred meets a conflict.
func TestRareConflictsDoNotMakeWorkThatIsTurnedDownQueue(t *testing.T) {
	for name, usual := range map[string]error{
		"by a service":    &api.AbortedError{Cause: api.CauseDeclined, Service: "vessel"},
		"by its function": abortedBy(errors.New("too dear"), nil),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var turns Turns
				for n := range 3000 {
					err := usual
					if n%100 == 0 {
						err = &api.AbortedError{Cause: api.CauseConflict, Service: "vessel"}
					}
					turn, _ := turns.Take(t.Context(), nil, 0)
					turns.End(turn, endingOf(err))
				}
				began := time.Now()
				for n := range 8 {
					if _, ok := turns.Take(t.Context(), nil, 0); !ok || time.Since(began) > 0 {
						t.Fatalf("a try had to queue with %d in flight", n)
					}
				}
			})
		})
	}
}
