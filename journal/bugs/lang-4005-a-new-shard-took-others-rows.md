# lang-4005. A new SQL shard took other shards' rows until it was admitted

**Partly open,** since an event trigger that guards a new table in PostgreSQL is left to try. That part had been called a limit. Verdict of a second reading (model-labelled): confirmed for a database that has never been a shard. The two seconds before a later table's guard are not covered by that argument, and are a known issue.
Its test is `TestANewShardStartsOnlyOnEmptyTables` (`verify/e2e/shards`).

No write passes from the shard's first start on, and one from before stops that start. The outside search of the clients and connectors found it.

**How it showed.** For about 50 ms after a new shard started, its pool confirmed plain writes to the sharded tables. With two of three acceptors down, it did so throughout. The rows stayed in the wrong database, and `shard add` stopped at them.

**Cause.** The guards were added only once the acceptors had admitted the shard.

**Fix.** A later shard whose store has no identity yet adds its guards before `Start` returns, and before it asks for that identity (`GuardIfNew`, in `internal/shard/host`). So they are there for every connection, and for every replica that comes later. If it cannot add them, it does not start.
A store that has an identity is passed over: a whole service's store that is given a shard's name by mistake, and is refused, must not be left with guards that stop all its writers.
At any shard that has never had a slot, the store's own pool also waits for the admission and the guards, and fails after ten seconds (`AwaitGuard`).

A new shard also starts only on empty tables. `Start` fails with `ErrWrongStore`, and names a row by its primary key. It looks before it adds the guards, so that a wrong database is left as it was, and again after them, for a write that came between.

**The limit.** Another connection can write before the shard's first start. Take two databases with the same schema and the same write. One is then started as a whole service, and must have taken the write. The other is started as a later shard, and must not have.
Nothing in them differs until that start. A table that is made or declared after the start gets its guard within about two seconds, as at any shard, and `shard add` stops at a row of it whose slot is to move there.

**Tests.** `TestANewShardTakesNoWriteBeforeItsTablesAreGuarded` and `TestANewShardRefusesOtherWritersFromItsStartOrDoesNotStart` (`verify/e2e/shards`). `TestANewShardStartsOnlyOnEmptyTables` shows the limit, and what is detected.

**Cost.** A later shard's `Start` waits for its database. A new one's migrations through its own pool need a majority of the acceptors. A database that has never been served keeps the guards, even if the acceptors refuse its name.

`TestAShardsNewTableTakesNoRowOfAnotherShard` shows what is open, and is expected to fail.
