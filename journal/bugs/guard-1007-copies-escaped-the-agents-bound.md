# guard-1007. The agent's bound on memory did not count copies

**Partly open.** Found by the outside search of security.

**How it showed.** During a pause, an agent took 400 copies of transactions of 2 MiB that another had begun, and grew to about 1,400 MiB.

**Cause.** Only `Begin` was charged to the 256 MiB.

**Fix.** A `Submit` is charged for its copy until it is answered, and gets `resource_exhausted` if there is no room.

The search also took an agent to 1,396 MiB with four invalid requests of two million ops each. The API now counts a request's ops before it decodes them.

**What remains.** The bound is on transactions that wait. It does not cover requests that are still arriving, of up to 6 MiB each, or the decoding of a line on the libraries' socket. To charge those has not been tried.

**Tests.** In `internal/agent`, `TestCopiesCountTowardsTheBoundOnMemory`, `TestDecodingARequestStaysWithinTheBoundOnMemory` and `TestARequestWithTooManyOpsIsRefusedBeforeTheyAreDecoded`. `TestRequestsThatAreStillArrivingCountTowardsTheBoundOnMemory` is marked.

**Cost.** A `Begin` is read twice, which was not measured.
