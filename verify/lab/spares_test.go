package lab

import "testing"

// This is scenarios/spare-takes-a-seat.toml in short. The member that was cut off comes back as the spare, and takes the second seat.
func TestSparesTakeSeatsUnderLoad(t *testing.T) {
	t.Parallel()
	s := small(t, "20s", `{at = "500ms", for = "5s", do = "cut", target = ["acceptor:0"]}, {at = "9s", do = "kill", target = ["spare:0"]}`,
		"cluster.acceptors=4", "cluster.spares=1", "cluster.spare_after=2s")
	if r, _ := mustHold(t, s); r.FrozenLocks > 0 || r.Healed == 0 || r.Healed > 1e9 {
		t.Errorf("%d locks were frozen, and healing was timed at %v ms", r.FrozenLocks, r.Healed)
	}
}
