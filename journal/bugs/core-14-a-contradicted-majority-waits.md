# core-14. A bare majority waits if a service contradicts it

**Open.** It is the cost of [core-1](core-1-a-restored-store-undid-a-saved-commit.md)'s fix, and a miss against P4.

**How it shows.** One acceptor is away, another has restarted, and a restored store vetoes a commit that both in reach have. The other service keeps its locks until the third acceptor is back. A lie or an old disk can do the same. No outcome changes.

**Cause.** A service that contradicts the acceptors counts as silent (`paxos/dissent.go`), and the rest are then no quorum.

**Why no rule of recovery can fix it.** For each cause there are two histories that leave the same with everybody in reach. *Committed* was told in one, and *aborted* in the other. So any answer breaks P2 in one of them, and a right answer comes first. `verify/model` finds them:

| what is in reach | *committed* was told | *aborted* was told | test |
| --- | --- | --- | --- |
| Two commits, and a veto. | The store was restored. | A disk has forgotten the abort. | `TestABareRestartedMajorityMustWaitIfAStoreContradictsIt` |
| A commit, an abort, and a restored store's veto. | The third has the commit. | The third has the abort. | `TestARestoredStoresVetoInBallot0CannotBeResolvedWhileAnAcceptorIsAway` |
| A commit, an abort, and a liar. | The third has the commit. | The third has the abort. | `TestALieCannotBeResolvedWhileAnAcceptorIsAway` |

The argument takes what is written today as given. To write more could narrow the wait, and has not been tried: a veto that came with the part's register would tell the first row's two histories apart, if the store is honest. That changes the contract of every store, and leaves the other rows.

**Test.** `TestABareMajorityDecidesThoughAServiceContradictsIt` (`internal/protocol`) is expected to fail.

**What the simulator excuses.** Only a majority to which a service has shown the opposite of what may be its highest value, after a bad disk, a restore or a lie (`verify/sim/disputes.go`).
