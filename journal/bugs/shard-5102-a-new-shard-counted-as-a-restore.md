# shard-5102. After a service had grown twice, a shard's first restore ended `Await` for its earlier transactions

**Fixed.** The check of the fix of [ops-5004](ops-5004-a-receipt-from-an-abandoned-past.md), which caused it, found it.

**How it showed.** A service grew to two shards and later to three. The first was restored from its latest backup, and repaired. Nothing was lost, yet `Await` failed for 111 of 146 bookings, and 51 of 72 keyed repeats got no result.

**Cause.** A move counted restores by adding up the shards' tenures, less one each. But a shard that starts with `KEELWRIGHT_SHARDED=1` has tenure 2, so each new one looked like a restore.

**Fix.** A shard counts its own restores, and tells them in its table, in the half of the tenure's bytes that was always 0. `9d016a19` only hands that number back in a repair, and a shard ignores that half there.
To take two off each tenure would have missed the first restore of a shard without the setting, and still miscounted one with a higher setting.

**Test.** `TestAfterGrowingTwiceAShardsFirstRestoreLeavesItsAwaitsAlone` (`verify/e2e/shards`).

**Cost.** None.
