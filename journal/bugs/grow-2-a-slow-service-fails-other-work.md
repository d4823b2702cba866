# grow-2. With keys or in steps, a slow service failed bookings that did not need it

**Fixed** for keys. **Open** in part for steps and joined calls. No answer was wrong.

**How it showed.** One service of 20 took 2 s. On 300 rows a service, 13% of the other bookings failed if they had keys, and 51% in steps.

**Cause.** The key's service locked its rows without waiting for the slow vote. Steps hold theirs by design, and those who wanted them gave up long before they were free.

**Fix.** The key's part waits. A client whose own functions are slow spreads its tries over seconds. [The decision](../a-slow-service.md) has the figures.

**What is open.** In steps 1.5% still fail on 300 rows, and none on 3,000. A client that makes no slow calls itself gains nothing.

**Tests.** `TestAKeysServiceLocksNoRowForASlowOneUntilItsLeaseWouldEnd` (`internal/protocol`), `TestASlowServiceDelaysTheWorkThatWantsItsCallersRowsAndFailsHardlyAny` (`internal/client`) and `TestASlowHolderDoesNotLeaveItsKeyContended` (`store/embedded`).

No marked test shows what is open yet.
