# ops-2008. A restored first shard without `KEELWRIGHT_SHARDED` serves as the whole service

**Fixed.** The search of the operator's tools found it.

**How it showed.** A backup from before the first move was started with the generation that its error named, and without the setting. An empty store did the same.

**Cause.** A higher generation replaces the acceptors' record of the split, and the store's own records showed no move.

**Fix.** A generation that was named to a shard's process works only in one. That left a store which was never given the setting. So the acceptors' answer to a claim now says whether the service has a second shard, and a process without the setting then takes no name that its store does not have already. It is named no generation either. That needs upgraded acceptors.

The acceptors cannot see whether a slot has moved. `KEELWRIGHT_SHARDED=never` is the way out if a second shard was started by mistake.

**Tests.** `TestAShardsGenerationDoesNotMakeAWholeServiceOfItsBackup`, `TestAnEmptyStoreDoesNotReplaceAFirstShardAsAWholeService` and `TestAStrayShardKeepsNoWholeServiceFromItsName` (`verify/e2e/shards`), and the planted bug `whole-beside-a-shard`.

**Cost.** None. The answer uses a field that earlier releases pass over.
