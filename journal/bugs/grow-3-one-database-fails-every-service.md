# grow-3. With one of three acceptors away, one database's outage failed most bookings of every service

**Fixed.** No answer was wrong.

**How it showed.** One acceptor of three was down, and then one service's PostgreSQL, while its process ran on. After 20 s, 86 to 90% of the bookings that did not need it failed, and 11,838 parts kept their locks.

**Cause.** The acceptors went on admitting the service's work. Its store could not veto, so each transaction froze in the other services. The clients took the conflicts with those locks for hot rows, and made all their tries take turns.

**Fix.** A service whose store may be down is asked first, and is refused work once it says so too. Conflicts with stuck holders do not cut the turns. [The decision](../a-failing-store.md) has the trace and the figures.

**Tests.** `TestNobodyLocksBesideAStoreThatCouldNotVeto` (`internal/protocol`), `TestAFailingStoreCostsOnlyTheTransactionsThatNeedIt` and `TestAFailingStoreIsRefusedNoWorkThatItCouldDo` (`verify/sim`),
`TestManyRowsWhoseHoldersAreStuckHoldUpNoOtherWork` (`internal/client`), `TestStepsDoNotWaitForAStoreThatHasGoneSilent` (`internal/apitest`), and the audit's `…database-outage`.
