# check-51. A MariaDB server that is short of CPU has transactions refused as busy

**Open.** L2 and L4 assume that the database keeps up. A refusal is true, nothing is applied, and no lock waits.

**How it showed.** In `mariadb-failover` at ff65a7bc (seed 2656546951), 33 times, before the failover. The server's threads were queueing for a processor, and about 50 of 200 transactions a second committed.

**Cause.** The service fell behind its load, and was then given less. That is meant to happen under lasting overload, which this may simply have been.
But the fixes have made each part dearer, among them [sql-212](sql-212-a-read-only-primary-kept-its-connections.md)'s round trip, so a server now falls behind sooner.

That seed was since run once, alone, at e1cd6f65, and passed. One run on a quieter machine does not show that the bug is gone, nor whether those fixes had a part in it.

**Tried.** To let a part wait 3 s for a connection, and not 0.1 s. The test below then had 452 and 484 of its 800 transactions refused as busy, against 352 without the change.

**Why there is no simple fix.** While a server does less than it is offered, the excess must be refused or queued, and nothing tells a few slow seconds from lasting overload until they are over.
A queued part keeps its transaction's locks in the other services, so a longer queue trades a true refusal for locks that are held late. A cheaper part would only move the point at which the server falls behind.

**Test.** `TestWhatAStarvedServerRefusesIsNotAppliedAndServiceResumes` (`store/mysql`) starves the server for four seconds. It took the place of one that demanded no refusals.

No marked test shows the refusals yet.
