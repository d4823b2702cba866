# lang-4005. A new SQL shard took other shards' rows until it was admitted

**Open.** It is fixed from the shard's first start on, and no fix is possible before that. The outside search of the clients and connectors found it.

**How it showed.** For about 50 ms after a new shard started, its pool confirmed plain writes to the sharded tables. With two of three acceptors down, it did so throughout. The rows stayed in the wrong database, and `shard add` stopped at them.

**Cause.** The guards were added only once the acceptors had admitted the shard.

**Fix.** A later shard whose store has no identity yet adds its guards before `Start` returns, and before it asks for that identity (`guardIfNew`, in `internal/sdk`). So they are there for every connection, and for every replica that comes later. If it cannot add them, it does not start.
A store that has an identity is passed over: a whole service's store that is given a shard's name by mistake, and is refused, must not be left with guards that stop all its writers.
At any shard that has never had a slot, the store's own pool also waits for the admission and the guards, and fails after ten seconds (`AwaitGuard`).

**What is left.** Another connection can write before the shard's first start. Take two databases with the same schema and the same write. One is then started as a whole service, and must have taken the write. The other is started as a later shard, and must not have.
Nothing in them differs until that start. `shard add` stops at such rows, and names one. A table that is made after the start gets its guard within about two seconds, as at any shard.

**Tests.** `TestANewShardTakesNoWriteBeforeItsTablesAreGuarded` and `TestANewShardRefusesOtherWritersFromItsStartOrDoesNotStart` (`verify/e2e/shards`). `TestADatabaseRefusesAWriteBeforeItsShardHasEverStarted` shows what is left, and is marked as a known bug.

**Cost.** A later shard's `Start` waits for its database. A new one's migrations through its own pool need a majority of the acceptors. A database that has never been served keeps the guards, even if the acceptors refuse its name.
