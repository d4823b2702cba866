# part-60. A service's last turn could give its jobs to a goroutine that had left

**How it showed.** The race detector failed `TestAServiceThatStopsLeavesNoWorkOpen` (`verify/e2e/middleware`), in about one run of eight on a busy machine.

**Cause.** `Close` takes the loop's last turn. A packet that came meanwhile woke the socket's goroutine, which took no turn, but offered itself as a worker for an instant. Jobs given to it then might never run, so open work would keep its locks, as in [join-9](join-9-a-stopping-service-leaves-work-open.md).

**Fix.** Once a loop is closed, a goroutine that wakes touches nothing of the turn (`takeTurns`, in `internal/transport/loop.go`).

**Test.** `TestAPacketDuringTheLastTurnLendsNoGoroutine` (`internal/transport`). Without the fix, the race detector failed it ten times of ten.

**Cost.** None.

Somebody else has read each way of stopping in `transport`, `node`, `workerpool` and `sdk`, and stopped 1,200 busy services under the race detector. They found no sibling.

A tester then stopped real services 59 times under load, with the race detector. In 15,948 commits there was no race.
