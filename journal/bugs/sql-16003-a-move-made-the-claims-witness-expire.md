# sql-16003. A move made the claims' witness expire, and the shard then stopped

**Fixed,** before any release had it. It came from the fix of [sql-10001](sql-10001-a-dump-left-out-a-tables-rows.md).

**How it showed.** A SQL service went to three shards. One retention of keys later, which is a day by default, the third was refused as a store whose `keelwright_claim` had lost its rows.

**Cause.** The witness had an empty value, as the keys of early builds have, and its name lies in slot 430. So the move of that slot carried it, and replaced the target's own with a copy that had a key's stamp. No test waited for moved keys to expire.

**Fix.** The witness has a value, so a move passes over it. That is true of `3970b333`'s moves too, by reading.

**Test.** `TestAShardIsServedOnceTheKeysThatItWasGivenHaveExpired`, in each database.

**Cost.** None.
