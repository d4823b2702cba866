# core-5. One acceptor resumed from a snapshot of its memory changes an outcome

**Partly open.**

**How it showed.** One holder of a commit was put back half a minute, memory and all, and the other was down. Both services discarded their parts.

**Cause.** An unrestarted quorum relies on a process forgetting nothing unless it restarts.

**Fix.** An acceptor that a peer has seen get further, in this very incarnation, hears nothing more and restarts (`Acceptor.Rewound`). That costs nothing.

**Tests.** `TestOneAcceptorResumedFromASnapshotCannotChangeAnOutcome` (`internal/protocol`) passes. `TestASnapshotThatNoPeerCanNoticeDoesNotChangeAnOutcome` is expected to fail.

**What is left.** If no peer in reach heard from it after the snapshot, every process in reach is exactly as after a pause. The same holds once its log has grown past what the peer saw. So no check can notice it, and only a rule that distrusts every running process is safe.

**It can be closed, and P4 still holds.** Only the higher ballots need give up the unrestarted quorum: `InHigherBallot` becomes `a.Wide() || a.bare()`. Ballot 0 keeps it, since its commit is on record in every part. So a healthy commit and the direct path cost no more, even while an acceptor is away. With that one line:

- the marked test passes, and so do 400 seeds of the simulator;
- the model is safe and live with F resumed acceptors, for three with up to two ballots and for five with one (`TestAResumedAcceptorIsHarmlessIfOnlyBallot0TrustsTheUnrestarted`). With today's rule it is not.

**What that would cost.** While an acceptor is away, a transaction whose service is down or stuck could not be aborted, and its other services would keep their locks until either is back. P4 allows that for a service that is down, and it happens today after a restart. It cannot be avoided while a commit is told once F+1 acceptors have it: the resumed acceptor, its peer and the other services look the same whether that commit was told or the missing service never voted.

**Why it is not in yet.** A right answer comes first, so it should be. Nine transcripts and the set-ups of two tests rely on such an abort, and the planted bugs and mutations of the unrestarted quorum must be gone through. The simulator cannot resume an acceptor. Two things need a look first: a hung handler that cannot be evicted would hold up the other services while an acceptor is away, and a resumed coordinator can use a ballot twice, which the model does not cover.

**Rejected.** To drop the unrestarted quorum from ballot 0 as well costs each commit a higher ballot and 100 ms while an acceptor is away. A new incarnation for each broken session leaves a snapshot that is resumed before any session breaks.
