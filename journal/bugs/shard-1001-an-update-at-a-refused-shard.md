# shard-1001. A restored embedded shard confirms an `Update` before it is refused

**Fixed.** The outside search of the shards found it.

**How it showed.** An `Update` just after `Start` returned nil, the service then stopped, and the repair deleted the row.

**Cause.** The shard took the confirmation of its store's identity, which every backup has, for its admission.

**Fix.** Updates and reads wait until the process may begin work. Reads fail after a refusal.

**Test.** `TestAShardThatIsRefusedAsRestoredTakesNoUpdateAndGivesNoRow` (`verify/e2e/shards`).

**Cost.** A shard that starts while the acceptors are away gives no rows until they are back.
