# ops-5006. `status NAME` passed while a revoked shard had half of the slots

**Fixed.** The search of the operator's tools found it, and the fix of [ops-4104](ops-4104-status-failed-for-an-unused-shard.md) caused it.

**Cause.** The command passed over any revoked shard.

**Fix.** If an acceptor has a store's name but not a valid service for it, also after its own restart, the command asks the service's stores for [how many shards have had slots](ops-5001-an-unused-shard-stopped-every-pause.md).

**Test.** `TestOnlyARevokedShardWithNoSlotsIsLeftOut` (`cmd/keelwright`).
