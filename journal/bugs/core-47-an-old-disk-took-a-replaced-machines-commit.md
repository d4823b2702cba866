# core-47. An old disk took a replaced machine's stray commit

**How it showed.** C alone had accepted a commit, and was replaced. The group aborted, and one service discarded its part. Then A's disk went back to before the replacement, A met only the old C,
and the other service applied its part.

**Cause.** [core-5](core-5-an-acceptor-resumed-from-a-snapshot.md)'s fix let a restarted member count in ballot 0, where no service is asked. Before that, the first service's veto had stopped the ballot.

**Fix.** In a series from before its restart, a member takes no new commit in ballot 0 until it has heard from every other, and all count the same replacements (`mayHaveMissedAReplacement`).
The leader then begins a higher ballot. A commit that a majority already has still needs no service, so [core-14](core-14-a-contradicted-majority-waits.md)'s fix stands.

**Tests.** `TestAReplacedMachineAndAnOldDiskCannotChooseAStrayCommit` and `TestACommitThatARestartedMemberRefusesGoesToAHigherBallot` (`internal/protocol`), and the planted bug `old-disk-takes-a-stray-commit`. The model lets such a member accept, which is more than the code does. In a group of three [a later rule](../a-replaced-machine-is-a-bad-disk.md#doubt-a-member-that-has-been-away) covers this too, so it takes `TestOldDisksThatVouchForAReplacedMachineTakeNoStrayCommit` to catch that bug.

**Cost.** What it was before core-5's fix: while one acceptor is away and another has restarted, a transaction from before is refused as stale if it has not begun, and needs its services if a majority lacks its votes.
