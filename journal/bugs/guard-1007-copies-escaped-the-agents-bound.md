# guard-1007. The agent's bound on memory did not count copies

**Partly open.** Found by the outside search of security.

**How it showed.** During a pause, an agent took 400 copies of transactions of 2 MiB that another had begun, and grew to about 1,400 MiB.

**Cause.** Only `Begin` was charged to the 256 MiB.

**Fix.** A `Submit` is charged for its copy until it is answered, and gets `resource_exhausted` if there is no room.

The search also took an agent to 1,396 MiB with four invalid requests of two million ops each. The API now counts a request's ops before it decodes them.

Bodies that are still arriving share another 128 MiB, and are charged as they are read. The first 4 KiB of each are free, so that stalled requests keep no ordinary one out.

**What remains.** The decoding of a line on the libraries' socket is not charged, and has no test. Each connection decodes one at a time. To bound its values would refuse a large `executemany`, which sends all of its strings.

**Tests.** In `internal/agent`, `TestCopiesCountTowardsTheBoundOnMemory`, `TestDecodingARequestStaysWithinTheBoundOnMemory`, `TestARequestWithTooManyOpsIsRefusedBeforeTheyAreDecoded` and `TestRequestsThatAreStillArrivingCountTowardsTheBoundOnMemory`.

**Cost.** A `Begin` is read twice, which was not measured.
