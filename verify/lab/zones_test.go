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

// This is scenarios/zone-loses-writes.toml in short. Those who remember stay paused until the services have stood in.
func TestSixAcceptorsOutlastAZoneThatLosesItsLastWrites(t *testing.T) {
	t.Parallel()
	s := small(t, "7s", `{at = "1s", for = "2s", do = "cut", target = ["acceptor:1", "acceptor:4"]},
		{at = "3s", for = "100ms", do = "rollback", age = "1s", target = ["acceptor:0", "acceptor:3"]},
		{at = "3s", for = "3.5s", do = "pause", target = ["acceptor:2", "acceptor:5"]}`,
		"cluster.acceptors=6", "cluster.zones=3", "cluster.disk=own")
	if r, _ := mustHold(t, s); r.FrozenLocks > 0 {
		t.Errorf("%d locks were frozen", r.FrozenLocks)
	}
}

// This is scenarios/away-and-a-service-dies.toml in short. The service stays down for longer than P4's five seconds.
func TestThreeAcceptorsWithOneAwayLoseAServiceAndFreezeNoLock(t *testing.T) {
	t.Parallel()
	s := small(t, "11s", `{at = "500ms", for = "10s", do = "kill", target = ["acceptor:0"]},
		{at = "4s", for = "6s", do = "kill", target = ["service:1"]}`, "cluster.service_processes=3")
	s.Load.Work.Duration = 200 * time.Millisecond // so that the service takes some votes with it
	if r, _ := mustHold(t, s); r.FrozenLocks > 0 {
		t.Errorf("%d locks were frozen", r.FrozenLocks)
	}
}
