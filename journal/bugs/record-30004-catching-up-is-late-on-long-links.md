# record-30004. On long links, a group was late to catch up after a blackout

**Open.** Found by the recorded runs at aeb32630.

**How it showed.** Six idle acceptors, a round trip of 400 ms apart, restarted together with whole disks. Lists were still missing 6.6 to 11.9 s after all served, in six restarts of six, where the guarantees say 5 s. With no delay it took under 3 s. The machine was busy, and one control on a stalled machine took 17 s. After one acceptor's restart it took at least 4.2 s.

**Cause,** by reading and from the counts. A blackout leaves 380 to 510 epochs to close, all unused. Each takes its own ballot, and `closeOld` allows 32 at a time at an acceptor, or 8 if its links queue. So the time grows with the round trip.

**A fix** would be to close a run of unused epochs in one ballot. It was not tried.

**Test.** `TestAGroupCatchesUpWithinFiveSecondsOfABlackout` (`verify/sim`), which is expected to fail. It takes 12 s in virtual time, so the busy machine was not the cause.
