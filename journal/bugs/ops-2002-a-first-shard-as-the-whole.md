# ops-2002. In a new cluster, a first shard without its setting serves as the whole service

**Fixed.** The search of the operator's tools found it.

**How it showed.** It served all 1,024 slots, though its records said that it had given 512 away.

**Cause.** Only the acceptors' record kept such a process out, unless it had been given a generation.

**Fix.** Every start without shards reads the slots' records.

**Test.** `TestAFirstShardIsNoWholeServiceInAClusterThatHasNoRecordOfIt` (`verify/e2e/shards`).

**Cost.** Each start makes one more read.
