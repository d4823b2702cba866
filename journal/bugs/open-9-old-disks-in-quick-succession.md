# open-9. More than F disks can go back before the group has caught up

**Open,** since a fix is left to try: the services in reach could be asked before each abort, which would narrow it. It had been called a limit. Verdict of a second reading (model-labelled): confirmed. Those who can talk are in the same state in two histories, and one of those demands an abort.
Its test is `TestMostAcceptorsResumedFromSnapshotsCannotChangeAnOutcome` (`internal/protocol`).

After restarts, what is left of it is [core-8](core-8-more-than-f-old-disks.md). For snapshots of memory no fix is possible, as shown below. The audit [found it](../audit-findings.md#findings).

**How it showed.** Disks came back old ten seconds apart, and 974 applied commits were then said to have aborted.

**Cause.** A disk cannot be mended before it hears from a peer, so there must be a window in which others can go back too. Its five seconds are this design's.

**Fix.** Once a majority has restarted, the services are asked before any such abort, so one that has applied its part is heard. That does not cover an outcome that no service has saved, or acceptors that are resumed from snapshots of their memory, which do not restart.

**Why snapshots have no fix.** C is cut off, and A asks P and Q to prepare. Q does. Call that moment T.

1. P's request and Q's vote are lost, and P goes down. A and B are cut off for a moment. No disk is bad, and no acceptor restarts.
2. Snapshots are taken of A and B at T. Both services vote, A and B save the commit, and P applies it and goes down. Q does not hear. A and B are resumed.

Then A, B, C and Q can talk. Each has the same state in both histories, and gets the same messages. In the first, all the acceptors together must release Q's locks though P is down (O14), and cannot commit without P's vote. So they abort in the second too.
The only way out is never to abort for a service that is down, which is the blocking that Keelwright exists to avoid. A shorter time to catch up would not help, since no acceptor can see that there is anything to catch up with.

If P is up in the second history, it could be asked before every abort. That was not built. A wide quorum would then have to take a service's word against its own, so [core-83](core-83-a-false-dispute-keeps-locks.md) would need no restart.

**Test.** `TestMostAcceptorsResumedFromSnapshotsCannotChangeAnOutcome` (`internal/protocol`) plays both, and checks that those who run do the same in each. The second is expected to fail.
