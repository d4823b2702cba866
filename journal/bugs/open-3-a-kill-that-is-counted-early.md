# open-3. In MariaDB, a `KILL` that is counted early could end a wait for the standby unseen

**Fixed.** It was found by [reasoning](../sql-failover.md#when-success-does-not-mean-that-the-standby-has-it). A `KILL` whose operand waits for a named lock then showed it: the store answered while its standby was cut off.

**Cause.** MariaDB reports success for a write whose wait for the standby was killed, and the store and the outbox detected that by the server's count of `KILL` statements. One that was counted before they looked, and took effect during their write, was missed.

**Fix.** The store [looks for its write on the standby](../a-standby-counts-once-it-has-applied.md), and counts nothing. The outbox has only the application's pool, which leads to the primary. So after reading the count it checks that no `KILL` is still running.

**Tests.** `TestAWaitForTheStandbyThatEndsUnseenGivesNoAnswer` (`store/mysql`) and `TestNoEventIsPublishedWhileAKillCouldEndTheWaitForTheStandby` (`verify/e2e/outbox`).

**Cost.** With a semi-synchronous MariaDB, a relay makes two more queries for each batch, and its user needs `PROCESS`, as a store's already does.
