# case-1002. After a move, a key's newer event was published before its older ones

**Fixed.**

**Found by** the search by use cases.

**How it showed.** With a backlog at the old shard, the new shard's event came first.

**Cause.** Each shard has its own outbox and relay, and a move waited for neither.

**Fix.** A drain now ends only once the source's committed events that have a key are published (`store/internal/sqlwork/slot_events.go`). The same wait comes before the slots are closed, so they stay open while a relay is behind, and the command says what it waits for.
To move the events with their rows was rejected. An event would have to name its slot, which those that are already in a table do not, and its key need not be the shard key.

**Test.** `TestAKeysEventsKeepTheirOrderAcrossAMove` (`verify/e2e/shards`) runs on each database, with a backlog, and with an event that commits while its slot is closed.

**Cost.** A slot is closed for about one more round of the relay. No slot leaves a shard whose relay is over a second behind, or that has a stuck event with a key, whichever slot's it is. The store's user needs `SELECT` on the outbox.

MariaDB and MySQL hide a table from a user with no privilege on it at all, so it was thought that such a move would not wait. But the store does not open without `REFERENCES` on every table, which shows the outbox.
A user who may not read it gets a refusal that names the grant (`TestAMoveIsRefusedIfTheStoresUserMayNotReadTheOutbox`, in `store/mysql`).
