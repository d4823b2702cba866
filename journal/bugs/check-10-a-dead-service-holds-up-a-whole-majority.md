# check-10. While an acceptor is away, a service that dies keeps the other services' locks

**Open** in odd groups, for a transaction that began before the acceptor had been silent for half a second. [Later ones leave that acceptor out](../leaving-out-an-absent-member.md), and do not wait. [Even groups](../even-groups.md) do not have it, and are what production should use.

**How it showed.** In the audit's `minority-and-service` (seed 3481493720) one acceptor was down, the others had not restarted, and a service was killed. The other services kept their locks until it returned,
eight seconds later, which broke `no-needless-wait` 68 times. The scenario passes at 37e5cfb. No outcome was wrong, and P4 asks for all the participants. But [O14](../../verify/audit/promises.md) promised no wait here.

**Cause.** It is the cost of [core-5's fix](core-5-an-acceptor-resumed-from-a-snapshot.md). An acceptor that has not restarted may have been resumed from a snapshot, so a bare majority no longer aborts without every participant.

**Why it stays.** Those in reach hold the same whether a commit was told or the service vetoed (`TestAnUnrestartedMajorityMustWaitForEveryParticipantToo`, `verify/model`). So either this transaction waits, or one resumed acceptor can change an outcome,
and that is worse. The audit's rule has not been relaxed, so that scenario fails. So do `…long-absence…`, `…unsent…` and `…chaos…` at times.

**Test.** `TestAMajorityAbortsForAServiceThatWentDownWithTheThirdMember` (`internal/protocol`), which is expected to fail. `TestAMajorityThatHasNotRestartedAbortsForAServiceThatIsDown` shows the part that is fixed.

In the audit's `chaos-5` (seed 1791502753) the service went down after its own vote, while another voted only at the deadline. That transaction waited too.
