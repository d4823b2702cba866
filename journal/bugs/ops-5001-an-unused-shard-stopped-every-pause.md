# ops-5001. After a split was called off, the service could never be paused

**Fixed.** The search of the operator's tools found it. `9d016a19` has it too.

**How it showed.** A second shard was started, stopped and revoked. Every `pause` then said that it was not connected.

**Cause.** The acceptors report every name that has been bound to a store, and the pause waited for each.

**Fix.** A store's answer to a pause ends with how many shards it knows to have had slots, and an acceptor's names the stores that are revoked. A shard is left out only if both agree.
An earlier release ignores these additions, and one that does not make them spares no shard.

**Test.** `TestOnlyARevokedShardWithNoSlotsIsLeftOut` (`cmd/keelwright`).
