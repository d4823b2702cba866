# shard-2301. On a slow MariaDB or MySQL server, a drain outlasted its lease

**Fixed.** A run of `verify/e2e/shards` under the race detector, on four busy cores, found it.

**How it showed.** `TestInMariaDBAMoveWaitsForAHeldPart` hung. For three minutes the mover closed and reopened a slot, and never said that a transaction in it had not ended. Nothing was lost.

**Cause.** The drain gave up after 50 looks at the fence, however long they took, and each look is three reads. At about 18 ms for a read, that outlasts the lease of the mover's work. So the mover heard of a timeout and not of the held part, and the slots stayed closed for seconds longer at each attempt.

**Fix.** The drain gives up after 250 ms, which is what the 50 pauses added up to. It costs nothing.

**Test.** `TestADrainReportsAHeldPartWithinALeaseThoughItsServerIsSlow` (`verify/e2e/shards`).
