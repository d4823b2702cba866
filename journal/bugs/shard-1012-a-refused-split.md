# shard-1012. A refused split changes an embedded store, so that `Update` fails

**Fixed.** The outside search of the shards found it.

**How it showed.** After one refused start with `KEELWRIGHT_SHARDED=1`, the store took no `Update`.

**Cause.** The slots' records are written before the acceptors answer, and nothing removed them.

**Fix.** A process that wrote them, and was never admitted, removes them as it stops, so the store is whole when it is next opened. One that is killed first does not. A SQL store keeps them, since another replica may have been admitted; they do not affect a whole service there.

**Test.** `TestARefusedSplitLeavesAnEmbeddedStoreWhole` (`verify/e2e/shards`).

**Cost.** There is none.
