# core-2. A lying service changed a told outcome

**A limit.** Verdict of a second reading (model-labelled): confirmed. A lie beside an old disk gives the same messages as an honest veto, and so does a store that has gone back with that disk.
Its test is `TestALieBesideAnOldDiskCannotChangeAToldOutcome`, and for such a store `TestAStoreThatGoesBackBesideAnOldDiskCannotChangeAToldOutcome` (`internal/protocol`).

It is fixed while the acceptors' disks are whole, and even groups do not have it.

**How it showed.** With one acceptor cut off, a credential that both vetoed and voted prepared, or that invented a ballot, had both outcomes told.

**Cause.** That of [core-1](core-1-a-restored-store-undid-a-saved-commit.md). A bare majority also guessed between two values in ballot 0.

**Fix.** That of core-1. With both values in ballot 0, it takes a majority for one of them, or all the acceptors.

**Tests.** `TestAServiceThatVotesBothWaysCannotChangeAToldOutcome`, `TestAServiceThatInventsABallotCannotChangeAToldOutcome` and `TestRandomSchedules` (`internal/protocol`), and the model's lies.

**Cost.** A liar can keep its own transaction's locks until all the acceptors can talk, even once it is revoked.

**What is open.** Beside a bad disk, a liar can still change a told outcome. `TestALieBesideAnOldDiskCannotChangeAToldOutcome` is expected to fail.

**Why no rule can prevent that in a group of three.** C is cut off throughout the first half of each history, and A coordinates. P is honest.

| | 1: a lie and an old disk | 2: no lie, and every disk whole |
| --- | --- | --- |
| P | prepares, and hears no outcome | the same |
| Q | prepares | never gets its request |
| A and B | save the commit, and tell the client | save nothing |
| then | A dies. B restarts on its disk from before the transaction. | A dies. B restarts on its disk. |
| C returns, and Q is asked | It lies that it has vetoed. | It vetoes. |

B, C and P have the same state and get the same messages in both. In the second a majority and every service can talk, so P4 demands a decision, and without Q's vote P1 allows only an abort. So they abort in the first.
That needs only that P is not written to between its vote and the client's answer. The second history is `TestAVetoBesideARestartedMemberReleasesTheOthersLocks`.

**An attempt at the rest.** An honest service that has already applied its part could tell the two apart. So we let a veto speak for the other services only if a majority had not restarted, or the quorum was wide. Otherwise an abort in ballot 0 did not count, and phase 1 waited for each of them. That was about ten lines.

| story | today | with the rule |
| --- | --- | --- |
| P has applied its part and is down. Q lies, and the client submits again. | two outcomes | one |
| The same, but the liar is the id's first service, and the client looks it up. | two outcomes | two outcomes |
| History 1 above | two outcomes | two outcomes |
| Whole disks and honest services. C is down, A restarts, P is down, and Q vetoes. | aborted | no answer |

It was not kept. An id names only its first service, so that one's veto must be enough to answer a lookup, and such a liar can make the lookup itself. And the last row is an ordinary outage, in which the guarantees say that a *no* ends the wait.
The stories and 100 seeds of the simulator had not noticed that row, which is now `TestAVetoEndsATransactionWhoseOtherServiceIsDown`.
