# time-8. Catching up on slow disks took over five seconds

**How it showed.** After a blackout on disks with syncs of up to 150 ms, the group took 7.2 s to catch up.

**Cause.** Epochs were closed four at a time, although any number can share a sync.

**Fix.** After a restart sixteen are, while no link between acceptors is queueing (`closeOld`, in `acceptor/closing_schedule.go`).

**Test.** `TestAGroupOnSlowDisksCatchesUpInFiveSeconds` (`verify/sim`). Over eight seeds the slowest took 3.9 s.

**Cost.** None seen. It was not measured at peak, where a queue brings the old pace back.
