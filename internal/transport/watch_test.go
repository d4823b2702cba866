package transport

import (
	"testing"
	"time"
)

func TestAConditionIsTestedOnceInEachPeriodUntilItHolds(t *testing.T) {
	tests := 0
	w := &watch{period: time.Second, due: time.Second, held: make(chan struct{}), condition: func() bool { tests++; return tests == 3 }}
	ws := watches{list: []*watch{w}}
	for now := time.Duration(0); now < 3*time.Second; now += 70 * time.Millisecond {
		if next := ws.run(now); next != now.Truncate(time.Second)+time.Second || tests != int(now/time.Second) {
			t.Fatalf("at %v it has been tested %d times, and is next due at %v", now, tests, next)
		}
	}
	if next := ws.run(3 * time.Second); next != Never {
		t.Fatalf("it has held, and is due again at %v", next)
	}
	<-w.held
}
