# outside-1012. With pgx's `description_cache_capacity=0`, the service never served

**Fixed.**

**Found by** the outside search of what databases and brokers really promise.

**Cause.** The store's own pool took the driver's caches from the application's connection string, and some of its statements need them.

**Fix.** That pool has a mode and caches of its own.

**Test.** `TestConformanceUnderAwkwardSettings` (`store/postgres`) runs the conformance suite with both caches off, and with a dozen unusual settings of the server.

**Cost.** None.
