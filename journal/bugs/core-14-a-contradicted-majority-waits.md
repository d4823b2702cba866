# core-14. A bare majority waits if a service contradicts it

**The price of an odd group,** and a known issue. `TestABallot0ThatARestoredStoreHasSplitWaitsOnlyForTheMissingAcceptor` shows how the wait ends. It is the cost of [core-1](core-1-a-restored-store-undid-a-saved-commit.md)'s fix, and a miss against P4.

**How it shows.** One acceptor is away, and a restored store vetoes a commit. The other service keeps its locks until that acceptor is back. A lie or an old disk can do the same. No outcome changes.

**Cause.** A service that contradicts the acceptors counts as silent (`paxos/dissent.go`), and the rest are then no quorum.

**Fixed, if the whole majority has the commit from ballot 0.** That is the usual case. Since [core-5](core-5-an-acceptor-resumed-from-a-snapshot.md)'s fix no bad disk can leave that state after an abort, so the commit stands
(`TestABareMajorityDecidesThoughAServiceContradictsIt`, and `TestAMajorityForTheCommitInBallot0OutweighsAVeto` in `verify/model`).

**Why no rule of recovery can fix the rest.** There are two histories that leave the same with everybody in reach. *Committed* was told in one, and *aborted* in the other.
So any answer breaks P2 in one of them, and a right answer comes first. `verify/model` finds them:

| what is in reach | *committed* was told | *aborted* was told | test |
| --- | --- | --- | --- |
| A commit, an abort, and a restored store's veto. | The third has the commit. | The third has the abort. | `TestARestoredStoresVetoInBallot0CannotBeResolvedWhileAnAcceptorIsAway` |
| A commit, an abort, and a liar. | The third has the commit. | The third has the abort. | `TestALieCannotBeResolvedWhileAnAcceptorIsAway` |

A commit that only one of them has, or that comes from a higher ballot, waits too: `testdata/helping_a_commit_that_lost.txt` is a history in which it had been aborted.

**Test.** `TestABareMajorityDecidesThoughARestoredStoreHasSplitBallot0` (`internal/protocol`) is expected to fail. So is `TestALieKeepsNoLockOnceTheLiarIsGone`, since the wait outlasts a liar's revocation.

**What the simulator counts as this bug.** Only a majority to which a service has shown the opposite of what may be its highest value, after a bad disk, a restore or a lie (`verify/sim/disputes.go`).
That is narrower than the bug: at an earlier commit, seed 2021003811 failed P4 with a commit and an abort in ballot 0, though neither member had heard the veto itself. The rule was left as it is.
