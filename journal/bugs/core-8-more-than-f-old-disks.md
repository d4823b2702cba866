# core-8. More than F silently old disks split a transaction, or make a lookup wrong

**Partly open.**

**How it showed.** Every disk lost its last writes, and one service started five seconds late. It discarded what the other had applied. A lookup could also say *aborted* of what every service had applied.

**Cause.** A ballot gave up on the participants after two seconds, and a closing asks none of them. Its list was then believed about transactions that no acceptor remembered.

**Fix.** After a majority has restarted, the services in reach are asked before anybody is told of an abort that has no reason (`acceptor/doubt.go`), and no timer aborts what one has applied.
If one has, nobody is told anything, an error names the transaction, and `keelwright force` releases the parts that are still held. It cannot commit by itself, since that service may be lying about an abort that was saved.

**Tests.** `TestEveryDiskLosingItsLastWritesDoesNotSplitATransaction`, `TestALookupDoesNotSayAbortedOfWhatEveryServiceHasApplied` and `TestADisputedAbortWaitsForAnOperator` (`internal/protocol`), and four planted bugs.

**Cost.** In a series from before such a restart:

- The services keep their records of duplicates for the retention, from the epochs that were still open.
- Such an abort is told a store's sync later, and at most half a second. Each acceptor answers a client's lookups of them at 1,024 a second after a burst of 16,384, or 128 if it may only look up.
- A service that lies can keep the locks of its own aborted transactions until it is revoked.

**What is open.** A commit still becomes an abort if no service that applied it answers within that half second: `TestEveryDiskLosingItsLastWritesDoesNotSplitATransactionWhoseWitnessIsAway`, which is expected to fail.
So it does if none had applied it before its epoch closed, if the holder first asks after the retention or after the group has retired, or for a service's parts beyond its burst of 16,384.

The first looks exactly like a power cut that lost nothing, before the absent service had prepared. There the guarantees and the simulator demand an abort within five seconds once all the acceptors are back, which is more than P4 does. No fix can keep both.

**Tried.** A closing that first asks every service what it holds, and waits for those that have ever run. It needs no new `Store` method: a review and a sync answer it. The late service's transaction then commits by itself.
But while any one service is down the group does not catch up, so one more bad disk is one too many, and `replace` waits. The transcript `second_bad_disk_5s_after_a_restart` demands otherwise, so it was not kept.
With that, and with no timer in `awaitsReports`, the split could be closed, at the price of those two promises.
