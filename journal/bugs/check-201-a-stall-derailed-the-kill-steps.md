# check-201. A stall derailed the test that kills at each step

**Fixed,** in the test.

**How it showed.** `TestKillAtEachStep/direct_commit/votes_on_a_quorum/kill_coordinator_and_client` failed once on a busy machine: "waited too long for acceptor-0's Gather to reach acceptor-1".

**Cause.** A coordinator sends its one `Gather` only to the members that it does not suspect, which is right, since its `Phase2a` reaches them anyway. The test's gates were meant to keep anybody from
suspecting a failure before the kill. But they sit above the link, and a process that gets no CPU for a moment is suspected by the link itself. The script then waited for a message that was never sent.

Stopping acceptor-1 for 300 ms at that step gives the same failure every time. The one failure left no log of a suspicion, so that this was its cause is inferred: in that test nothing else keeps a `Gather` from being sent.

**Fix.** The gates hold back suspicions as they do messages, and pass on those that stand at the kill. No step, limit or assertion changed.

**Test.** `TestAStallBeforeTheKillChangesNoStep` (`verify/e2e/killsteps`).
