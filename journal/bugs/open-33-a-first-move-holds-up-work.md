# open-33. A SQL service's first move holds up its other work

**Open.** [The search of four fixes](../search-of-four-fixes.md) found it.

**How it showed.** Work waited, or was aborted, for up to six seconds in each attempt.

**Cause.** The first move alters the fence table and adds triggers. Each change waits for older transactions, and new ones wait behind it.

**What is left.** Nothing has been tried since.

**Test.** `TestAFirstMoveThatWaitsForADumpHoldsUpNoOtherWork` (`verify/e2e/shards`).
