# core-83. A lying service can keep locks although all the acceptors can talk

**Open.** No fix is known. `TestAFalseDisputeKeepsLocksOnlyUntilAnOperatorEndsIt` shows how the wait ends.

**How it showed.** Seed 713010188 of `TestRandomSchedules` with a lying service, at 64544dc. Every disk was whole, and a majority had restarted. The liar said that it had applied its part of a presumed abort.
The other services kept their locks after the lies had stopped. The threat model said that such a wait ends when all the acceptors can talk. No answer was wrong.

**Cause.** A dispute lasts until a veto, an operator's order, or the revocation of the credential that made it. That was a cost of [core-8](core-8-more-than-f-old-disks.md)'s fix, and [core-62](core-62-a-service-named-late-was-not-asked.md) made more aborts open to it. An error in the log names the service.

**Test.** `TestAServiceThatLiesCannotKeepLocksWhileAllTheAcceptorsCanTalk` (`internal/protocol`), which is expected to fail.
In the random schedules an operator now ends such a dispute.

**Why it stays.** To the acceptors this history is the same as that of `TestADisputedAbortWaitsForAnOperator`, in which to release the locks would split a commit.

**Rejected.** To end a dispute when its service later says that it only holds its part, as that seed's does. An honest store says the same if it crashes before it has synced what it applied, and a liar need never say it.
