# core-66. An acceptor that was resumed from a snapshot kept its later epochs from being recovered

**How it showed.** In the simulator, with steps and resumed acceptors in one run. One acceptor was down and another had been resumed from a snapshot of its memory.
A transaction that the second had begun after the snapshot got no answer from the majority, and would have kept its locks, until it had counted up to that epoch again.

**Cause.** An epoch that its opener has yet to reach is taken for an invented one, and is not recovered. That trusted an opener which had not restarted, as [core-5](core-5-an-acceptor-resumed-from-a-snapshot.md) showed that nobody may.

**Fix.** That holds only while every member is in reach. One of them then knows how far the opener had got, unless it has restarted ([core-81](core-81-a-restarted-member-vouched.md)).

**Test.** `TestAResumedOpenerDoesNotKeepItsLaterEpochsFromBeingRecovered` (`internal/protocol`), and a planted bug.

**Cost.** While an acceptor is away, a credential can have invented ids recovered in epochs that are yet to come, within its usual shares.
