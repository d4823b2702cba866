# guard-1007. The agent's bound on memory did not count copies

**Fixed.** Found by the outside search of security.

**How it showed.** During a pause, an agent took 400 copies of transactions of 2 MiB that another had begun, and grew to about 1,400 MiB.

**Cause.** Only `Begin` was charged to the 256 MiB.

**Fix.** A `Submit` is charged for its copy until it is answered, and gets `resource_exhausted` if there is no room.

The bound is on transactions that wait. It still does not cover a request while that is decoded: the search took an agent to 1,396 MiB with four invalid requests of two million ops each.

**Test.** `TestCopiesCountTowardsTheBoundOnMemory` (`internal/agent`). `TestDecodingARequestStaysWithinTheBoundOnMemory` beside it shows the rest, and is marked as one that may fail.

**Cost.** None.
