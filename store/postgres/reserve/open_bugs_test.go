package reserve_test

import (
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
)

func TestAJoinedCallIsTurnedAwayFromAReplicaThatLacksItsWork(t *testing.T) {
	callAfter := func(t *testing.T, first keelwright.WorkInfo) {
		h := newHarbor(t)
		work, err := h.store.Begin(t.Context(), "yard", first)
		h.ok(err)
		defer work.Discard()
		_, err = h.replica().Begin(t.Context(), "yard", keelwright.WorkInfo{Joined: true})
		h.want(err, keelwright.ErrElsewhere, "")
	}
	t.Run("control", func(t *testing.T) { callAfter(t, keelwright.WorkInfo{Joined: true}) })
	t.Run("after a step", func(t *testing.T) {
		knownbug.Fails(t, "sql-1014")
		callAfter(t, keelwright.WorkInfo{})
	})
}
