# core-5301. While a neighbour is down, short sessions get no floors

**Open.** The check of the fix of [check-5001](check-5001-the-labs-stores-had-one-identity.md) found it, and that fix caused it. We kept the fix, since the old bug broke P4 and this one only delays pruning.

**How it showed.** Beside a service that was down, another in the same store restarted every 6 s. Its floors had not risen after 75 s. No loss was hidden.

**Cause.** The grace of ten seconds is counted in the session. To keep it with the store has not been tried.

**Test.** `TestAFloorPassesADeadNeighboursCommitThoughSessionsAreShort` (`internal/protocol`) is expected to fail.
