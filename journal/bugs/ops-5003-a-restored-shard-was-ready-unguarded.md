# ops-5003. A restored SQL shard was ready although its guard had failed

**Fixed.** The outside search of the operator's tools found it.

**How it showed.** The first shard was restored from before its first move, and an `ANALYZE` kept its table for twelve seconds. It said that it was ready, and for sixteen more it confirmed writes to the other shard's rows.

**Cause.** It was ready after its first attempt to doubt its slots and add its guards, whatever came of that.

**Fix.** A shard that has a slot in doubt, or has none, is ready only once an attempt has succeeded. It logs why it waits, and finishes its parts meanwhile. One that serves its slots is ready as before, so that a missing grant does not stop an upgrade.

**Test.** `TestARestoredShardIsNotReadyUntilItsTablesAreGuarded` (`verify/e2e/shards`).

**Cost.** That wait, which is fifteen seconds more after an attempt has timed out.
