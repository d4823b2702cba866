# ops-2008. A restored first shard without `KEELWRIGHT_SHARDED` serves as the whole service

**Open.** The search of the operator's tools found it. The way that it showed is closed.

**How it showed.** A backup from before the first move was started with the generation that its error named, and without the setting.

**Cause.** A higher generation replaces the acceptors' record of the split, and the store's own records showed no move.

**What is left.** A generation that was named to a shard's process now works only in one. A store that is never given the setting, and is empty or disputed, is still named a generation of its own. The acceptors would have to refuse a whole service while its later shards exist.

**Test.** `TestAShardsGenerationDoesNotMakeAWholeServiceOfItsBackup` (`verify/e2e/shards`). `TestAnEmptyStoreDoesNotReplaceAFirstShardAsAWholeService` shows the rest.
