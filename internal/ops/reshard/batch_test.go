package reshard

import (
	"testing"
	"time"
)

func TestMovesAreKeptSmallOnlyIfThatOpensTheirSlotsSooner(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		store             string
		transaction, slot time.Duration
		want              int
	}{
		{"idle, with small slots", 5 * ms, ms, 32},
		{"idle, with large slots", 5 * ms, 60 * ms, 2},
		{"busy, with small slots", 250 * ms, 5 * ms, 32},
		{"busy, with large slots", 250 * ms, 600 * ms, 1},
		{"so busy that callers nearly give up", 1000 * ms, 200 * ms, 1},
	} {
		batch := 1
		for range 10 {
			copying := c.transaction + time.Duration(batch)*c.slot
			batch = nextBatch(batch, 3*c.transaction+copying, copying)
		}
		if batch != c.want {
			t.Errorf("a store that is %s moves %d slots at a time, and should move %d", c.store, batch, c.want)
		}
	}
}
