# lang-4005. A new SQL shard took other shards' rows until it was admitted

**Open.** It is fixed for the store's own pool. The outside search of the clients and connectors found it.

**How it showed.** For about 50 ms after a new shard started, its pool confirmed plain writes to the sharded tables. With two of three acceptors down, it did so throughout. The rows stayed in the wrong database, and `shard add` stopped at them.

**Cause.** The guards are added only once the acceptors have admitted the shard.

**Fix.** At a shard that has never had a slot, a statement outside any transaction waits for that, and fails after ten seconds (`AwaitGuard`, in `internal/sdk`).

**What is left.** Any other connection can still write until the shard is ready, and that includes the pool of an application behind an agent. No code of ours runs in it, and it can write before the shard has even started.
To add the guards before the admission would shorten that time. It was rejected: a whole service's store that is given a shard's name by mistake, and is refused, would be left with guards that stop all its writers.

**Test.** `TestANewShardTakesNoWriteBeforeItsTablesAreGuarded` (`verify/e2e/shards`), whose case of another pool is marked as a known bug.

**Cost.** A new shard's migrations through that pool need a majority of the acceptors.
