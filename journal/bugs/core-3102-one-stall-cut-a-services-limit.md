# core-3102. One stall, or sixteen hung steps, cut a service's limit for everybody

**Fixed.** Found by the outside search of [stress-1001's fix](stress-1001-an-overload-of-keyed-calls.md), which caused it.

**How it showed.** Beside twenty hung steps in every four seconds, 15% of the healthy calls failed. After one stall of 2.5 s, three in four failed for six seconds.

**Cause.** Sixteen leases that ended together were taken for an overload.

**Fix.** They must now go on ending for half a second, and be a fifth of all the work. The test and the cost are [core-3101's](core-3101-slow-steps-looked-like-a-queue.md).
