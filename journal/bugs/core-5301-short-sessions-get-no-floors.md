# core-5301. While a neighbour is down, short sessions get no floors

**Fixed.** The check of the fix of [check-5001](check-5001-the-labs-stores-had-one-identity.md) found it, and that fix caused it.

**How it showed.** Beside a service that was down, another in the same store restarted every 6 s. Its floors had not risen after 75 s. No loss was hidden.

**Cause.** The grace of ten seconds was counted in the session.

**Fix.** The grace belongs to the service whose commits hold the floor back, so no session's end restarts it. That alone was tried and failed: each new session has to look again, and the next round of floors came too late for it.
So the floors are also sent as soon as a post covers the list. A session must still last long enough to look and to review its store, which is a few seconds.

**Test.** `TestAFloorPassesADeadNeighboursCommitThoughSessionsAreShort` (`internal/protocol`).
