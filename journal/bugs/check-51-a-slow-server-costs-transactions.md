# check-51. A MariaDB server that is short of CPU has transactions refused as busy

**Open.** The audit counts it against L2 and L4. A refusal is true, nothing is applied, and no lock waits.

**How it showed.** In `mariadb-failover` at ff65a7bc (seed 2656546951), 33 times, before the failover. The server's threads were queueing for a processor, and about 50 of 200 transactions a second committed.

**Cause.** The service fell behind its load, and was then given less. That is meant to happen under lasting overload, which this may simply have been.
But the fixes have made each part dearer, among them [sql-212](sql-212-a-read-only-primary-kept-its-connections.md)'s round trip, so a server now falls behind sooner.

**Left to try.** Nothing has been tried. Run that seed on a quiet machine, here and at 335b50f7, to learn whether those fixes are the cause.

**Test.** `TestASlowServerCostsTimeAndNotTransactions` (`store/mysql`) starves the server for four seconds, and is expected to fail. It shows the refusals, and not what slowed the audit's server.
