package lab

import (
	"fmt"
	"testing"
	"time"
)

// The zone stays away for longer than P4's five seconds, and with an even group each frozen lock is a violation.
func TestSixAcceptorsLoseAZoneAndFreezeNoLock(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "cut"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := small(t, "9s", fmt.Sprintf(`{at = "1s", for = "6.5s", do = %q, target = ["zone:1"]}`, fault),
				"cluster.acceptors=6", "cluster.zones=3", "cluster.service_processes=3", "cluster.clients=3")
			s.Load.Work.Duration = 200 * time.Millisecond // so that the zone takes some votes with it
			if r, _ := mustHold(t, s); r.FrozenLocks > 0 || r.CatchUp == 0 {
				t.Errorf("%d locks were frozen, and catching up was timed at %v ms", r.FrozenLocks, r.CatchUp)
			}
		})
	}
}
