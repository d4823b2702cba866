# conn-21003. After a PostgreSQL switchover that left the old primary read-only, the pool denied confirmed writes

**Fixed.** It was found by the search of the connectors at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** The pool of `OpenDB` denied every confirmed row for 40 s, with no error. The store itself took up to 20 s to move.

**Cause.** Connections were checked only as they were made, and a switchover breaks none. [report-1](report-1-the-pool-read-the-old-primary.md) had been fixed for MySQL alone.

**Fix.** MySQL's lease has moved to `sqlstore`, and both stores use it. It covers the pool's statements and commits, and the connections of handlers. A new connection prefers a writable host, and the store gives up the calls that wait on the old primary.

**Tests.** `TestNoRouteLosesOrDeniesAWriteInAnySwitchover` and `TestAServerIsUsedOnlyWithinATermOfAFindingThatItIsThePrimary`.

**Cost.** Work that follows a pause of 100 ms waits one more round trip. `Open` and a failover take 100 ms longer. Ordinary reads fail while the only primary is read-only.
