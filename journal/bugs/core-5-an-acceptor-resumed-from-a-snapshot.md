# core-5. One acceptor resumed from a snapshot of its memory changes an outcome

**Partly open.**

**How it showed.** One holder of a commit was put back half a minute, memory and all, and the other was down. Both services discarded their parts.

**Cause.** An unrestarted quorum relies on a process forgetting nothing unless it restarts.

**Fix.** An acceptor that a peer has seen get further, in this very incarnation, hears nothing more and restarts (`Acceptor.Rewound`). That costs nothing.

**Tests.** `TestOneAcceptorResumedFromASnapshotCannotChangeAnOutcome` (`internal/protocol`) passes. `TestASnapshotThatNoPeerCanNoticeDoesNotChangeAnOutcome` is expected to fail.

**What is left.** If no peer in reach heard from it after the snapshot, every process in reach is exactly as after a pause. The same holds once its log has grown past what the peer saw. So no check can notice it, and only a rule that distrusts every running process is safe.

**Tried.** Without the unrestarted quorum the test passes. But while one acceptor is away every commit then takes a higher ballot, writes at every service and 100 ms, and the direct path is gone. It was not kept.

**Not tried.** A resumed process finds broken every session on which it has forgotten something. It could take a new incarnation whenever a session ends abruptly, and before it answers on a new one. Only the transactions then in flight would pay.
