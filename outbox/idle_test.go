package outbox

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnIdleRelayPollsTwiceASecondUntilAnEventIsAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := newIdler()
		pollsIn := func(d time.Duration) (polls int) {
			for began := time.Now(); time.Since(began) < d; polls++ {
				time.Sleep(pollInterval)
				i.rest(t.Context())
			}
			return polls
		}
		if polls := pollsIn(time.Second); polls != 50 {
			t.Errorf("a new relay polled %d times in a second", polls)
		}
		time.Sleep(time.Minute)
		if polls := pollsIn(10 * time.Second); polls != 20 {
			t.Errorf("an idle relay polled %d times in ten seconds", polls)
		}
		began := time.Now()
		time.AfterFunc(100*time.Millisecond, i.noteEvent)
		if i.rest(t.Context()); time.Since(began) != 100*time.Millisecond {
			t.Errorf("the relay slept for %v, past an event", time.Since(began))
		}
		if polls := pollsIn(time.Second); polls != 50 {
			t.Errorf("after an event, the relay polled %d times in a second", polls)
		}
	})
}
